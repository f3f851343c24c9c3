package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const cleanupRetryInterval = 250 * time.Millisecond

// candidacy is the part that one Lock or Campaign call has in its key. Calls
// with the same lease share the key, on any members, and their puts apply in any
// order. A call that fails withdraws its put, and the last withdrawal deletes
// the key (journal/lock-service.md).
type candidacy struct {
	server *Server
	// callCtx supplies the caller's identity, also after the call has ended.
	callCtx context.Context
	name    []byte
	put     command.Command
	// hasWithdrawals is false while members without command.Withdrawal may run.
	hasWithdrawals bool

	// These describe the put once it is applied.
	createRevision, putRevision, version int64
}

// newCandidacy takes the request ID that the client has chosen for put, or an empty one.
func (s *Server) newCandidacy(ctx context.Context, name []byte, put *pb.PutRequest, putID string) *candidacy {
	c := &candidacy{
		server: s, callCtx: ctx, name: name, put: command.Command{RequestID: putID, Put: put},
		hasWithdrawals: s.state.Settings().FeatureVersion >= command.FeatureBoundedApply,
	}
	if c.hasWithdrawals && putID == "" {
		c.put.RequestID = newRequestID(max(time.Now().UnixMilli(), s.state.LogTime()))
	}
	return c
}

// newRequestID returns a UUIDv7 with the given timestamp, because apply refuses one that is far behind log time.
func newRequestID(unixMillis int64) string {
	id := uuid.Must(uuid.NewV7()) // crypto/rand does not fail.
	binary.BigEndian.PutUint64(id[:], uint64(unixMillis)<<16|uint64(binary.BigEndian.Uint16(id[6:])))
	return id.String()
}

// runDetached runs step until the server aborts, whether or not the caller has left.
func (c *candidacy) runDetached(step func(context.Context) error) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(c.callCtx))
	defer cancel()
	defer context.AfterFunc(c.server.abortCtx, cancel)()
	return step(ctx)
}

// addCandidate leaves no candidate behind if it fails, even if the put applies later.
func (c *candidacy) addCandidate() error {
	err := c.runDetached(c.proposePut)
	if c.hasWithdrawals && errors.Is(err, rpctypes.ErrGRPCTimeout) {
		c.retryInBackground(c.withdrawUnknownPut)
	}
	return err
}

func (c *candidacy) proposePut(ctx context.Context) error {
	added, err := proposeCommand[*pb.PutResponse](ctx, c.server, c.put)
	if err == nil {
		c.putRevision, c.version = added.Header.Revision, added.PrevKv.GetVersion()+1
		c.createRevision = cmp.Or(added.PrevKv.GetCreateRevision(), c.putRevision)
	}
	return err
}

// withdrawUnknownPut first spends the put's request ID on an empty transaction.
// If that succeeds, the put can never apply. Otherwise it has applied, and
// repeating it only returns its response.
func (c *candidacy) withdrawUnknownPut(ctx context.Context) error {
	_, err := proposeCommand[*pb.TxnResponse](ctx, c.server, command.Command{RequestID: c.put.RequestID, Txn: &pb.TxnRequest{}})
	if !errors.Is(err, state.ErrRequestIDReused) {
		return err
	}
	if err := c.proposePut(ctx); err != nil {
		return err
	}
	return c.proposeWithdrawal(ctx)
}

// canWithdrawOwner reports whether withdrawCandidate can release owner if this call fails now.
func (c *candidacy) canWithdrawOwner(owner *mvccpb.KeyValue) bool {
	return c.hasWithdrawals || owner.Version == 1
}

// withdrawCandidate waits for the first attempt, so that a caller that still listens finds its key gone.
func (c *candidacy) withdrawCandidate() {
	if isTransient(c.runDetached(c.proposeWithdrawal)) {
		c.retryInBackground(c.proposeWithdrawal)
	}
}

func (c *candidacy) proposeWithdrawal(ctx context.Context) error {
	if !c.hasWithdrawals {
		_, err := proposeCommand[*pb.TxnResponse](ctx, c.server, command.Command{Txn: c.newRemoval()})
		return err
	}
	withdrawal := &command.Withdrawal{Key: c.put.Put.Key, CreateRevision: c.createRevision, Version: c.version}
	_, err := c.server.backend.Propose(ctx, command.Command{Withdrawal: withdrawal})
	return err
}

func isTransient(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
}

// retryInBackground repeats step through an outage of the store or an overload.
// If the member stops first, the candidate stays until its lease ends.
func (c *candidacy) retryInBackground(step func(context.Context) error) {
	s := c.server
	s.tasks.Go(func() {
		for isLastAttempt := false; !isLastAttempt; {
			select {
			case <-s.drainCtx.Done():
				isLastAttempt = true
			case <-time.After(cleanupRetryInterval):
			}
			if s.backend.IsStoreReachable() && !isTransient(c.runDetached(step)) {
				return
			}
		}
	})
}

// newRemoval replaces a withdrawal below command.FeatureBoundedApply. It deletes
// the key unless another call may have returned it as the owner. A later put
// shows in the mod revision. After an earlier put, only an older candidate that
// still exists proves that the key has never been the owner.
func (c *candidacy) newRemoval() *pb.TxnRequest {
	key := c.put.Put.Key
	removal := newDeleteOperation(key)
	if c.createRevision != c.putRevision {
		candidates := getCandidateRange(c.name)
		isOldest := &pb.Compare{
			Key: candidates.Key, RangeEnd: candidates.End, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER,
			TargetUnion: &pb.Compare_CreateRevision{CreateRevision: c.createRevision - 1},
		}
		removal = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{
			RequestTxn: &pb.TxnRequest{Compare: []*pb.Compare{isOldest}, Failure: []*pb.RequestOp{removal}},
		}}
	}
	unchanged := &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: c.putRevision}}
	return &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: []*pb.RequestOp{removal}}
}
