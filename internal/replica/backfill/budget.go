package backfill

import "time"

const (
	// clusterRequestRate is the GETs a second of all downloading members together. S3 allows
	// 5,500 for a prefix, and the log takes up to 1,500 at the default --put-budget.
	clusterRequestRate = 3800
	burstDuration      = 100 * time.Millisecond
	// In each adjustmentInterval, the rate loses the fraction of the requests that were throttled, at most half, and gains recoveryStep of the member's share.
	adjustmentInterval = 250 * time.Millisecond
	recoveryStep       = 1.0 / 64
)

// requestBudget is a token bucket for this member's share of clusterRequestRate.
type requestBudget struct {
	countOtherDownloads func() int
	// rate is usableFraction of the share, in requests a second.
	rate, usableFraction   float64
	tokens                 float64
	refilledAt, adjustedAt time.Duration
	// startedCount and throttledCount count the requests since adjustedAt.
	startedCount, throttledCount int
}

func newRequestBudget(now time.Duration, countOtherDownloads func() int) requestBudget {
	b := requestBudget{countOtherDownloads: countOtherDownloads, usableFraction: 1, refilledAt: now - burstDuration}
	b.adjustRate(now)
	return b
}

func (b *requestBudget) adjustRate(now time.Duration) {
	throttledFraction := min(float64(b.throttledCount)/float64(max(b.startedCount, 1)), 0.5)
	b.usableFraction = min(b.usableFraction*(1-throttledFraction)+recoveryStep, 1)
	b.rate, b.adjustedAt = b.usableFraction*clusterRequestRate/float64(1+b.countOtherDownloads()), now
	b.startedCount, b.throttledCount = 0, 0
}

// takeToken returns 0 if a request may start, and otherwise the time until one may.
func (b *requestBudget) takeToken(now time.Duration) time.Duration {
	if now-b.adjustedAt >= adjustmentInterval {
		b.adjustRate(now)
	}
	b.tokens, b.refilledAt = min(b.tokens+b.rate*(now-b.refilledAt).Seconds(), max(b.rate*burstDuration.Seconds(), 1)), now
	if b.tokens < 1 {
		return max(time.Duration((1-b.tokens)/b.rate*float64(time.Second)), time.Millisecond)
	}
	b.tokens--
	b.startedCount++
	return 0
}
