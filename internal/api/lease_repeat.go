package api

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// errNoBacklog gives a repeat the next renewal of its lease, which on a fast log delays no other response.
var errNoBacklog = errors.New("the renewals have no backlog")

// repeatBarrier lets a renewal answer the repeats that arrived after its proposal, on a slow log. clientv3 repeats every 500 ms, so
// commands for them would multiply the load of every member just when commits are slow (journal/renewal-bursts.md).
// The barrier shows whether a write that was acknowledged before those repeats has ended the lease or the permission.
type repeatBarrier struct {
	stream   *renewalStream
	identity auth.Identity
	// hedgedCount is that of the stream before the repeats.
	hedgedCount int64
	startedAt   time.Time
	// isCommand means that an empty command serves as the barrier.
	isCommand bool
	// overdueAt is zero until a response waits for the barrier. Only the call uses it.
	overdueAt time.Time
	// err is set before isDone.
	isDone atomic.Bool
	err    error
}

func (s *renewalStream) startRepeatBarrier(identity auth.Identity, hedgedCount int64) *repeatBarrier {
	barrier := &repeatBarrier{stream: s, identity: identity, hedgedCount: hedgedCount, startedAt: time.Now()}
	if pending, err := barrier.start(); err != nil {
		barrier.resume(nil, err)
	} else {
		asyncCall{server: s.queue.server}.resumeAfter(pending, barrier)
	}
	return barrier
}

// start uses a command outside a backlog. That precedes the renewals of later requests, so unlike
// a read barrier or the lease's next renewal, it never delays their responses, which are in order.
func (b *repeatBarrier) start() (replica.Pending, error) {
	q := b.stream.queue
	if q.hasBacklog() || q.assumesBacklog.Load() {
		return q.server.backend.StartBarrier()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isLogSlow() {
		return nil, errNoBacklog
	}
	pending, err := q.proposeEmptyCommand()
	if b.isCommand = err == nil; b.isCommand {
		q.proposedCount++
	}
	return pending, err
}

// resume implements continuation.
func (b *repeatBarrier) resume(_ []state.Result, err error) {
	if q := b.stream.queue; b.isCommand {
		q.mutex.Lock()
		q.proposedCount--
		q.mutex.Unlock()
	}
	b.err = err
	b.isDone.Store(true)
	wakeup.Notify(b.stream.hasResults)
}

// isOverdue reports whether the barrier has taken longer than a commit. The first call arranges a wakeup for that time.
func (b *repeatBarrier) isOverdue(now time.Time) bool {
	if b.overdueAt.IsZero() {
		q := b.stream.queue
		q.mutex.Lock()
		b.overdueAt = b.startedAt.Add(q.latency + repeatInterval)
		q.mutex.Unlock()
		time.AfterFunc(b.overdueAt.Sub(now), func() { wakeup.Notify(b.stream.hasResults) })
	}
	return !now.Before(b.overdueAt)
}

// checkRepeat clears request.barrier once the renewal answers the request, and reports whether only a later command can.
func (c *keepAliveCall) checkRepeat(request *keepAliveRequest) (needsCommand bool) {
	r, barrier := request.renewal, request.barrier
	switch now := time.Now(); {
	case barrier == nil || !r.isDone.Load():
		return false
	case r.err != nil:
		request.barrier = nil // The denial ends the stream.
		return false
	case r.grantedTTL == 0:
		return true
	case !barrier.isDone.Load():
		// A barrier has no hedge, so on a lagging member, or with slow GETs, it would delay the responses behind it.
		return c.stream.hedgedCount.Load() != barrier.hedgedCount || !barrier.isCommand && barrier.isOverdue(now)
	case barrier == r.checkedBarrier:
	case barrier.err != nil, !c.state.CanRenewLease(barrier.identity, r.id), !c.backend.Leases().ExtendRenewal(r.id, r.grantedTTL, time.Since(r.proposedAt)):
		return true
	case barrier.isCommand:
		r.extendedAt = barrier.startedAt // Another member may have renewed the lease since, and count from then.
	default:
		r.extendedAt = now
	}
	r.response.Header.Revision, r.checkedBarrier, request.barrier = max(r.response.Header.Revision, c.state.Revision()), barrier, nil
	return false
}

// endRepeats closes the renewal that the timers count for the repeats of r, if it has any.
func (c *keepAliveCall) endRepeats(r *renewal, isAnswered bool) {
	if !r.hasRepeats {
		return
	}
	r.hasRepeats = false
	c.backend.Leases().EndRenewal(r.id)
	if isAnswered && r.checkedBarrier != nil && r.checkedBarrier.hedgedCount == c.stream.hedgedCount.Load() {
		c.backend.Leases().ConfirmRenewal(r.id, c.stream.origin)
	}
}
