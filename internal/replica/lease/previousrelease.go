package lease

// leavesTickToPreviousRelease reports whether a new member must not log its first tick yet. The caller holds the mutex.
//
// That tick omits the time before the start. A member of this release prevents the loss with an early tick when it answers
// the ageQuery. One of release 0.3 does neither, so repeated starts would leave the lease clock further behind than
// boundAgeByClock allows. That bound also needs a tick in each regular interval, and the other member may have crashed.
func (e *Expirer) leavesTickToPreviousRelease() bool {
	interval := e.timers.getRegularTickInterval()
	return e.timers.tickedAt == 0 && interval != never && e.getTimeSinceTick() < interval+maxRank*rankDelay && e.config.HasPreviousRelease()
}
