package admission

import (
	"math"
	"time"
)

const (
	// overloadPeriod is how long a delay lasts before it starts a limit. Garbage collections are shorter.
	overloadPeriod = 400 * time.Millisecond
	// Without a delay, the rate rises by probingFactor in each adjustInterval, and after recoveryPeriod by recoveryFactor.
	probingFactor  = 1.03
	recoveryFactor = 1.25
	recoveryPeriod = time.Second
	// throughputWindow is the time over which the bottleneck's throughput is measured.
	throughputWindow = 500 * time.Millisecond
	// drainTime is the time in which the rate is to bring the bottleneck's queue to its target.
	drainTime = time.Second
	// maxBottleneckDelay is the delay that disproves a measured capacity, whatever its cause.
	maxBottleneckDelay = time.Second
	// In each adjustInterval, the measured capacity decays by one of these: slowly, or fast while it is disproved.
	slowDecayFactor = 0.995
	fastDecayFactor = 0.8
	// minRate lets a gate measure its capacity again after a time in which nothing passed.
	minRate = float64(operationBytes * time.Second / adjustInterval)
	// historyLength covers delays of several seconds.
	historyLength = 64
)

// queueDelay is the age of the oldest work at a bottleneck, and the age that counts as a standing queue.
type queueDelay struct{ age, threshold time.Duration }

func (d queueDelay) getRatio() float64 { return d.age.Seconds() / d.threshold.Seconds() }

func (d queueDelay) isExcessive() bool { return d.age > d.threshold }

// peakRate is a decaying maximum.
type peakRate float64

func (p *peakRate) observe(rate float64, isDisproved bool) {
	factor := slowDecayFactor
	if isDisproved {
		factor = fastDecayFactor
	}
	*p = peakRate(max(float64(*p)*factor, rate))
}

// rateLimit chooses the rate of a gate, which follows the throughput of the bottleneck behind it.
// There is no limit until a delay lasts, and none again once the demand is well below it.
type rateLimit struct {
	rate           float64
	recoveryPeriod time.Duration
	// history holds the gate's totals at each adjustment, oldest first.
	history []costTotals
	// aboveThresholdDuration and belowThresholdDuration are how long the delay has stayed above its threshold, or below it.
	aboveThresholdDuration, belowThresholdDuration time.Duration
}

type costTotals struct {
	time               time.Time
	admitted, unserved int64
	// passed estimates the admitted cost that has left the bottleneck.
	passed float64
}

func newRateLimit(now time.Time, recoveryPeriod time.Duration) *rateLimit {
	l := &rateLimit{rate: math.Inf(1), recoveryPeriod: recoveryPeriod, history: make([]costTotals, historyLength)}
	for index := range l.history {
		l.history[index].time = now.Add(time.Duration(index+1-historyLength) * adjustInterval)
	}
	return l
}

// record adds the totals of g, and the shortest delay since the last call.
func (l *rateLimit) record(now time.Time, g *gate, delay queueDelay) {
	last := l.history[historyLength-1]
	l.history = append(l.history[1:], costTotals{time: now, admitted: g.bucket.spent.Load(), unserved: g.unservedCost.Load()})
	// What was admitted before the oldest waiting work has passed.
	l.history[historyLength-1].passed = max(l.getAdmittedCost(now.Add(-delay.age)), last.passed)
	// One long pause is not overload, so an interval counts for half the period at most.
	if elapsed := min(now.Sub(last.time), overloadPeriod/2); delay.isExcessive() {
		l.aboveThresholdDuration, l.belowThresholdDuration = l.aboveThresholdDuration+elapsed, 0
	} else {
		l.aboveThresholdDuration, l.belowThresholdDuration = 0, l.belowThresholdDuration+elapsed
	}
}

// getThroughput returns the cost per second that has recently left the bottleneck, and the demand beyond what was admitted.
func (l *rateLimit) getThroughput() (passedRate, excessRate float64) {
	latest, earlier := l.history[historyLength-1], l.history[historyLength-1-throughputWindow/adjustInterval]
	seconds := latest.time.Sub(earlier.time).Seconds()
	return (latest.passed - earlier.passed) / seconds, float64(latest.unserved-earlier.unserved) / seconds
}

// getQueuedCost returns the admitted cost that has yet to leave the bottleneck.
func (l *rateLimit) getQueuedCost() float64 {
	latest := l.history[historyLength-1]
	return float64(latest.admitted) - latest.passed
}

// adjustRate follows record. A limit starts once the delay has lasted onsetTime, and is at least guaranteedRate.
func (l *rateLimit) adjustRate(target, onsetTime time.Duration, guaranteedRate float64) float64 {
	throughput, _ := l.getThroughput()
	switch {
	case math.IsInf(l.rate, 1) && l.aboveThresholdDuration <= onsetTime:
		return l.rate
	case l.belowThresholdDuration >= 2*l.recoveryPeriod && l.rate >= 4*throughput:
		l.rate = math.Inf(1)
	case l.belowThresholdDuration >= l.recoveryPeriod:
		l.rate *= recoveryFactor
	case l.belowThresholdDuration > adjustInterval:
		l.rate = max(l.rate, throughput) * probingFactor
	default:
		// Acting on the age alone would overshoot, because it goes on rising after the queue has begun to shrink.
		excessCost := l.getQueuedCost() - target.Seconds()*throughput
		l.rate = max(throughput-excessCost/drainTime.Seconds(), throughput/2)
	}
	l.rate = max(l.rate, guaranteedRate, minRate)
	return l.rate
}

// getAdmittedCost interpolates the history.
func (l *rateLimit) getAdmittedCost(at time.Time) float64 {
	for index := historyLength - 1; index > 0; index-- {
		if before, after := l.history[index-1], l.history[index]; before.time.Before(at) {
			share := at.Sub(before.time).Seconds() / after.time.Sub(before.time).Seconds()
			return float64(before.admitted) + share*float64(after.admitted-before.admitted)
		}
	}
	return float64(l.history[0].admitted)
}
