package admission

import "time"

// journal/saturated-client-links.md has the measurements behind these values.
const (
	// eventBurstPeriod is short, because each commit wakes many streams at once, and their burst would overflow the link's buffer.
	eventBurstPeriod = 10 * time.Millisecond
	// eventRecoveryPeriod is long, because the backlog of the watchers takes up any excess of the rate at once.
	eventRecoveryPeriod = 3 * recoveryPeriod
	// minEventShare of the cost that passes Serving is guaranteed to events, so that a flood of reads cannot stop them.
	minEventShare = 1.0 / 8
)

// adjustEventRate keeps watch events from filling the link's queue, in which renewals and the log
// would wait behind them. The events wait in the history instead. It follows adjustServingRate.
func (r *regulator) adjustEventRate(now time.Time) {
	g, target := &r.gates[Events], maxBatchingDelay
	if g.bucket.isLimited() {
		target = maxLinkDelay
	}
	target, share := r.logPriority.limitLinkTarget(target)
	delay := queueDelay{r.linkQueue.age, target}
	r.events.record(now, g, delay)
	throughput, _ := r.events.getThroughput()
	servingThroughput, _ := r.serving.getThroughput()
	r.eventCapacity.observe(throughput, delay.age > 2*maxBatchingDelay)
	guaranteedRate := max(share*float64(r.eventCapacity), minEventShare*servingThroughput)
	g.setRate(now, r.events.adjustRate(delay.threshold, overloadPeriod, guaranteedRate))
}
