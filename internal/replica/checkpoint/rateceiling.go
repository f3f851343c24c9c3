package checkpoint

import (
	"math"
	"time"
)

const (
	// spareBandwidthShare is the part of the measured spare bandwidth that uploads use. The rest is for the log's bursts.
	spareBandwidthShare = 0.6
	// The ceiling doubles in probeDoublingTime until confirmingCount consecutive measurements agree.
	// confirmedDoublingTime then spaces the measurements, each of which fills the link for a moment.
	probeDoublingTime, confirmedDoublingTime = 2 * time.Second, 5 * time.Minute
	confirmingCount                          = 3
	// Two measurements agree if their ratio is below bandwidthTolerance.
	bandwidthTolerance = 1.4
	// refutingRoundCount rounds at the target rate would have built a queue on a slower link.
	refutingRoundCount = 16
	// logRateInterval is the time over which the log's rate is measured.
	logRateInterval = 4 * time.Second
	// The log sends each byte to several peers, so one minLogRateDivisor-th of the spare bandwidth matters.
	minLogRateDivisor = 32
)

// rateCeiling keeps a rate below the spare bandwidth that a congested round has measured. A stall of the
// store or of this process looks like congestion too, so the ceiling rises fast until measurements agree.
// It ends when the link delivers more, or when the log has slowed down. The zero value limits nothing.
type rateCeiling struct {
	// spareRate was measured at measuredAt, beside a log of measuredLogRate. It is 0 if there is no ceiling.
	spareRate, measuredLogRate float64
	measuredAt                 time.Duration
	agreeingCount              int
	// targetRoundCount rounds have run at the target rate since then.
	targetRoundCount int

	// The log grew at logRate until logSampledAt, when it had logBytes.
	logRate      float64
	logBytes     int64
	logSampledAt time.Duration
}

func (c *rateCeiling) clear() { c.spareRate, c.agreeingCount = 0, 0 }

func (c *rateCeiling) getMaxRate(now time.Duration) float64 {
	if c.spareRate == 0 {
		return math.Inf(1)
	}
	doublingTime := probeDoublingTime
	if c.agreeingCount >= confirmingCount {
		doublingTime = confirmedDoublingTime
	}
	return spareBandwidthShare * c.spareRate * math.Exp2(float64(now-c.measuredAt)/float64(doublingTime))
}

func (c *rateCeiling) observeCongestion(deliveredRate float64, now time.Duration) {
	if max(deliveredRate, c.spareRate) >= bandwidthTolerance*min(deliveredRate, c.spareRate) {
		c.clear()
	}
	c.agreeingCount++
	c.spareRate, c.measuredLogRate, c.measuredAt, c.targetRoundCount = deliveredRate, c.logRate, now, 0
}

func (c *rateCeiling) observeCleanRound(deliveredRate float64, isAtTarget bool) {
	if isAtTarget {
		c.targetRoundCount++
	}
	if deliveredRate >= bandwidthTolerance*c.spareRate || c.targetRoundCount >= refutingRoundCount {
		c.clear()
	}
}

// observeLog takes the total size of the log, from any fixed origin.
func (c *rateCeiling) observeLog(logBytes int64, now time.Duration) {
	if now-c.logSampledAt < logRateInterval {
		return
	}
	c.logRate, c.logBytes, c.logSampledAt = float64(logBytes-c.logBytes)/(now-c.logSampledAt).Seconds(), logBytes, now
	if c.logRate < c.measuredLogRate/2 && c.measuredLogRate > c.spareRate/minLogRateDivisor {
		c.clear()
	}
}
