package lock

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

// Candidacy is the part that one Lock or Campaign call has in its key. Calls
// with the same lease share the key, on any members, and their puts apply in any
// order. A call that fails withdraws its put, and the last withdrawal deletes
// the key (journal/lock-service.md).
type Candidacy struct {
	service *Service
	// callCtx supplies the caller's identity, also after the call has ended.
	callCtx context.Context
	key     []byte
	put     command.Command
	// user is the caller as of the put, and abandonedIDs are those of Attempts.
	user         string
	abandonedIDs []string
	// creation is set by JoinSharedCandidate.
	creation *Candidacy
	// afterDeletion, unless nil, follows the withdrawal of last, which has deleted the key.
	afterDeletion func(ctx context.Context, last *Candidacy)

	// These describe the put once it is applied.
	createRevision, putRevision, version int64
}

// newCandidacy takes the request ID that the client has chosen for put, or an empty one.
func (s *Service) newCandidacy(ctx context.Context, put *pb.PutRequest, putID string) *Candidacy {
	return &Candidacy{service: s, callCtx: ctx, key: put.Key, put: command.Command{RequestID: putID, Put: put}}
}

// PutCandidate adds the candidate of a call that has no attempts but the listed ones.
func (s *Service) PutCandidate(ctx context.Context, put *pb.PutRequest, attempts Attempts) (*Candidacy, error) {
	call := s.newCandidacy(ctx, put, attempts.PutID)
	call.abandonedIDs = attempts.AbandonedIDs
	return call, call.addListedCandidate()
}

// newRequestID returns a UUIDv7 with the given timestamp, because apply refuses one that is far from the log's date.
func newRequestID(unixMillis int64) string {
	id := uuid.Must(uuid.NewV7()) // crypto/rand does not fail.
	binary.BigEndian.PutUint64(id[:], uint64(unixMillis)<<16|uint64(binary.BigEndian.Uint16(id[6:])))
	return id.String()
}

// runDetached runs step until the server aborts, whether or not the caller has left.
func (c *Candidacy) runDetached(step func(context.Context) error) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(c.callCtx))
	defer cancel()
	defer context.AfterFunc(c.service.config.AbortCtx, cancel)()
	return step(ctx)
}

// addCandidate leaves no candidate behind if it fails, even if the put applies later.
func (c *Candidacy) addCandidate() error {
	c.user = c.service.config.Server.GetUser(c.callCtx)
	propose := c.proposePut
	if c.put.RequestID == "" {
		propose = c.proposePutWithNewID
	}
	err := c.runDetached(propose)
	if hasUnknownOutcome(err) {
		c.withdrawAllPuts()
	}
	return err
}

// withdrawAllPuts withdraws the puts of this attempt and of the earlier ones in the background.
func (c *Candidacy) withdrawAllPuts() {
	c.withdrawUnknownPuts(append([]string{c.put.RequestID}, c.abandonedIDs...))
}

// refreshUser is for a member that lagged, and so may not have known the user.
func (c *Candidacy) refreshUser() {
	c.user = cmp.Or(c.service.config.Server.GetUser(c.callCtx), c.user)
}

// withdrawUnknownPuts withdraws the copies of c.put with ids in the background, whether or not they have applied.
func (c *Candidacy) withdrawUnknownPuts(ids []string) {
	c.refreshUser()
	for _, id := range ids {
		unknown := *c
		unknown.put.RequestID = id
		unknown.retryInBackground(unknown.withdrawUnknownPut)
	}
}

// proposePutWithNewID lets no wrong clock or date fail the call. Each refusal has no effect.
//
// It never uses a date of the log that is ahead of the member's clock: the eviction of that ID would refuse
// every client's UUIDv7s once the real date gets there. An ID without a timestamp stays in the state instead.
func (c *Candidacy) proposePutWithNewID(ctx context.Context) error {
	c.put.RequestID = newRequestID(time.Now().UnixMilli())
	err := c.proposePut(ctx)
	if errors.Is(err, state.ErrRequestIDInFuture) {
		c.put.RequestID = newRequestID(min(c.service.config.State.Date(), time.Now().UnixMilli()))
		err = c.proposePut(ctx)
	}
	if errors.Is(err, state.ErrRequestIDTooOld) || errors.Is(err, state.ErrRequestIDInFuture) {
		c.put.RequestID = uuid.NewString()
		err = c.proposePut(ctx)
	}
	return err
}

