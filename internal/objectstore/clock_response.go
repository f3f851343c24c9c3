package objectstore

import "time"

// maxPromptResponse is the duration of a request up to which its date counts as that of its end.
const maxPromptResponse = 500 * time.Millisecond

// ObserveResponse is Observe for a request that was sent at monotonic time sentAt. The date of a slow one, such as one
// that spans a pause of the process, may be that old. It is therefore ignored unless it contradicts the estimate.
func (c *DateEstimator) ObserveResponse(date, localTime time.Time, sentAt, now time.Duration) {
	c.ObserveLatency(sentAt, now)
	if now-sentAt <= maxPromptResponse || date.After(c.Estimate(now)) || date.Before(c.Estimate(sentAt).Add(-2*time.Second)) {
		c.Observe(date, localTime, now)
	}
}
