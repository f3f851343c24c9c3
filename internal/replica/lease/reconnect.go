package lease

import "time"

// maxReconnectBackoff is the longest default backoff of gRPC: 120 s and a fifth of jitter.
// Up to that, a backoff lasts at most about as long as the client has been disconnected.
const maxReconnectBackoff = 144 * time.Second

// measureDowntime returns the time from the renewal of t to the start of this member that the lease
// clock has not counted, or 0 if that is unknown. Members that start later compute about the same.
func (s *timerSet) measureDowntime(t *timer) time.Duration {
	if t.committedAfter == unknownTime || s.activation.IsPending {
		return 0
	}
	countedAge := t.getTTL() - (t.end - s.serving.now)
	return max(s.startedAt-max(t.committedAfter, s.activatedAfter)-countedAge, 0)
}

// getReconnectPeriod returns how long t outlasts its TTL, so that its client's backoff ends first.
func (t *timer) getReconnectPeriod() time.Duration {
	// A renewed lease has this much left at a start. It also exceeds the
	// serving time that was not logged, so a restart without downtime adds nothing.
	remaining := max(t.getTTL()/2, min(t.getTTL(), maxGracePeriod))
	return max(min(t.downtime, maxReconnectBackoff)-remaining, 0)
}

// getExtendedEnd returns the serving time at which the reconnect period ends.
func (t *timer) getExtendedEnd() time.Duration { return t.end + t.getReconnectPeriod() }
