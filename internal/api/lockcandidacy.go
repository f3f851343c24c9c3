package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	cleanupRetryInterval = 250 * time.Millisecond
	// maxCleanupRetryInterval ends the repetition of a dropped withdrawal after about 17 minutes.
	// Calls that have succeeded can leave no room for it for as long as the key exists.
	maxCleanupRetryInterval = time.Minute
)

// candidacy is the part that one Lock or Campaign call has in its key. Calls
// with the same lease share the key, on any members, and their puts apply in any
// order. A call that fails withdraws its put, and the last withdrawal deletes
// the key (journal/lock-service.md).
type candidacy struct {
	server *Server
	// callCtx supplies the caller's identity, also after the call has ended.
	callCtx context.Context
	key     []byte
	put     command.Command
	// user is the caller as of the put, and abandonedIDs are those of lockAttempts.
	user         string
	abandonedIDs []string
	// creation is set by joinSharedCandidate.
	creation *candidacy
	// afterDeletion, unless nil, follows the withdrawal of last, which has deleted the key.
	afterDeletion func(ctx context.Context, last *candidacy)

	// These describe the put once it is applied.
	createRevision, putRevision, version int64
}

// newCandidacy takes the request ID that the client has chosen for put, or an empty one.
func (s *Server) newCandidacy(ctx context.Context, put *pb.PutRequest, putID string) *candidacy {
	return &candidacy{server: s, callCtx: ctx, key: put.Key, put: command.Command{RequestID: putID, Put: put}}
}

// putCandidate adds the candidate of a call that has no attempts but the listed ones.
func (s *Server) putCandidate(ctx context.Context, put *pb.PutRequest, attempts lockAttempts) (*candidacy, error) {
	call := s.newCandidacy(ctx, put, attempts.putID)
	call.abandonedIDs = attempts.abandonedIDs
	return call, call.addCandidate()
}

// newRequestID returns a UUIDv7 with the given timestamp, because apply refuses one that is far from the log's date.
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
	c.user = c.server.getCaller(c.callCtx).Client.User
	propose := c.proposePut
	if c.put.RequestID == "" {
		propose = c.proposePutWithNewID
	}
	err := c.runDetached(propose)
	if (errors.Is(err, rpctypes.ErrGRPCTimeout) || isServerStopped(err)) && c.put.RequestID != "" {
		c.withdrawUnknownPuts(append([]string{c.put.RequestID}, c.abandonedIDs...))
	}
	return err
}

// withdrawUnknownPuts withdraws the copies of c.put with ids in the background, whether or not they have applied.
func (c *candidacy) withdrawUnknownPuts(ids []string) {
	c.user = cmp.Or(c.server.getCaller(c.callCtx).Client.User, c.user) // A member that lagged may not have known the user.
	for _, id := range ids {
		unknown := *c
		unknown.put.RequestID = id
		unknown.retryInBackground(unknown.withdrawUnknownPut)
	}
}

// proposePutWithNewID lets no wrong clock or date fail the call. If apply refuses the timestamp of
// the member's clock, it tries the log's date, which that entry has updated, and then no ID.
func (c *candidacy) proposePutWithNewID(ctx context.Context) error {
	timestamp := time.Now().UnixMilli()
	for range 2 {
		c.put.RequestID = newRequestID(timestamp)
		if err := c.proposePut(ctx); !errors.Is(err, state.ErrRequestIDTooOld) && !errors.Is(err, state.ErrRequestIDInFuture) {
			return err
		}
		timestamp = c.server.state.Date()
	}
	c.put.RequestID = ""
	return c.proposePut(ctx)
}

func (c *candidacy) proposePut(ctx context.Context) error {
	return c.recordPut(proposeCommand[response](ctx, c.server, c.put))
}

// recordPut takes the outcome of c.put.
func (c *candidacy) recordPut(result response, err error) error {
	if err != nil {
		return err
	}
	if join, isJoin := result.(*pb.TxnResponse); isJoin {
		if !join.Succeeded {
			return errSessionExpired
		}
		result = join.Responses[0].GetResponsePut()
	}
	added := result.(*pb.PutResponse)
	c.putRevision, c.version = added.Header.Revision, added.PrevKv.GetVersion()+1
	c.createRevision = cmp.Or(added.PrevKv.GetCreateRevision(), c.putRevision)
	return nil
}

