package storeclock

import "time"

// maxPromptResponse is the duration of a request up to which its date counts as that of its end.
const maxPromptResponse = 500 * time.Millisecond

// ObserveResponse is Observe for a request that was sent at monotonic time sentAt. The date of a slow one, such as one
// that spans a pause of the process, may be that old. It is therefore ignored unless it contradicts the estimate.
func (e *Estimator) ObserveResponse(date, localTime time.Time, sentAt, now time.Duration) {
	e.ObserveLatency(sentAt, now)
	if now-sentAt <= maxPromptResponse || date.After(e.Estimate(now)) || date.Before(e.Estimate(sentAt).Add(-2*time.Second)) {
		e.Observe(date, localTime, now)
	}
}

// ObserveLatency records an answer that arrived at monotonic time now, to a request that was sent at sentAt.
func (e *Estimator) ObserveLatency(sentAt, now time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if sentAt >= e.latencySampledAt {
		e.latency, e.latencySampledAt = now-sentAt, sentAt
	}
}

// GetLatency implements objectstore.Clock.
func (e *Estimator) GetLatency() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.latency
}
