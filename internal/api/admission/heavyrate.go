package admission

import (
	"math"
	"time"
)

const (
	// pressureGain is the relative change of a rate in one adjustInterval, for each unit by which the pressure is below 1.
	pressureGain = 0.08
	// maxRateDecrease bounds that change, so that one pause of the member does not close the gate.
	maxRateDecrease = 0.35
	// Below lowPressure, in a mean over about 0.4 s, the rate rises by fastGrowthFactor.
	lowPressure       = 0.4
	fastGrowthFactor  = 1.2
	meanPressureShare = 0.25
	// A gate that delays nobody allows unusedRateFactor times its throughput.
	unusedRateFactor = 2
	// reportDelay lets the peers report their light callers before a gate opens fully.
	reportDelay = 2 * adjustInterval
	// heavyIdleTime without a call ends a period of heavy load.
	heavyIdleTime = time.Second
	// A demand that yields to delay has no more waiting than it had in flight before, which is
	// below maxYieldingBacklog of its rate. Any other gets its usual rate for guaranteeTime.
	maxYieldingBacklog = 200 * time.Millisecond
	guaranteeTime      = 10 * time.Second
)

// heavyLoad is what the regulator measures for one of the gates HeavyReads and HeavyWrites.
type heavyLoad struct {
	// pressure is the harm to light callers, as a multiple of what is allowed.
	pressure float64
	// needsLimit is set if anybody gains from a limit.
	needsLimit bool
	// isSustainable is set if the member can keep up the present throughput.
	isSustainable bool
}

// heavyRate chooses the rate of such a gate. It starts low and rises until the
// pressure is 1, because a limit that waited for a delay would start after the harm.
type heavyRate struct {
	gate               *gate
	startRate, minRate float64
	// rate and throughput are in cost per second.
	rate, throughput float64
	// isLimiting is set if a call has waited since the last adjustment.
	isLimiting   bool
	meanPressure float64
	// usualRate is the throughput of the last seconds in which nobody waited.
	usualRate       float64
	guaranteedUntil time.Time

	measuredAt, activeSince, activeAt time.Time
	spentCost, delayedCount           int64
}

func newHeavyRate(g *gate, now time.Time, startRate, minRate float64) *heavyRate {
	g.setRate(now, startRate)
	g.bucket.earned.Store(g.bucket.capacity.Load())
	return &heavyRate{gate: g, startRate: startRate, minRate: minRate, rate: startRate, measuredAt: now}
}

// measure precedes adjust.
func (h *heavyRate) measure(now time.Time) {
	spentCost, delayedCount := h.gate.bucket.spent.Load(), h.gate.delayedCount.Load()
	h.throughput = float64(spentCost-h.spentCost) / now.Sub(h.measuredAt).Seconds()
	h.isLimiting = h.gate.waitingCount.Load() > 0 || delayedCount > h.delayedCount
	h.measuredAt, h.spentCost, h.delayedCount = now, spentCost, delayedCount
	if h.throughput > 0 || h.isLimiting {
		if !h.isActive() {
			h.activeSince = now
		}
		h.activeAt = now
	}
}

func (h *heavyRate) isActive() bool { return h.measuredAt.Sub(h.activeAt) < heavyIdleTime }

// adjust sets h.rate, which the caller may still change before it calls setGateRate.
func (h *heavyRate) adjust(load heavyLoad) {
	h.meanPressure += meanPressureShare * (min(load.pressure, 1/meanPressureShare) - h.meanPressure)
	h.followUsualRate(load.isSustainable)
	switch {
	case !h.isActive():
		h.rate = h.startRate
		return
	case !load.needsLimit && h.measuredAt.Sub(h.activeSince) >= reportDelay:
		h.rate = math.Inf(1)
		return
	case load.pressure > 1 && h.meanPressure > 1 && !h.isLimiting:
		h.rate = min(h.rate, h.throughput)
	case !h.isLimiting:
		h.rate = min(h.rate, max(unusedRateFactor*max(h.throughput, h.usualRate), h.startRate))
	}
	if math.IsInf(h.rate, 1) {
		h.rate = h.throughput
	}
	if load.pressure < 1 && h.meanPressure < lowPressure {
		h.rate *= fastGrowthFactor
	} else {
		h.rate *= math.Exp(max(pressureGain*(1-max(load.pressure, -1)), -maxRateDecrease))
	}
}

// followUsualRate protects a steady demand, such as a fleet behind a proxy, from a pressure that has another cause.
func (h *heavyRate) followUsualRate(isSustainable bool) {
	switch {
	case !isSustainable:
		h.usualRate *= usualRateDecayFactor
	case h.isLimiting:
		h.usualRate *= slowDecayFactor
	default:
		h.usualRate += usualRateWeight * (h.throughput - h.usualRate)
	}
	if float64(h.gate.waitingCost.Load()) > maxYieldingBacklog.Seconds()*h.usualRate {
		h.guaranteedUntil = h.measuredAt.Add(guaranteeTime)
	}
}

// setGateRate takes the number of members that divide minRate.
func (h *heavyRate) setGateRate(memberCount int) {
	h.rate = max(h.rate, h.minRate/float64(memberCount), h.getGuaranteedRate())
	h.gate.setRate(h.measuredAt, h.rate)
}

func (h *heavyRate) getGuaranteedRate() float64 {
	if h.measuredAt.Before(h.guaranteedUntil) {
		return usualRateMargin * h.usualRate
	}
	return 0
}
