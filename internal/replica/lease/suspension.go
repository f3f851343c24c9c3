package lease

import "time"

// SetAcceptsRenewals records whether this member serves clients, as it initially does. While it does
// not, it counts no time and proposes nothing, because it cannot know that any other member serves.
func (e *Expirer) SetAcceptsRenewals(acceptsRenewals bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timers.serving.advance(e.config.Scheduler.Now())
	e.timers.serving.refusesRenewals = !acceptsRenewals
}

// SuspendFor interrupts the timers for duration from now, because clients cannot renew.
func (e *Expirer) SuspendFor(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.config.Scheduler.Now()
	e.timers.serving.advance(now)
	e.timers.serving.suspendedUntil = now + duration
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
