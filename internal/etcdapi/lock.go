package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/etcdapi/concurrencypb"
	"github.com/nilvane/tailrace/internal/state"
)

// defaultSessionTTL is the TTL, in seconds, of the lease of a request without one.
const defaultSessionTTL = 60

var errSessionExpired = status.Error(codes.Unknown, "mutex: session is expired")

// lockService uses the keys of clientv3's concurrency package, so both exclude
// each other: a candidate puts "<name>/<lease in hex>", and the candidate with
// the lowest create revision is the owner.
type lockService struct{ *Server }

func (s *lockService) Lock(ctx context.Context, request *concurrencypb.LockRequest) (*concurrencypb.LockResponse, error) {
	owner, header, err := s.acquireOwnership(ctx, request.Name, request.Lease, nil)
	if err != nil {
		return nil, err
	}
	return &concurrencypb.LockResponse{Header: header, Key: owner.Key}, nil
}

func (s *lockService) Unlock(ctx context.Context, request *concurrencypb.UnlockRequest) (*concurrencypb.UnlockResponse, error) {
	response, err := (&kvService{Server: s.Server}).DeleteRange(ctx, &pb.DeleteRangeRequest{Key: request.Key})
	if err != nil {
		return nil, err
	}
	return &concurrencypb.UnlockResponse{Header: response.Header}, nil
}

// acquireOwnership adds a candidate and returns its key once it is the owner.
//
// A call that fails removes its candidate, but calls with the same lease share
// the key, and their puts apply in any order. See newCandidateRemoval.
func (s *Server) acquireOwnership(ctx context.Context, name []byte, leaseID int64, value []byte) (*mvccpb.KeyValue, *pb.ResponseHeader, error) {
	if leaseID == 0 {
		granted, err := proposeCommand[*pb.LeaseGrantResponse](ctx, s, command.Command{LeaseGrant: &pb.LeaseGrantRequest{TTL: defaultSessionTTL}})
		if err != nil {
			return nil, nil, err
		}
		leaseID = granted.ID
	}
	put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s/%x", name, leaseID), Value: value, Lease: leaseID, PrevKv: true}
	if err := command.ValidatePut(put); err != nil {
		return nil, nil, err
	}
	// The removal needs the outcome of the put, also if the caller has left.
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(s.abortCtx, cancel)()
	added, err := proposeCommand[*pb.PutResponse](detached, s, command.Command{Put: put})
	if err != nil {
		return nil, nil, err
	}
	createRevision := cmp.Or(added.PrevKv.GetCreateRevision(), added.Header.Revision)
	owner, header, err := s.waitForOwnership(ctx, name, put.Key, createRevision)
	if err == nil && owner.Version == 1 {
		err = ctx.Err() // No other call knows this key, so nobody would unlock it.
	}
	if err != nil && !errors.Is(err, errSessionExpired) {
		removal := newCandidateRemoval(name, put.Key, createRevision, added.Header.Revision)
		// If this fails too, the candidate stays until its lease ends.
		_, _ = proposeCommand[*pb.TxnResponse](detached, s, command.Command{Txn: removal})
	}
	return owner, header, err
}

// newCandidateRemoval deletes key unless another call may have returned it as
// the owner. A later put shows in the mod revision. After an earlier put, only
// an older candidate that still exists proves that key has never been the owner.
func newCandidateRemoval(name, key []byte, createRevision, putRevision int64) *pb.TxnRequest {
	removal := newDeleteOperation(key)
	if createRevision != putRevision {
		candidates := newCandidateQuery(name, pb.RangeRequest_NONE)
		isOldest := &pb.Compare{
			Key: candidates.Key, RangeEnd: candidates.RangeEnd, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER,
			TargetUnion: &pb.Compare_CreateRevision{CreateRevision: createRevision - 1},
		}
		removal = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{
			RequestTxn: &pb.TxnRequest{Compare: []*pb.Compare{isOldest}, Failure: []*pb.RequestOp{removal}},
		}}
	}
	unchanged := &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: putRevision}}
	return &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: []*pb.RequestOp{removal}}
}

// waitForOwnership needs no barrier. Every revision that it reads follows the
// caller's put, so the caller was the owner at some moment during its call.
func (s *Server) waitForOwnership(ctx context.Context, name, key []byte, createRevision int64) (*mvccpb.KeyValue, *pb.ResponseHeader, error) {
	for {
		own, err := s.readCandidates(ctx, &pb.RangeRequest{Key: key})
		if err != nil {
			return nil, nil, err
		}
		// A key that was created again belongs to a call that may still remove it.
		if len(own.Kvs) == 0 || own.Kvs[0].CreateRevision != createRevision {
			return nil, nil, errSessionExpired
		}
		query := newCandidateQuery(name, pb.RangeRequest_DESCEND)
		query.Revision, query.MaxCreateRevision = own.Header.Revision, createRevision-1
		predecessors, err := s.readCandidates(ctx, query)
		if err == nil {
			if len(predecessors.Kvs) == 0 {
				return own.Kvs[0], own.Header, nil
			}
			_, err = s.hub.WaitForEvents(ctx, &pb.WatchCreateRequest{
				Key: predecessors.Kvs[0].Key, StartRevision: query.Revision + 1,
				Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
			})
		}
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil, nil, err
		}
	}
}

// readCandidates reads the local state with the caller's permissions.
func (s *Server) readCandidates(ctx context.Context, query *pb.RangeRequest) (*pb.RangeResponse, error) {
	return readState(ctx, s, query, true, (*state.Machine).RangeContext)
}

// newCandidateQuery selects the oldest (ASCEND) or the newest (DESCEND) candidate.
func newCandidateQuery(name []byte, order pb.RangeRequest_SortOrder) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: fmt.Appendf(nil, "%s/", name), RangeEnd: fmt.Appendf(nil, "%s%c", name, '/'+1),
		SortTarget: pb.RangeRequest_CREATE, SortOrder: order, Limit: 1,
	}
}

func newDeleteOperation(key []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
}
