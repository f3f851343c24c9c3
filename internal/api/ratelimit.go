package api

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// adjustInterval is the time between changes of the rate, and the length of an admitted burst.
	adjustInterval = 100 * time.Millisecond
	// overloadPeriod is longer than the delays of bursts and garbage collections.
	overloadPeriod = 400 * time.Millisecond
	// recoveryPeriod is the time without delay after which the rate rises quickly.
	recoveryPeriod = 1500 * time.Millisecond
	recoveryFactor = 1.1
	// throughputWindow is the time over which the bottleneck's throughput is measured.
	throughputWindow = 500 * time.Millisecond
	// drainTime is the time in which the rate is to bring the queue to its target.
	drainTime = time.Second
	// minThroughputShare bounds the effect of a long queue on the rate.
	minThroughputShare = 0.5
	// maxTargetFactor bounds the delay that is traded for fewer refusals.
	maxTargetFactor = 5
	// historyLength covers delays of several seconds.
	historyLength = 64
)

// queueDelay is the age of the oldest call at a bottleneck, and the age that counts as overload.
type queueDelay struct{ age, threshold time.Duration }

func (d queueDelay) getLoad() float64 { return d.age.Seconds() / d.threshold.Seconds() }

// rateLimit is a token bucket whose rate follows a bottleneck's throughput. It has
// no limit until a delay lasts, and none again once the demand is well below it.
type rateLimit struct {
	offeredCount atomic.Int64
	// lastAdmitted is the value of offeredCount at which the bucket is empty.
	lastAdmitted atomic.Int64

	// The remaining fields belong to the caller of observeDelay.
	minRate, rate float64
	// refilled holds the counts at the last refill, and history those at each adjustment.
	refilled callCounts
	history  []callCounts
	// shortestDelay is the lowest sample since the last adjustment.
	shortestDelay *queueDelay
	// offeredRate is smoothed, because a saturated member reads calls in bursts.
	offeredRate float64
	streak      delayStreak
}

type callCounts struct {
	time              time.Time
	offered, admitted int64
	// passed estimates the admitted calls that have left the bottleneck.
	passed float64
}

// delayStreak is how long a delay has stayed above its threshold, or below it.
type delayStreak struct{ delayedFor, promptFor time.Duration }

func (s *delayStreak) extend(elapsed time.Duration, isDelayed bool) {
	// One long pause is not overload, so an interval counts for half the period at most.
	if elapsed = min(elapsed, overloadPeriod/2); isDelayed {
		*s = delayStreak{delayedFor: s.delayedFor + elapsed}
	} else {
		*s = delayStreak{promptFor: s.promptFor + elapsed}
	}
}

// isOverloaded waits for overloadPeriod only at the start of an overload.
func (s *delayStreak) isOverloaded(hasStarted bool) bool {
	return s.delayedFor > overloadPeriod || hasStarted && s.delayedFor > 0
}

func newRateLimit(minRate float64) *rateLimit {
	l := &rateLimit{minRate: minRate, rate: math.Inf(1), history: make([]callCounts, historyLength)}
	l.lastAdmitted.Store(math.MaxInt64)
	return l
}

func (l *rateLimit) admit() bool { return l.offeredCount.Add(1) <= l.lastAdmitted.Load() }

// observeDelay refills the bucket, and adjusts its rate once in each adjustInterval.
func (l *rateLimit) observeDelay(now time.Time, delay queueDelay) (hasAdjusted bool) {
	count, lastAdmitted, previous := l.offeredCount.Load(), l.lastAdmitted.Load(), l.refilled
	l.refilled = callCounts{time: now, offered: count, admitted: previous.admitted + min(count, lastAdmitted) - previous.offered}
	if l.shortestDelay == nil || delay.getLoad() < l.shortestDelay.getLoad() {
		l.shortestDelay = &delay
	}
	last := l.history[historyLength-1]
	if hasAdjusted = now.Sub(last.time) >= adjustInterval; hasAdjusted {
		l.history = append(l.history[1:], l.refilled)
		// Calls that were admitted before the oldest waiting one have passed.
		l.history[historyLength-1].passed = max(l.countAdmitted(now.Add(-l.shortestDelay.age)), last.passed)
		l.offeredRate += (float64(count-last.offered)/now.Sub(last.time).Seconds() - l.offeredRate) / 2
		l.streak.extend(now.Sub(last.time), l.shortestDelay.getLoad() > 1)
		l.rate, l.shortestDelay = max(l.chooseRate(l.shortestDelay.threshold), l.minRate), nil
	}
	if math.IsInf(l.rate, 1) {
		l.lastAdmitted.Store(math.MaxInt64)
	} else {
		unusedTokens := min(float64(max(lastAdmitted-count, 0)), l.rate*adjustInterval.Seconds())
		l.lastAdmitted.Store(count + int64(unusedTokens+l.rate*now.Sub(previous.time).Seconds()))
	}
	return hasAdjusted
}

func (l *rateLimit) chooseRate(threshold time.Duration) float64 {
	switch {
	case math.IsInf(l.rate, 1) && (!l.streak.isOverloaded(false) || l.offeredRate <= l.minRate):
		return l.rate // An outage of the link also ends here, because no calls arrive.
	case l.streak.promptFor >= overloadPeriod && l.offeredRate < l.minRate/2:
		return math.Inf(1) // The load has ended, and the next may start with a burst.
	case l.streak.promptFor >= 2*recoveryPeriod && l.rate >= 2*l.offeredRate:
		return math.Inf(1)
	case l.streak.promptFor >= recoveryPeriod:
		return l.rate * recoveryFactor
	}
	// Acting on the age alone would overshoot, because it goes on rising after
	// the queue has begun to shrink.
	latest, earlier := l.history[historyLength-1], l.history[historyLength-1-throughputWindow/adjustInterval]
	throughput := max((latest.passed-earlier.passed)/latest.time.Sub(earlier.time).Seconds(), l.minRate)
	// A refusal costs packets and CPU too, so refusing more may not shorten the
	// queue. A longer queue does lower those costs, because it forms batches.
	target := threshold.Seconds() * min(max(l.offeredRate/throughput, 1), maxTargetFactor)
	excessCount := float64(latest.admitted) - latest.passed - target*throughput
	return max(throughput-excessCount/drainTime.Seconds(), throughput*minThroughputShare)
}

// countAdmitted interpolates the history.
func (l *rateLimit) countAdmitted(at time.Time) float64 {
	for index := historyLength - 1; index > 0; index-- {
		if before, after := l.history[index-1], l.history[index]; before.time.Before(at) {
			share := at.Sub(before.time).Seconds() / after.time.Sub(before.time).Seconds()
			return float64(before.admitted) + share*float64(after.admitted-before.admitted)
		}
	}
	return float64(l.history[0].admitted)
}
