package pacing

import "time"

// BurstCount requests may pass a Limiter at once.
const BurstCount = 16

// Limiter is a token bucket whose rate may change between calls. The zero value is full.
type Limiter struct {
	// usedCount tokens were missing at usedAt.
	usedCount float64
	usedAt    time.Duration
}

// ComputeReadyTime returns when the next request may be sent, at one token for each spacing.
func (l Limiter) ComputeReadyTime(spacing time.Duration) time.Duration {
	return l.usedAt + time.Duration((l.usedCount-(BurstCount-1))*float64(spacing))
}

// Charge accounts for one request.
func (l *Limiter) Charge(now, spacing time.Duration) {
	l.usedCount = max(l.usedCount-float64(now-l.usedAt)/float64(max(spacing, 1)), 0) + 1
	l.usedAt = now
}
