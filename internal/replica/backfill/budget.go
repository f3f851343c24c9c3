package backfill

import "time"

const (
	// clusterRequestRate is the GETs a second of all downloading members together. S3 allows
	// 5,500 for a prefix, and the log takes up to 1,500 at the default --put-budget.
	clusterRequestRate = 3800
	burstDuration      = 100 * time.Millisecond
	// In each adjustmentInterval, throttling halves the rate, and its absence restores recoveryStep of the member's share.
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
	wasThrottled           bool
}

func newRequestBudget(now time.Duration, countOtherDownloads func() int) requestBudget {
	b := requestBudget{countOtherDownloads: countOtherDownloads, usableFraction: 1, refilledAt: now - burstDuration}
	b.adjustRate(now)
	return b
}

func (b *requestBudget) adjustRate(now time.Duration) {
	if b.wasThrottled {
		b.usableFraction = max(b.usableFraction/2, recoveryStep)
	} else {
		b.usableFraction = min(b.usableFraction+recoveryStep, 1)
	}
	b.rate, b.adjustedAt, b.wasThrottled = b.usableFraction*clusterRequestRate/float64(1+b.countOtherDownloads()), now, false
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
	return 0
}
