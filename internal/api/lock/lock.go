package lock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// defaultSessionTTL is the TTL, in seconds, of the lease of a request without one.
	defaultSessionTTL = 60
	// responseMargin is the time that a response needs to reach its client. An
	// owner whose response arrives after the deadline would never unlock.
	responseMargin = 5 * time.Millisecond
)

// ErrSessionExpired reports that the caller's key was deleted while it waited.
var ErrSessionExpired = status.Error(codes.Unknown, "mutex: session is expired")

// Lock returns once the caller owns the lock.
func (s *Service) Lock(ctx context.Context, request *concurrencypb.LockRequest) (*concurrencypb.LockResponse, error) {
	owner, header, err := s.acquireOwnership(ctx, request.Name, request.Lease, nil)
	if err != nil {
		return nil, err
	}
	return &concurrencypb.LockResponse{Header: header, Key: owner.Key}, nil
}

// Unlock deletes the owner's key.
func (s *Service) Unlock(ctx context.Context, request *concurrencypb.UnlockRequest) (*concurrencypb.UnlockResponse, error) {
	response, err := s.config.Server.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: request.Key})
	if err != nil {
		return nil, err
	}
	return &concurrencypb.UnlockResponse{Header: response.Header}, nil
}

// acquireOwnership adds a candidate and returns its key once it is the owner. See Candidacy for a call that fails.
func (s *Service) acquireOwnership(ctx context.Context, name []byte, leaseID int64, value []byte) (*mvccpb.KeyValue, *pb.ResponseHeader, error) {
	requestID, err := s.config.Server.ParseRequestID(ctx)
	if err != nil {
		return nil, nil, err
	}
	attempts, err := parseAttempts(ctx, requestID)
	if err != nil {
		return nil, nil, err
	}
	creationID := attempts.grantID
	if leaseID == 0 {
		granted, err := s.config.Server.ProposeAsCaller(ctx, command.Command{RequestID: attempts.grantID, LeaseGrant: &pb.LeaseGrantRequest{TTL: defaultSessionTTL}})
		if err != nil {
			return nil, nil, err
		}
		leaseID, creationID = granted.(*pb.LeaseGrantResponse).ID, DeriveRequestID(creationID, "creation")
	}
	put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s/%x", name, leaseID), Value: value, Lease: leaseID, PrevKv: true}
	if err := s.config.State.Settings().WorkLimits.ValidatePut(put); err != nil {
		return nil, nil, err
	}
	var call *Candidacy
	if attempts.isRepeatable {
		call, err = s.JoinSharedCandidate(ctx, put, creationID, attempts)
	} else {
		call, err = s.PutCandidate(ctx, put, attempts)
	}
	if err != nil {
		return nil, nil, err
	}
	if attempts.isRepeatable && attempts.PutID != "" {
		transport.SendHeader(ctx, metadata.Pairs(QueuedKey, strconv.FormatInt(call.createRevision, 10)))
	}
	if err := call.runDetached(call.revokeAbandonedPuts); err != nil {
		call.withdrawUnknownPuts(call.abandonedIDs)
		call.WithdrawCandidate()
		return nil, nil, err
	}
	owner, header, err := s.waitForOwnership(ctx, getCandidateRange(name), candidate{call.createRevision, string(put.Key)})
	if err == nil && call.creation != nil {
		err = call.RecordReturn()
	}
	if err == nil {
		err = checkResponseMargin(ctx)
	}
	if err != nil && !errors.Is(err, ErrSessionExpired) {
		call.WithdrawCandidate()
	}
	return owner, header, err
}

// checkResponseMargin returns the error of ctx, and waits for it if the deadline is within responseMargin.
func checkResponseMargin(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) < responseMargin {
		<-ctx.Done()
	}
	return ctx.Err()
}

// waitForOwnership needs no barrier. Every revision that it reads follows the
// caller's put, so the caller was the owner at some moment during its call.
func (s *Service) waitForOwnership(ctx context.Context, candidates keyrange.Range, own candidate) (*mvccpb.KeyValue, *pb.ResponseHeader, error) {
	if err := s.config.Server.AuthorizeRead(ctx, candidates); err != nil {
		return nil, nil, err
	}
	tracker := s.acquireTracker(candidates)
	defer s.releaseTracker(tracker)
	if err := tracker.waitForTurn(ctx, own); err != nil {
		return nil, nil, err
	}
	// The write that has ended the wait may have gone into a deleted prefix.
	if err := s.config.Log.WaitForCoverage(ctx); err != nil {
		return nil, nil, err
	}
	if err := s.config.Server.AuthorizeRead(ctx, candidates); err != nil {
		return nil, nil, err
	}
	// No older candidate can appear later, so the key is the owner for as long as it exists.
	response, err := s.readCandidates(ctx, &pb.RangeRequest{Key: []byte(own.key)})
	if err != nil {
		return nil, nil, err
	}
	// A key that was created again belongs to a call that may still remove it.
	if len(response.Kvs) == 0 || response.Kvs[0].CreateRevision != own.createRevision {
		return nil, nil, cmp.Or(s.config.Log.WaitForCoverage(ctx), ErrSessionExpired)
	}
	return response.Kvs[0], response.Header, nil
}

// readCandidates reads the local state with the caller's permissions.
func (s *Service) readCandidates(ctx context.Context, query *pb.RangeRequest) (*pb.RangeResponse, error) {
	return s.config.Server.ReadRange(ctx, query, (*state.Machine).RangeContext)
}

func getCandidateRange(name []byte) keyrange.Range {
	return keyrange.Range{Key: fmt.Appendf(nil, "%s/", name), End: fmt.Appendf(nil, "%s%c", name, '/'+1)}
}

func newDeleteOperation(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}