func (c *Candidacy) proposePut(ctx context.Context) error {
	return c.recordPut(c.service.config.Server.ProposeAsCaller(ctx, c.put))
}

// recordPut takes the outcome of c.put.
func (c *Candidacy) recordPut(result Response, err error) error {
	if err != nil {
		return err
	}
	if join, isJoin := result.(*pb.TxnResponse); isJoin {
		if !join.Succeeded {
			return ErrSessionExpired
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
func (c *Candidacy) proposeWithoutToken(ctx context.Context, proposal command.Command) (Response, error) {
	proposal.Identity.User = c.user
	return c.service.config.Server.ProposeWithoutToken(ctx, proposal)
}

// withdrawUnknownPut first spends the put's request ID on an empty transaction.
// If that succeeds, the put can never apply. Otherwise it has applied, and
// repeating it only returns its response.
func (c *Candidacy) withdrawUnknownPut(ctx context.Context) error {
	if _, err := c.proposeWithoutToken(ctx, newEmptyTxnCommand(c.put.RequestID)); !errors.Is(err, state.ErrRequestIDReused) {
		return err
	}
	if err := c.recordPut(c.proposeWithoutToken(ctx, c.put)); err != nil {
		return err
	}
	return c.proposeWithdrawal(ctx)
}

// WithdrawCandidate waits for the first attempt, except in an outage, so that a caller that still listens finds its key gone.
func (c *Candidacy) WithdrawCandidate() {
	if !c.service.config.Log.IsStoreReachable() || needsCleanupRetry(c.runDetached(c.proposeWithdrawal)) {
		c.retryInBackground(c.proposeWithdrawal)
	}
	if c.creation != nil {
		c.creation.WithdrawCandidate()
	}
}

func (c *Candidacy) proposeWithdrawal(ctx context.Context) error {
	withdrawal := &command.Withdrawal{Key: c.key, CreateRevision: c.createRevision, Version: c.version}
	result, err := c.service.config.Log.Propose(ctx, command.Command{Withdrawal: withdrawal})
	if err != nil {
		return err
	}
	if result.IsLastWithdrawal && c.afterDeletion != nil {
		c.afterDeletion(ctx, c)
	}
	return c.service.config.State.CheckWithdrawn(withdrawal)
}

func needsCleanupRetry(err error) bool {
	return isTransient(err) || isServerStopped(err) || errors.Is(err, state.ErrWithdrawalDropped)
}

func isTransient(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
}

func hasUnknownOutcome(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCTimeout) || isServerStopped(err)
}

// isServerStopped takes the error of a step of runDetached, which only the server cancels.
func isServerStopped(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, rpctypes.ErrGRPCStopped)
}

// PendingCleanups holds the steps of retryInBackground that a stopped Service has left for the next one.
type PendingCleanups struct {
	mutex sync.Mutex
	steps map[*Candidacy][]func(context.Context) error
}

func (p *PendingCleanups) addStep(c *Candidacy, step func(context.Context) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.steps == nil {
		p.steps = map[*Candidacy][]func(context.Context) error{}
	}
	p.steps[c] = append(p.steps[c], step)
}

// ResumeSteps requires that the previous Service has stopped, so that nothing else uses the candidacies.
func (p *PendingCleanups) ResumeSteps(s *Service) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for c, steps := range p.steps {
		c.service = s
		for _, step := range steps {
			c.retryInBackground(step)
		}
	}
	p.steps = nil
}

// retryInBackground repeats step through an outage of the store, an overload or a restore, so step
// must reach its Service through c. If the process ends first, the candidate stays until its lease ends.
func (c *Candidacy) retryInBackground(step func(context.Context) error) {
	s := c.service
	s.config.Tasks.Go(func() {
		interval := cleanupRetryInterval
		for isLastAttempt := false; !isLastAttempt && interval <= maxCleanupRetryInterval; {
			select {
			case <-s.config.DrainCtx.Done():
				isLastAttempt = true
			case <-time.After(interval):
			}
			if !s.config.Log.IsStoreReachable() {
				continue
			}
			if err := c.runDetached(step); errors.Is(err, state.ErrWithdrawalDropped) {
				interval += interval / 16
			} else if !needsCleanupRetry(err) {
				return
			}
		}
		if s.config.DrainCtx.Err() != nil {
			s.config.Cleanups.addStep(c, step)
		}
	})
}
