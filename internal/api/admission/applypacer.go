package admission

import "time"

const (
	// targetApplyDelay is the queue that heavy writers keep at the slowest apply, so that it does not run empty.
	targetApplyDelay = 200 * time.Millisecond
	// maxBulkApplyDelay replaces maxApplyDelay at the gate Apply meanwhile, so that the gate HeavyWrites stays the narrower one.
	maxBulkApplyDelay = 3 * targetApplyDelay
	// applyForecastTime is how far ahead the delay is extrapolated. A rate that followed the length of a queue alone would oscillate.
	applyForecastTime = 800 * time.Millisecond
	// A peer whose delay exceeds maxPacedApplyDelay has a fault, and the others do not wait for it.
	maxPacedApplyDelay = 2 * time.Second
	// minPacedShare of the recent peak passes whatever the delay, so that the rate recovers quickly from a pause.
	minPacedShare = 1.0 / 3
	// meanThroughputWeight gives a mean over about 1 s.
	meanThroughputWeight = 0.1
	// pacingTimeout ends the limit once it has held back nobody, and all members have kept up, for that long.
	pacingTimeout = 2 * time.Second
)

// applyPacer limits heavy writers to the slowest apply among their members, while there are no light callers.
//
// The gate Apply cannot: it holds back only this member's writes, although every member's cause the delay. All calls
// of a closed loop would wait at the slowest member, and the writes through the others would put it ever further behind.
type applyPacer struct {
	delay                 time.Duration
	measuredAt, limitedAt time.Time
	// evenAt is when the members' writes last waited about equally long for apply.
	evenAt time.Time
	// These are of all members together, in cost per second.
	meanThroughput float64
	peakThroughput peakRate
}

// measureLoad must be called in each adjustment. isLimiting covers the gates HeavyWrites of all members.
func (p *applyPacer) measureLoad(now time.Time, view *clusterView, isLimiting bool) (pressure float64, needsLimit bool) {
	delay, shortest, longest := time.Duration(0), maxHeavyWait, time.Duration(0)
	for _, waits := range view.sharedWaits {
		delay, shortest, longest = max(delay, waits.applyDelay), min(shortest, waits.applyDelay+waits.applyWait), max(longest, waits.applyDelay+waits.applyWait)
	}
	forecast := delay.Seconds() + applyForecastTime.Seconds()*(delay-p.delay).Seconds()/now.Sub(p.measuredAt).Seconds()
	p.delay, p.measuredAt = delay, now
	if longest-shortest <= targetApplyDelay {
		p.evenAt = now
	}
	if now.Sub(p.evenAt) > overloadPeriod || isLimiting && now.Sub(p.limitedAt) < pacingTimeout {
		p.limitedAt = now
	}
	// An empty queue has a pressure above lowPressure, because fast growth would overshoot.
	return (1 + forecast/targetApplyDelay.Seconds()) / 2, now.Sub(p.limitedAt) < pacingTimeout
}

// measureMinRate must be called in each adjustment. It returns the lowest rate of all members together.
func (p *applyPacer) measureMinRate(throughput float64) float64 {
	p.meanThroughput += meanThroughputWeight * (throughput - p.meanThroughput)
	p.peakThroughput.observe(p.meanThroughput, false)
	return minPacedShare * float64(p.peakThroughput)
}
