package replica

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// requestTimeout is etcd's default.
	requestTimeout       = 7 * time.Second
	timeoutCheckInterval = 250 * time.Millisecond
)

// errOversized has the code of an unknown outcome that clientv3 does not retry.
var errOversized = status.Errorf(codes.Internal, "tailrace: %v; the write takes effect only if another member has a route without that limit", objectstore.ErrTooLarge)

// Propose appends a command to the log and returns its result once it is
// applied. After an error other than ErrGRPCRequestTooManyRequests, the
// command may still take effect.
func (r *Replica) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	pending, index, err := r.StartProposal(proposal)
	if err != nil {
		return state.Result{}, err
	}
	results, err := pending.Wait(ctx)
	if err != nil {
		return state.Result{}, err
	}
	return results[index], nil
}

// StartProposal is Propose without the wait. index selects the command's result.
func (r *Replica) StartProposal(proposal command.Command) (pending Pending, index int, err error) {
	r.clocks.attachReading(&proposal)
	record := command.Encode(proposal)
	priority := selectPriority(&proposal, len(record))
	var ticket log.Ticket
	pending, err = r.writes.join(func() (sequence uint64, err error) {
		ticket, err = r.log.AppendWithPriority(record, priority)
		return ticket.Sequence, err
	})
	if errors.Is(err, log.ErrOverloaded) {
		err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	return pending, ticket.Index, err
}

func (r *Replica) failOversizedBatch(sequence uint64) {
	r.writes.release(func(group *waitGroup) bool { return group.key == sequence }, nil, errOversized)
}

// Barrier returns once State includes every write acknowledged before the call.
func (r *Replica) Barrier(ctx context.Context) error {
	pending, err := r.StartBarrier()
	if err == nil {
		_, err = pending.Wait(ctx)
	}
	return err
}

// StartBarrier is Barrier without the wait.
func (r *Replica) StartBarrier() (Pending, error) {
	return r.reads.join(func() (uint64, error) { return r.log.RequestBarrier(), nil })
}

// WaitReady returns once the replica has passed a barrier at command.MinServingFeatureVersion
// or above, however long that takes.
func (r *Replica) WaitReady(ctx context.Context) error {
	if err := r.waitForServingVersion(ctx); err != nil {
		return err
	}
	for !r.isReady.Load() {
		if err := r.Barrier(ctx); err == nil {
			r.isReady.Store(true)
		} else if !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return err
		}
	}
	return nil
}

// WaitRevision returns once State has reached revision.
func (r *Replica) WaitRevision(ctx context.Context, revision int64) error {
	if r.machine.Revision() >= revision {
		return nil
	}
	pending, err := r.revisions.join(func() (uint64, error) { return uint64(revision), nil })
	if err != nil || r.machine.Revision() >= revision {
		return err
	}
	// Without peers, only a probe finds the revision before the next idle poll.
	r.log.RequestBarrier()
	_, err = pending.Wait(ctx)
	return err
}

func (r *Replica) listWaitQueues() []*waitQueue {
	return []*waitQueue{r.writes, r.reads, r.revisions, r.positions}
}

func (r *Replica) runTimeouts(ctx context.Context) error {
	for {
		if err := r.config.Scheduler.Sleep(ctx, timeoutCheckInterval); err != nil {
			return err
		}
		now := r.config.Scheduler.Now()
		for _, queue := range r.listWaitQueues() {
			queue.release(func(group *waitGroup) bool { return now-group.createdAt > requestTimeout }, nil, rpctypes.ErrGRPCTimeout)
		}
		r.acknowledgements.dropHeldBefore(now - requestTimeout)
		r.decoder.evictBefore(now - log.RetryPeriod)
	}
}
