package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// pressureGain is the relative change of a rate in one adjustInterval, for each unit by which the pressure is below 1.
	pressureGain = 0.08
	// maxRateChange bounds that change, so that one pause of the member does not close the gate.
	maxRateChange = 0.35
	// Below lowPressure, in a mean over about 0.4 s, the rate rises by fastGrowthFactor.
	lowPressure       = 0.4
	fastGrowthFactor  = 1.2
	meanPressureShare = 0.25
	// The rate stays below unusedRateFactor times the recent throughput, and is saved for heavyBurstPeriod only. That spreads
	// out the calls of a closed loop, which otherwise arrive together, and whose responses then fill the link together.
	unusedRateFactor = 2
	heavyBurstPeriod = 10 * time.Millisecond
	// recentThroughputDecay applies in each adjustInterval.
	recentThroughputDecay = 0.9
	// reportDelay lets the peers report their light callers before a gate opens fully.
	reportDelay = 2 * adjustInterval
	// In each baselinePeriod the gate has its lowest rate for baselineTime, so that a baseline of the commits that
	// is too high does not last. Members do that together if their clocks agree.
	baselinePeriod = 10 * time.Second
	baselineTime   = 500 * time.Millisecond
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
	// isPacing is set if pressure is that of applyPacer, and so no harm to light callers.
	isPacing bool
}

// heavyRate chooses the rate of such a gate. It starts low and rises until the
// pressure is 1, because a limit that waited for a delay would start after the harm.
type heavyRate struct {
	gate               *gate
	startRate, minRate float64
	// These are in cost per second. recentThroughput is a decaying maximum.
	rate, throughput, recentThroughput float64
	// isLimiting is set if a call has waited since the last adjustment.
	isLimiting   bool
	meanPressure float64
	// isPacing is that of the last heavyLoad.
	isPacing bool
	// usualRate is the throughput of the last seconds in which nobody waited.
	usualRate       float64
	guaranteedUntil time.Time
	// suspendedRate is the rate to go on with after baselineTime, or 0.
	suspendedRate float64

	measuredAt, activeSince, activeAt time.Time
	spentCost, delayedCount           int64
}

func newHeavyRate(g *gate, now time.Time, startRate, minRate float64) *heavyRate {
	g.bucket.burstPeriod = heavyBurstPeriod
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
	if h.suspendedRate > 0 {
		return
	}
	h.meanPressure += meanPressureShare * (min(max(load.pressure, -1/meanPressureShare), 1/meanPressureShare) - h.meanPressure)
	h.recentThroughput = max(h.throughput, recentThroughputDecay*h.recentThroughput)
	h.followUsualRate(load.isSustainable)
	wasPacing := h.isPacing
	h.isPacing = load.isPacing
	switch {
	case !h.isActive():
		h.rate = h.startRate
		return
	case !load.needsLimit && h.measuredAt.Sub(h.activeSince) >= reportDelay:
		h.rate = math.Inf(1)
		return
	case math.IsInf(h.rate, 1) && load.isPacing:
		h.rate = max(h.startRate, h.recentThroughput)
	case math.IsInf(h.rate, 1) || wasPacing && !load.isPacing: // The throughput without a limit says nothing about what light callers can bear.
		h.rate = max(h.startRate, usualRateMargin*h.usualRate)
	case load.pressure > 1 && h.meanPressure > 1:
		h.rate = min(h.rate, h.recentThroughput)
	default:
		h.rate = min(h.rate, max(unusedRateFactor*max(h.recentThroughput, h.usualRate), h.startRate))
	}
	if load.pressure < 1 && h.meanPressure < lowPressure {
		h.rate *= fastGrowthFactor
	} else {
		h.rate *= math.Exp(min(max(pressureGain*(1-load.pressure), -maxRateChange), maxRateChange))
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

func (h *heavyRate) isBaselineDue() bool {
	return time.Duration(h.measuredAt.UnixNano())%baselinePeriod < baselineTime && (h.isLimiting || h.suspendedRate > 0)
}

// setSuspended follows adjust. It selects the lowest rate, and afterwards the one from before.
func (h *heavyRate) setSuspended(isSuspended bool) {
	if isSuspended {
		h.suspendedRate, h.rate = cmp.Or(h.suspendedRate, min(h.rate, max(h.throughput, h.startRate))), 0
	} else if h.suspendedRate > 0 {
		h.suspendedRate, h.rate = 0, h.suspendedRate
	}
}

// isAtLowestRate reports whether the gate could not lower the pressure any further.
func (h *heavyRate) isAtLowestRate(peerThroughput float64) bool {
	return h.throughput+peerThroughput <= 1.5*h.minRate || h.rate <= h.getGuaranteedRate() || h.suspendedRate > 0 && peerThroughput <= 3*h.minRate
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
