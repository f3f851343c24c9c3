// Package lease decides, on each member's monotonic clock, when to propose that
// a lease expires. The state machine decides whether the proposal takes effect.
package lease

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/scheduler"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	pollInterval = 200 * time.Millisecond
	// minStallLimit is the longest gap between polls that counts as serving time.
	minStallLimit = time.Second
	// probeWindow is how long before a deadline each poll passes a barrier.
	// IsStoreReachable notices an outage too late for a short TTL.
	probeWindow    = 3 * time.Second
	requestTimeout = 5 * time.Second
	// rankDelay lets a member see the proposal of the member before it commit.
	rankDelay = 400 * time.Millisecond
	maxRank   = 4
	// maxExpiriesPerCommand bounds how long one command delays other writes.
	maxExpiriesPerCommand = 2000
	// responseMargin is the part of expiryMargin that a proposal may use up.
	responseMargin = 400 * time.Millisecond
)

// Config connects an Expirer to its member.
type Config struct {
	Scheduler scheduler.Scheduler
	Logger    *slog.Logger
	// Propose returns once the command is applied, and its changes observed.
	Propose func(context.Context, command.Command) error
	// Barrier returns once everything committed before the call is observed.
	Barrier          func(context.Context) error
	IsStoreReachable func() bool
	// GetRank returns the index of this member among the live ones. Members
	// need not agree: equal ranks cost only duplicate proposals.
	GetRank func() int
}

// Expirer proposes lease expiries and ticks of the lease clock.
//
// An interruption is a time in which clients may have been unable to renew: the
// store was unreachable, a barrier failed or stalled, or the process was paused
// or not yet running. It does not count toward any TTL, and a grace period
// follows it.
type Expirer struct {
	config Config

	mutex  sync.Mutex
	timers timerSet
	// advancedAt and polledAt are scheduler times.
	advancedAt, polledAt time.Duration
	// stallLimit follows the barrier latency, so leases also expire on a slow store.
	stallLimit time.Duration
	isServing  bool
}

// NewExpirer returns an Expirer for the leases of state.Machine.SnapshotLeases.
func NewExpirer(config Config, leases state.LeaseChanges) *Expirer {
	e := &Expirer{config: config, timers: newTimerSet(), stallLimit: minStallLimit}
	e.Observe(leases)
	return e
}

// Observe takes the lease changes of each call of Apply, in order.
func (e *Expirer) Observe(changes state.LeaseChanges) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.advanceTime()
	e.timers.update(changes)
}

// GetRemainingTTL returns the whole seconds that a lease has left, without any grace period.
func (e *Expirer) GetRemainingTTL(id int64) (seconds int64, found bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t, found := e.timers.timers[id]
	if !found {
		return 0, false
	}
	e.advanceTime()
	return int64(max(e.timers.getEnd(t)-e.timers.now, 0) / time.Second), true
}

// AdjustTTL returns the TTL to report for a grant or renewal that took elapsed.
// The client starts the TTL when the response arrives, but other members may
// have started it up to elapsed earlier. A result below 1 means that nothing can
// be promised, and the caller should renew again; a ttl of 0 stays 0.
func AdjustTTL(ttl int64, elapsed time.Duration) int64 {
	lostSeconds := math.Ceil(max(elapsed-responseMargin, 0).Seconds())
	return max(ttl-int64(lostSeconds), 0)
}

// advanceTime brings serving time up to date. The caller holds the mutex.
func (e *Expirer) advanceTime() {
	now := e.config.Scheduler.Now()
	if e.isServing && now-e.polledAt <= e.stallLimit {
		e.timers.now += now - e.advancedAt
	} else {
		e.timers.resumedAt = e.timers.now
	}
	e.advancedAt = now
}

// Run proposes until ctx ends, and returns its error.
func (e *Expirer) Run(ctx context.Context) error {
	for {
		status := e.probeStore(ctx)
		delay := time.Duration(min(e.config.GetRank(), maxRank)) * rankDelay
		proposal, isDue := e.poll(status, delay)
		if isDue {
			err := e.callWithTimeout(ctx, func(ctx context.Context) error { return e.config.Propose(ctx, proposal) })
			if err != nil {
				e.config.Logger.Debug("lease proposal failed", "kind", proposal.Kind(), "error", err)
			} else if proposal.LeaseExpire != nil && len(proposal.LeaseExpire.IDs) == maxExpiriesPerCommand {
				continue
			}
		}
		if err := e.config.Scheduler.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

type storeStatus uint8

const (
	storeUnreachable storeStatus = iota
	storeReachable
	// storeConfirmed means that a barrier has just passed. Only then is an expiry proposed.
	storeConfirmed
)

func (e *Expirer) probeStore(ctx context.Context) storeStatus {
	e.mutex.Lock()
	isNearDeadline := e.timers.earliestDeadline-e.timers.now <= probeWindow
	e.mutex.Unlock()
	switch {
	case !e.config.IsStoreReachable():
		return storeUnreachable
	case !isNearDeadline:
		return storeReachable
	case e.callWithTimeout(ctx, e.config.Barrier) != nil:
		return storeUnreachable
	}
	return storeConfirmed
}

func (e *Expirer) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := e.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx)
}

// poll records whether the store is answering, and returns a command if one is due.
func (e *Expirer) poll(status storeStatus, delay time.Duration) (proposal command.Command, isDue bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isServing := status != storeUnreachable
	e.isServing = e.isServing && isServing
	e.advanceTime()
	e.stallLimit = minStallLimit
	if e.isServing {
		e.stallLimit = max(minStallLimit, 3*min(e.advancedAt-e.polledAt, requestTimeout))
	}
	e.isServing, e.polledAt = isServing, e.advancedAt
	if !isServing {
		return command.Command{}, false
	}
	timers := &e.timers
	if expired := timers.findExpired(delay); len(expired) != 0 && status == storeConfirmed {
		expired = expired[:min(len(expired), maxExpiriesPerCommand)]
		return command.Command{LeaseExpire: &command.LeaseExpire{Position: timers.position, LogTime: timers.logTime, IDs: expired}}, true
	}
	if elapsed := timers.now - timers.tickedAt; elapsed-delay >= timers.tickInterval {
		elapsedMillis := uint32(min(elapsed.Milliseconds(), math.MaxUint32))
		return command.Command{LeaseTick: &command.LeaseTick{Sequence: timers.clock.TickCount, ElapsedMillis: elapsedMillis}}, true
	}
	return command.Command{}, false
}
