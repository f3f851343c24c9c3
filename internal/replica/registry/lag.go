package registry

// The keys in Record.Statistics by which status compares members. Each is a mean over the last seconds.
const (
	// LocalDelayStatistic is how long input waits to be read, plus how long committed entries wait to be applied.
	LocalDelayStatistic = "local_delay_seconds"
	// CallLatencyStatistic is that of writes and default reads, or 0 if there are too few.
	CallLatencyStatistic = "call_latency_seconds"
)

// SetLagging sets Progress.IsLagging, which SetProgress leaves unchanged.
func (r *Registry) SetLagging(isLagging bool) {
	r.mutex.Lock()
	hasChanged := r.progress.IsLagging != isLagging
	r.progress.IsLagging = isLagging
	r.mutex.Unlock()
	if hasChanged {
		r.heartbeatRequested.Notify()
	}
}

// IsStandby is Progress.IsStandby of this member, and is also true just before its record becomes ready.
func (r *Registry) IsStandby() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress.RestoringCheckpointID != 0 && !r.progress.IsServingEarly
}

// MarkServingEarly sets Progress.IsServingEarly. SetProgress clears it once the member is whole or no longer ready.
func (r *Registry) MarkServingEarly() {
	r.mutex.Lock()
	r.progress.IsServingEarly = true
	r.mutex.Unlock()
	r.heartbeatRequested.Notify()
}
