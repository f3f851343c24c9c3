package lease

// SetAcceptsRenewals records whether this member serves clients, as it initially does. While it does
// not, it counts no time and proposes nothing, because it cannot know that any other member serves.
func (e *Expirer) SetAcceptsRenewals(acceptsRenewals bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timers.serving.advance(e.config.Scheduler.Now())
	e.timers.serving.refusesRenewals = !acceptsRenewals
}

func (e *Expirer) isSuspended() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.timers.serving.refusesRenewals
}
