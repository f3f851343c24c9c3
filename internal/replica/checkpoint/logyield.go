package checkpoint

import (
	"math"
	"time"
)

// journal/checkpoint-uploads.md explains these constants.
const (
	// minBodyRate bounds the time of a transfer, whatever the limit and however many share it.
	minBodyRate = 256 << 10
	// minRangeBytes bounds the number of GETs for one chunk.
	minRangeBytes = 128 << 10
	// yieldInterval separates the samples of the log's delay, which the log measures as often.
	yieldInterval = 50 * time.Millisecond
	// A queue in two consecutive samples reduces the limit, at most once in yieldDrainTime.
	yieldFactor    = 0.7
	yieldDrainTime = 200 * time.Millisecond
	// Until the first queue, the limit grows by startGrowthFactor in each yieldInterval in which it has delayed a transfer.
	startGrowthFactor = 1.2
	// At time t after a queue it has grown by exp((t/probeTime)^3). A queue that follows growth is the link's, and
	// doubles probeTime. One at a steady rate may be a stall of the process, and resets it.
	minProbeTime, maxProbeTime = 1500 * time.Millisecond, 32 * time.Second
	// maxSavedTime is the burst that makes up for a late timer. maxUnsentTime bounds the admitted bytes that are not sent.
	maxSavedTime, maxUnsentTime = 5 * time.Millisecond, 100 * time.Millisecond
	// deliveryPeriod is the time over which the completed transfers are counted.
	deliveryPeriod = 500 * time.Millisecond
)

// logYield limits the bytes a second in one direction of a link, so that the log's entries do not queue behind chunks.
// The limit begins low for each upload, and ends once it is far above the target. It returns with the log's next queue.
type logYield struct {
	// rate is 0 while there is no limit.
	rate, minRate, targetRate float64
	// credit is the number of bytes that may be sent at updatedAt. unsentBytes are admitted, and not yet charged to it.
	credit      float64
	unsentBytes int64
	updatedAt   time.Duration

	// belowTargetAt is the last sample at which the limit was below targetRate.
	sampledAt, belowTargetAt time.Duration
	// hadQueue is the last sample.
	hadQueue bool
	// hasReduced is set from the upload's first queue. reducedAt is the time of the last reduction.
	hasReduced           bool
	reducedAt, probeTime time.Duration
	// hasDelayed is set if the limit has delayed a transfer since sampledAt.
	hasDelayed bool
	// deliveredBytes decays with deliveryPeriod.
	deliveredBytes float64
}

func (y *logYield) beginUpload(targetRate, minRate float64, now time.Duration) {
	*y = logYield{rate: minRate, minRate: minRate, targetRate: targetRate, updatedAt: now, sampledAt: now, probeTime: y.probeTime}
}

func (y *logYield) isLimited() bool { return y.rate > 0 }

func (y *logYield) getRate() float64 { return min(y.rate, y.targetRate) }

// advanceTo precedes each other use. hasQueue reports whether the log's entries wait on this member's links.
func (y *logYield) advanceTo(now time.Duration, hasQueue func() bool) {
	elapsed := (now - y.updatedAt).Seconds()
	y.credit = min(y.credit+elapsed*y.getRate(), maxSavedTime.Seconds()*y.getRate())
	y.deliveredBytes, y.updatedAt = y.deliveredBytes/(1+elapsed/deliveryPeriod.Seconds()), now
	if now-y.sampledAt < yieldInterval {
		return
	}
	hadQueue, hasDelayed := y.hadQueue, y.hasDelayed
	y.sampledAt, y.hadQueue, y.hasDelayed = now, hasQueue(), false
	if y.isLimited() && y.rate < y.targetRate {
		y.belowTargetAt = now
	}
	switch {
	case y.hadQueue && hadQueue && (!y.hasReduced || now-y.reducedAt >= yieldDrainTime):
		y.reduceRate(now)
	case y.hadQueue || !hasDelayed && y.rate < y.targetRate:
	case !y.hasReduced:
		y.rate *= startGrowthFactor
	default:
		progress := float64(now-y.reducedAt) / float64(y.probeTime)
		y.rate *= min(math.Exp(3*progress*progress*float64(yieldInterval)/float64(y.probeTime)), startGrowthFactor)
	}
	if y.rate > 2*max(y.targetRate, nominalUploadRate) {
		y.rate, y.credit = 0, 0
	}
}

func (y *logYield) reduceRate(now time.Duration) {
	usedRate := y.getRate()
	if !y.isLimited() {
		usedRate = min(max(y.deliveredBytes/deliveryPeriod.Seconds(), y.minRate), y.targetRate)
	}
	switch elapsed := now - y.reducedAt; {
	case y.hasReduced && elapsed < 3*yieldDrainTime: // It is the same queue.
	case now-y.belowTargetAt > deliveryPeriod, y.hasReduced && elapsed < y.probeTime/2:
		y.probeTime = minProbeTime
	default:
		y.probeTime = min(max(2*y.probeTime, minProbeTime), maxProbeTime)
	}
	y.rate, y.hasReduced, y.reducedAt = max(yieldFactor*usedRate, y.minRate), true, now
}

// getDelay returns the time until the bytes that were charged are paid for, or until the next sample.
func (y *logYield) getDelay() time.Duration {
	if !y.isLimited() || y.credit >= 0 {
		return 0
	}
	y.hasDelayed = true
	return min(computeTransferTime(int64(-y.credit)+1, y.getRate())+time.Microsecond, yieldInterval)
}

// getAdmissionDelay is getDelay for the start of a transfer. Bodies follow one another, because each has a timeout.
func (y *logYield) getAdmissionDelay() time.Duration {
	if excessBytes := y.unsentBytes - int64(maxUnsentTime.Seconds()*y.getRate()); excessBytes > 0 {
		y.hasDelayed = true
		return min(computeTransferTime(excessBytes, y.getRate())+timerSlack, yieldInterval)
	}
	return y.getDelay()
}

// getWindowBytes bounds the queue on a link whose log is too idle to measure it.
func (y *logYield) getWindowBytes() int64 { return DefaultChunkSize + int64(y.deliveredBytes) }

// limitRangeLength returns the length of the next GET, which lasts about one round trip to the store at the limit.
func (y *logYield) limitRangeLength(remainingBytes int) int {
	length := max(int(y.rate*maxUnsentTime.Seconds()), minRangeBytes)
	if !y.isLimited() || length >= remainingBytes {
		return remainingBytes
	}
	y.hasDelayed = true
	return length
}

// chargeBytes forgives a debt above one chunk, which bodies at minBodyRate can cause.
func (y *logYield) chargeBytes(byteCount int64) {
	if y.isLimited() {
		y.credit = max(y.credit-float64(byteCount), -DefaultChunkSize)
	}
}
