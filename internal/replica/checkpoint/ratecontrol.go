package checkpoint

import (
	"slices"
	"time"
)

// journal/checkpoint-uploads.md explains these constants.
const (
	// MinUploadRate lets an upload report progress before another member replaces it.
	MinUploadRate = 1 << 20
	// The latencies of transfers below minSampleBytes are not comparable with those of whole chunks.
	minSampleBytes = DefaultChunkSize * 3 / 4
	// baseSampleCount transfers, one at a time, measure the latency without a queue.
	baseSampleCount = 3
	// A round is the unit of a decision. It has enough samples that the store's own variance rarely delays all.
	roundSampleCount = 8
	minRoundDuration = 200 * time.Millisecond
	// maxQueueDelay, and a quarter of the base latency, is the delay of a whole round that counts as congestion.
	maxQueueDelay    = 25 * time.Millisecond
	rateGrowthFactor = 1.25
)

// rateController finds the bandwidth that the log leaves in one direction of a link. The rate grows towards
// the target until transfers queue. What was delivered then is the spare bandwidth, and the rate stays well below it.
//
// The rate never exceeds targetRate. The bytes in flight follow the base latency, so lateness never adds any (invariant I11).
type rateController struct {
	// Rates are in bytes a second. rate is 0 before the first measurement.
	targetRate, rate float64
	// baseLatency is 0 while it is being measured.
	baseLatency time.Duration
	ceiling     rateCeiling
	// exceededLatency is the limit that the last congested round exceeded.
	exceededLatency time.Duration

	// Transfers that started before minStartTime say nothing about the present round.
	roundStartTime, minStartTime time.Duration
	roundBytes                   int64
	latencies                    []time.Duration
}

func (c *rateController) beginUpload(targetRate float64, now time.Duration) {
	c.targetRate, c.rate = targetRate, min(c.rate, targetRate)
	c.beginRound(now)
}

func (c *rateController) beginRound(now time.Duration) {
	c.roundStartTime, c.roundBytes, c.latencies = now, 0, c.latencies[:0]
}

func (c *rateController) getRate() float64 {
	if c.rate == 0 {
		return min(c.targetRate, nominalUploadRate)
	}
	return c.rate
}

func (c *rateController) getLatencyLimit() time.Duration { return c.baseLatency*5/4 + maxQueueDelay }

// getWindowBytes returns the limit on the bytes in flight. It bounds the queue on a link that the rate exceeds.
func (c *rateController) getWindowBytes() int64 {
	if c.baseLatency == 0 {
		return DefaultChunkSize
	}
	return DefaultChunkSize + int64(c.rate*c.getLatencyLimit().Seconds())
}

func (c *rateController) setRate(rate float64) { c.rate = min(max(rate, MinUploadRate), c.targetRate) }

func (c *rateController) observeTransfer(byteCount int64, startTime, now time.Duration) {
	c.roundBytes += byteCount
	if byteCount < minSampleBytes || startTime < c.minStartTime {
		return
	}
	c.latencies = append(c.latencies, max(now-startTime, time.Microsecond))
	slices.Sort(c.latencies)
	median := c.latencies[len(c.latencies)/2]
	switch {
	case c.baseLatency == 0 && len(c.latencies) == baseSampleCount:
		c.setBaseLatency(median)
	case len(c.latencies) >= roundSampleCount && now-c.roundStartTime >= minRoundDuration:
		c.adjustRate(c.latencies[0], median, now)
	default:
		return
	}
	c.beginRound(now)
}

func (c *rateController) setBaseLatency(latency time.Duration) {
	if c.baseLatency = latency; c.rate == 0 {
		c.setRate(min(DefaultChunkSize/latency.Seconds()/2, nominalUploadRate))
	}
	if latency > c.exceededLatency {
		c.ceiling.clear() // The delay has outlasted the upload's queue, so it did not measure the link.
	}
}

func (c *rateController) adjustRate(minLatency, medianLatency, now time.Duration) {
	deliveredRate := min(float64(c.roundBytes)/(now-c.roundStartTime).Seconds(), c.rate)
	if limit := c.getLatencyLimit(); minLatency > limit {
		c.setRate(spareBandwidthShare * deliveredRate)
		c.ceiling.observeCongestion(deliveredRate, now)
		c.exceededLatency, c.baseLatency, c.minStartTime = limit, 0, now // The window of the measurement drains the queue.
		return
	}
	c.baseLatency = min(c.baseLatency, medianLatency)
	if deliveredRate < c.rate/2 {
		return // A rate that was not used has not been tested.
	}
	c.ceiling.observeCleanRound(deliveredRate, c.rate == c.targetRate)
	c.setRate(min(c.rate*rateGrowthFactor, c.ceiling.getMaxRate(now)))
}
