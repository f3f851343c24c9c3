package objectstore

import "time"

// ObserveLatency records an answer that arrived at monotonic time now, to a request that was sent at sentAt.
func (c *DateEstimator) ObserveLatency(sentAt, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sentAt >= c.latencySampledAt {
		c.latency, c.latencySampledAt = now-sentAt, sentAt
	}
}

// GetLatency implements Clock.GetLatency.
func (c *DateEstimator) GetLatency() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latency
}

// GetLatency implements Clock.
func (s *S3) GetLatency() time.Duration { return s.transport.clock.GetLatency() }
