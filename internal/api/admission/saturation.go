package admission

import (
	"sync/atomic"
	"time"
)

// saturatedShare is the part of the recent time in which work must have waited for a processor. An idle member reaches it after 2 s.
const saturatedShare = 1.0 / 3

// saturationDetector finds a lasting queue of input, or of entries before apply, which can fill one processor of many.
// The utilization would miss processors that other processes share. A slow store causes neither queue.
type saturationDetector struct {
	// queuedShare is a mean over about meanPeriod. Only observeDelays uses it.
	queuedShare float64
	isSaturated atomic.Bool
}

// observeDelays takes each sample of the delayProbe. A pause of the process yields one, which counts for adjustInterval at most.
func (d *saturationDetector) observeDelays(inputDelay, applyDelay time.Duration) {
	weight := min(probeInterval+inputDelay, adjustInterval).Seconds() / meanPeriod.Seconds()
	if d.queuedShare *= 1 - weight; inputDelay > maxSetupInputDelay || applyDelay > maxBatchingDelay {
		d.queuedShare += weight
	}
	d.isSaturated.Store(d.queuedShare >= saturatedShare)
}
