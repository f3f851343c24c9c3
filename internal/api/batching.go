package api

import (
	"math"
	"time"
)

const (
	minBatchInterval     = 50 * time.Millisecond
	initialBatchInterval = 200 * time.Millisecond
	maxBatchInterval     = 500 * time.Millisecond
	batchGrowthFactor    = 1.15
	// batchDecayFactor is applied once more for each recoveryPeriod without delay.
	batchDecayFactor = 0.97
	// demandSmoothing averages the rate of calls over about a second.
	demandSmoothing = 0.1
	// recoveredDemandShare is the part of its peak at which the demand counts as dropped.
	recoveredDemandShare = 0.6
)

// batchControl chooses the interval at which clients send while the link is saturated.
type batchControl struct {
	interval time.Duration
	// demand is in calls per second. peakDemand is its maximum while interval is not 0.
	demand, peakDemand float64
	delay              delayStreak
}

// chooseInterval is called once in each adjustInterval.
func (b *batchControl) chooseInterval(linkDelay time.Duration, offeredRate float64) time.Duration {
	b.demand += (offeredRate - b.demand) * demandSmoothing
	b.peakDemand = max(b.peakDemand, b.demand)
	b.delay.extend(adjustInterval, linkDelay > maxLinkDelay)
	switch {
	case b.delay.isOverloaded(b.interval > 0) && offeredRate > minCallsPerSecond:
		b.interval = min(max(time.Duration(float64(b.interval)*batchGrowthFactor), initialBatchInterval), maxBatchInterval)
	case b.interval < minBatchInterval || b.demand < recoveredDemandShare*b.peakDemand:
		b.interval, b.peakDemand = 0, 0
	default:
		b.interval = time.Duration(float64(b.interval) * math.Pow(batchDecayFactor, float64(1+b.delay.promptFor/recoveryPeriod)))
	}
	return b.interval
}