func newEmptyTxnCommand(requestID string) command.Command {
	return command.Command{RequestID: requestID, Txn: &pb.TxnRequest{}}
}

// proposeWithoutToken is for a cleanup that changes no key, because the caller's token may have ended.
func (c *candidacy) proposeWithoutToken(ctx context.Context, proposal command.Command) (response, error) {
	proposal.Identity.User = c.user
	result, err := c.server.backend.Propose(ctx, proposal)
	if err == nil {
		result, err = c.server.completeResult(ctx, proposal, time.Now(), result)
	}
	if err != nil {
		return nil, err
	}
	return getResponse[response](result)
}

// withdrawUnknownPut first spends the put's request ID on an empty transaction.
// If that succeeds, the put can never apply. Otherwise it has applied, and
// repeating it only returns its response.
func (c *candidacy) withdrawUnknownPut(ctx context.Context) error {
	if _, err := c.proposeWithoutToken(ctx, newEmptyTxnCommand(c.put.RequestID)); !errors.Is(err, state.ErrRequestIDReused) {
		return err
	}
	if err := c.recordPut(c.proposeWithoutToken(ctx, c.put)); err != nil {
		return err
	}
	return c.proposeWithdrawal(ctx)
}

// withdrawCandidate waits for the first attempt, except in an outage, so that a caller that still listens finds its key gone.
func (c *candidacy) withdrawCandidate() {
	if !c.server.backend.IsStoreReachable() || needsCleanupRetry(c.runDetached(c.proposeWithdrawal)) {
		c.retryInBackground(c.proposeWithdrawal)
	}
	if c.creation != nil {
		c.creation.withdrawCandidate()
	}
}

func (c *candidacy) proposeWithdrawal(ctx context.Context) error {
	withdrawal := &command.Withdrawal{Key: c.key, CreateRevision: c.createRevision, Version: c.version}
	result, err := c.server.backend.Propose(ctx, command.Command{Withdrawal: withdrawal})
	if err != nil {
		return err
	}
	if result.IsLastWithdrawal && c.afterDeletion != nil {
		c.afterDeletion(ctx, c)
	}
	return c.server.state.CheckWithdrawn(withdrawal)
}

func needsCleanupRetry(err error) bool {
	return isTransient(err) || isServerStopped(err) || errors.Is(err, state.ErrWithdrawalDropped)
}

func isTransient(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
}

// isServerStopped takes the error of a step of runDetached, which only the server cancels.
func isServerStopped(err error) bool {
	return errors.Is(convertCancellation(err), rpctypes.ErrGRPCStopped)
}

// pendingCleanups holds the steps of retryInBackground that a stopped Server has left for the next one.
type pendingCleanups struct {
	mutex sync.Mutex
	steps map[*candidacy][]func(context.Context) error
}

func (p *pendingCleanups) addStep(c *candidacy, step func(context.Context) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.steps == nil {
		p.steps = map[*candidacy][]func(context.Context) error{}
	}
	p.steps[c] = append(p.steps[c], step)
}

// resumeSteps requires that the previous Server has stopped, so that nothing else uses the candidacies.
func (p *pendingCleanups) resumeSteps(s *Server) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for c, steps := range p.steps {
		c.server = s
		for _, step := range steps {
			c.retryInBackground(step)
		}
	}
	p.steps = nil
}

// retryInBackground repeats step through an outage of the store, an overload or a restore, so step
// must reach its Server through c. If the process ends first, the candidate stays until its lease ends.
func (c *candidacy) retryInBackground(step func(context.Context) error) {
	s := c.server
	s.tasks.Go(func() {
		interval := cleanupRetryInterval
		for isLastAttempt := false; !isLastAttempt && interval <= maxCleanupRetryInterval; {
			select {
			case <-s.drainCtx.Done():
				isLastAttempt = true
			case <-time.After(interval):
			}
			if !s.backend.IsStoreReachable() {
				continue
			}
			if err := c.runDetached(step); errors.Is(err, state.ErrWithdrawalDropped) {
				interval += interval / 16
			} else if !needsCleanupRetry(err) {
				return
			}
		}
		if s.drainCtx.Err() != nil {
			s.listener.lockCleanups.addStep(c, step)
		}
	})
}
