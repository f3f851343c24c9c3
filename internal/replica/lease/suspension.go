package lease

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// These positions mark an expiry as a message to the other members' timers. Every release applies it as a no-op.
// Logs of release 0.3 have further messages at the two positions below suspensionPosition.
const (
	suspensionPosition  = math.MaxUint64
	ageQueryPosition    = suspensionPosition - 3
	ageAnswerPosition   = suspensionPosition - 4
	streamDelayPosition = suspensionPosition - 5
)

// loggedSuspension covers the time until the next request commits, on a member without peers.
const loggedSuspension = 2 * time.Second

// NewSuspensionCommand returns a command that interrupts the timers of all members, also of those without a peer link.
func NewSuspensionCommand() command.Command {
	return command.Command{LeaseExpire: &command.LeaseExpire{Position: suspensionPosition}}
}

// NewStreamDelayCommand returns a command that calls renewalpath.Monitor.ObserveRemoteDelay on the other members, also without a peer link.
func NewStreamDelayCommand() command.Command {
	return command.Command{LeaseExpire: &command.LeaseExpire{Position: streamDelayPosition}}
}

// ObserveMessages acts on the suspensions, delays, age queries and answers in entries.
func (e *Expirer) ObserveMessages(entries []state.Entry) {
	for _, entry := range entries {
		for _, batch := range entry.Batches {
			for index := range batch.Commands {
				if expiry := batch.Commands[index].LeaseExpire; expiry != nil {
					e.observeMessage(expiry, batch.NeedsResults)
				}
			}
		}
	}
}

func (e *Expirer) observeMessage(message *command.LeaseExpire, isOwn bool) {
	if message.Position == suspensionPosition {
		e.SuspendFor(loggedSuspension)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case isOwn, e.timers.serving.refusesRenewals:
	case message.Position == streamDelayPosition && e.timers.failover.path != nil:
		e.timers.failover.path.ObserveRemoteDelay()
	case message.Position == ageQueryPosition:
		e.query.isAnswerDue = true
	case message.Position == ageAnswerPosition:
		e.query.observeAnswer(message)
	}
}

// SetAcceptsRenewals records whether this member serves clients, as it initially does. While it does
// not, it counts no time and proposes nothing, because it cannot know that any other member serves.
func (e *Expirer) SetAcceptsRenewals(acceptsRenewals bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timers.serving.advance(e.config.Scheduler.Now())
	e.timers.serving.refusesRenewals, e.timers.failover.refusedThrough = !acceptsRenewals, e.timers.position
}

// SuspendFor interrupts the timers for at least duration from now, because clients cannot renew.
func (e *Expirer) SuspendFor(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.config.Scheduler.Now()
	e.timers.serving.advance(now)
	e.timers.serving.suspendedUntil = max(e.timers.serving.suspendedUntil, now+duration)
}

func (c *servingClock) isSuspended(now time.Duration) bool {
	return c.refusesRenewals || now < c.suspendedUntil
}

// IsSuspended reports whether SetAcceptsRenewals or SuspendFor interrupts the timers.
func (e *Expirer) IsSuspended() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.timers.serving.isSuspended(e.config.Scheduler.Now())
}

// ObserveUnreachableStore interrupts the timers if the stall limit is raised. Run
// does not poll during a store call, and would count one that succeeds within that limit.
func (e *Expirer) ObserveUnreachableStore() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if serving := &e.timers.serving; serving.isServing && serving.isStoreSlow() {
		serving.interrupt()
	}
}
