package lock

import (
	"bytes"
	"context"
	"errors"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// candidateOutcome is what became of a key that the attempts under one request ID share.
// The first one that is recorded stands.
type candidateOutcome string

const (
	// outcomeReturned lets attempts return the key, and none create it again.
	outcomeReturned candidateOutcome = "returned"
	// outcomeAbandoned lets no attempt return the key, which is deleted, and one create it again.
	outcomeAbandoned candidateOutcome = "abandoned"
)

// The outcome of a key is recorded in these steps. The second matters only if the first has outcomeReturned.
const (
	outcomeStep    = "outcome"
	correctionStep = "correction"
)

// ErrRequestIDExpired refuses an attempt that can neither join its key nor create it.
var ErrRequestIDExpired = status.Error(codes.FailedPrecondition,
	"tailrace: the call's key was deleted and its request ID has expired, so an earlier attempt may have been the owner; call again under a new request ID")

// DeriveRequestID returns the ID of one step of the call with id. It keeps the timestamp of a UUIDv7, so both expire together.
func DeriveRequestID(id, step string) string {
	parsed, err := uuid.Parse(id)
	if err != nil || parsed.Version() != 7 || parsed.Variant() != uuid.RFC4122 {
		return uuid.NewSHA1(uuid.Nil, []byte(step+"/"+id)).String()
	}
	derived := uuid.NewSHA1(parsed, []byte(step))
	copy(derived[:7], parsed[:]) // The timestamp and the version.
	return derived.String()
}

// JoinSharedCandidate is addCandidate for a call that its caller may repeat under its request ID.
//
// The put that creates the key has an ID that all attempts share, so it applies once. No attempt
// relies on it, because any that fails withdraws it. Each keeps the key by a put of its own, which
// neither changes the value nor creates the key.
func (s *Service) JoinSharedCandidate(ctx context.Context, put *pb.PutRequest, creationID string, attempts Attempts) (*Candidacy, error) {
	for ; ctx.Err() == nil; creationID = DeriveRequestID(creationID, "creation") {
		creation := s.newCreation(ctx, put, creationID)
		err := creation.addCandidate()
		if attempts.queuedRevision > 0 && hasRequestIDExpired(err) {
			return creation.rejoinQueuedCandidate(attempts)
		}
		if errors.Is(err, state.ErrRequestIDReused) {
			// This repeats a response if withdrawUnknownPut has spent the ID, and fails if another request has.
			if _, err = s.config.Server.ProposeAsCaller(ctx, newEmptyTxnCommand(creationID)); err == nil {
				continue
			}
		}
		if hasUnknownOutcome(err) && len(attempts.AbandonedIDs) > 0 {
			creation.withdrawAbandonedJoins(attempts)
		}
		if err != nil {
			return nil, err
		}
		call := creation.newJoin(attempts)
		if err = call.addListedCandidate(); err == nil {
			return call, nil
		} else if !errors.Is(err, ErrSessionExpired) {
			creation.WithdrawCandidate()
			if creation.isRefusedForSpace(err) {
				if pinErr := call.pinOwner(); pinErr == nil {
					return call, nil
				} else if !errors.Is(pinErr, ErrSessionExpired) {
					return nil, pinErr
				}
			}
			if err = creation.convertJoinError(err); err != nil {
				return nil, err
			}
			continue
		}
		if err := creation.recordAbandonment(); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// rejoinQueuedCandidate continues a call that has outlived the request ID of the creation c. It never
// creates the key, because no record shows any more whether another attempt has returned and released it.
func (c *Candidacy) rejoinQueuedCandidate(attempts Attempts) (*Candidacy, error) {
	c.createRevision = attempts.queuedRevision
	call := c.newJoin(attempts)
	call.creation = nil // Its put cannot be withdrawn, and its outcome cannot be recorded.
	err := call.addListedCandidate()
	if errors.Is(err, ErrSessionExpired) {
		err = ErrRequestIDExpired
	} else if c.isRefusedForSpace(err) {
		err = c.service.config.Server.NewProvisionalRefusal(err) // Only this attempt's put has a record.
	}
	return call, err
}

func (s *Service) newCreation(ctx context.Context, put *pb.PutRequest, creationID string) *Candidacy {
	creation := s.newCandidacy(ctx, put, creationID)
	// A withdrawal that deletes the key proves that no attempt has returned it, whichever has recorded outcomeReturned.
	creation.afterDeletion = func(ctx context.Context, last *Candidacy) {
		// The withdrawal may have moved to a later Service.
		creation := last.service.newCandidacy(last.callCtx, put, creationID)
		creation.user = last.user
		if _, err := creation.proposeWithoutToken(ctx, creation.newOutcomeCommand(correctionStep, outcomeAbandoned)); err != nil {
			// A member that lagged may not have known the user. Without the correction, a repetition may be refused, which is safe.
			_, _ = creation.recordOutcome(ctx, correctionStep, outcomeAbandoned)
		}
	}
	return creation
}

// withdrawAbandonedJoins follows a timeout of the creation c, without whose create revision the joins of earlier attempts cannot be repeated.
func (c *Candidacy) withdrawAbandonedJoins(attempts Attempts) {
	c.retryInBackground(func(ctx context.Context) error {
		if err := c.withdrawUnknownPut(ctx); isTransient(err) || isServerStopped(err) {
			return err
		}
		if c.createRevision != 0 {
			join := c.newJoin(attempts)
			join.withdrawUnknownPuts(join.abandonedIDs)
		}
		// An earlier attempt may have gone on to create the key again.
		next := c.service.newCreation(c.callCtx, c.put.Put, DeriveRequestID(c.put.RequestID, "creation"))
		if next.user = c.user; c.service.config.State.HasRequestRecord(next.put.RequestID) {
			next.withdrawAbandonedJoins(attempts)
		}
		return nil
	})
}

func (c *Candidacy) isRefusedForSpace(err error) bool {
	return status.Code(err) == codes.ResourceExhausted && !isTransient(err) || c.service.config.Server.IsProvisionalRefusal(err)
}

// pinOwner replaces a join that has no space. It waits until the key is the owner, and then keeps every withdrawal from
// deleting it. That cannot be undone, so a waiter relies on the other attempts. It returns ErrSessionExpired if they delete the key first.
func (c *Candidacy) pinOwner() error {
	waitForOwnership := func() error {
		name := c.key[:bytes.LastIndexByte(c.key, '/')]
		_, _, err := c.service.waitForOwnership(c.callCtx, getCandidateRange(name), candidate{c.createRevision, string(c.key)})
		return err
	}
	err := waitForOwnership()
	if err == nil {
		err = checkResponseMargin(c.callCtx)
	}
	if err != nil {
		c.withdrawUnknownPuts(c.abandonedIDs)
		return err
	}
	c.version = command.PinnedVersion
	if err := c.runDetached(c.proposeWithdrawal); err != nil {
		return err
	}
	return waitForOwnership()
}

// convertJoinError reports a lack of space as an unknown outcome while another attempt keeps the key of the creation c.
// It returns nil if an attempt has abandoned that key and gone on to the next creation, which then decides.
func (c *Candidacy) convertJoinError(joinErr error) error {
	if !c.isRefusedForSpace(joinErr) {
		return joinErr
	}
	found, err := c.service.readCandidates(c.callCtx, &pb.RangeRequest{Key: c.key})
	if err == nil && (len(found.Kvs) == 0 || found.Kvs[0].CreateRevision != c.createRevision) {
		// This attempt starts no creation, because one that fits while its join does not would repeat without end.
		if err := c.recordAbandonment(); err != nil || c.service.config.State.HasRequestRecord(DeriveRequestID(c.put.RequestID, "creation")) {
			return err
		}
		return c.service.config.Server.NewProvisionalRefusal(joinErr) // The next creation has no record.
	}
	return status.Errorf(codes.Unavailable,
		"tailrace: an earlier attempt has left the key %.256q, which may be the owner, and this attempt cannot join it: %s", c.key, status.Convert(joinErr).Message())
}

// newJoin returns an attempt's own part in the key of c. Its put fails with ErrSessionExpired if that key is gone.
func (c *Candidacy) newJoin(attempts Attempts) *Candidacy {
	exists := &pb.Compare{Key: c.key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: c.createRevision}}
	put := &pb.PutRequest{Key: c.key, IgnoreValue: true, IgnoreLease: true, PrevKv: true}
	join := *c
	// An attempt may join several keys in turn, so the ID of each join is derived.
	join.creation, join.abandonedIDs = c, nil
	for _, id := range attempts.AbandonedIDs {
		join.abandonedIDs = append(join.abandonedIDs, DeriveRequestID(id, c.put.RequestID))
	}
	join.put = command.Command{Txn: &pb.TxnRequest{
		Compare: []*pb.Compare{exists}, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
	}}
	if attempts.PutID != "" {
		join.put.RequestID = DeriveRequestID(attempts.PutID, c.put.RequestID)
	}
	return &join
}

// RecordReturn precedes the response of a join.
func (c *Candidacy) RecordReturn() error {
	hasOther, err := c.creation.recordOutcome(c.callCtx, outcomeStep, outcomeReturned)
	if hasOther {
		return ErrSessionExpired
	}
	return err
}

// recordAbandonment fails if an attempt may have returned the deleted key that c has created.
func (c *Candidacy) recordAbandonment() error {
	if isReturned, err := c.recordOutcome(c.callCtx, outcomeStep, outcomeAbandoned); !isReturned {
		return err
	}
	if isCorrected, err := c.recordOutcome(c.callCtx, correctionStep, outcomeReturned); isCorrected || err != nil {
		return err
	}
	return status.Errorf(codes.AlreadyExists, "tailrace: request was processed at revision %d, but its key was deleted since", c.putRevision)
}

// recordOutcome reports whether step already has the other outcome for the key that c has created.
// A transaction without an effect suffices, because a request ID accepts only its first payload.
func (c *Candidacy) recordOutcome(ctx context.Context, step string, outcome candidateOutcome) (hasOther bool, err error) {
	_, err = c.service.config.Server.ProposeAsCaller(ctx, c.newOutcomeCommand(step, outcome))
	// After an expiry, apply refuses every later attempt too, or has this outcome without its response.
	if hasOther = errors.Is(err, state.ErrRequestIDReused); hasOther || hasRequestIDExpired(err) {
		return hasOther, nil
	}
	return false, err
}

func (c *Candidacy) newOutcomeCommand(step string, outcome candidateOutcome) command.Command {
	payload := &pb.Compare{Key: c.key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(outcome)}}
	return command.Command{RequestID: DeriveRequestID(c.put.RequestID, step), Txn: &pb.TxnRequest{Compare: []*pb.Compare{payload}}}
}

// hasRequestIDExpired reports whether err refuses a UUIDv7 as too old, or another ID whose response is gone.
func hasRequestIDExpired(err error) bool {
	return errors.Is(err, state.ErrRequestIDTooOld) || status.Code(err) == codes.AlreadyExists
}
