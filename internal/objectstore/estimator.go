package objectstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	clockSampleCount = 15
	// MaxClockStep is the largest change of the store's time that needs no confirmation.
	MaxClockStep = 10 * time.Second
	// clockStepTimeout is how long a larger step must last if the local clock does not confirm it.
	clockStepTimeout = 5 * time.Minute
)

// DateEstimator estimates the store's wall-clock time from the Date headers of its
// responses, so that no member's own wall clock reaches the log. The median of
// recent samples discards a minority of wrong dates.
//
// Between samples the estimate advances with the monotonic clock, so idle time of
// any length is no step. A step is either a fault of the store's clock, or a gap in
// the monotonic clock, as after a suspend. The local wall clock tells them apart.
type DateEstimator struct {
	mutex       sync.Mutex
	origins     [clockSampleCount]time.Time // Store time at monotonic time 0, one per sample.
	sampleCount int
	origin      time.Time
	// stepStartTime is when an unconfirmed step was first seen, if hasStep.
	hasStep       bool
	stepStartTime time.Duration
	// unconfirmedStep is the median of origins minus origin.
	unconfirmedStep time.Duration
	// jumpOrigin is the sample that jumpCount counted last, at jumpTime.
	jumpOrigin time.Time
	jumpTime   time.Duration
	jumpCount  atomic.Uint64
	// localOrigin is the local wall-clock time at monotonic time 0, as of the last sample.
	localOrigin time.Time
	// Samples near wrongOrigin are known to be ahead by headerLead, which may be negative.
	wrongOrigin time.Time
	headerLead  time.Duration
	// latency is that of the request that was sent at latencySampledAt.
	latency, latencySampledAt time.Duration
}

// Observe records a response date, received at monotonic time now and at localTime on the wall clock.
func (c *DateEstimator) Observe(date, localTime time.Time, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A date is truncated to whole seconds, so it is half a second early on average.
	sample := c.correctOrigin(date.Add(time.Second/2 - now))
	// One server with a wrong clock among many must not count again and again.
	isCounted := now-c.jumpTime < clockStepTimeout && sample.Sub(c.jumpOrigin).Abs() <= MaxClockStep
	if c.sampleCount > 0 && sample.Sub(c.origin) > MaxClockStep && !isCounted {
		c.jumpOrigin, c.jumpTime = sample, now
		c.jumpCount.Add(1)
	}
	c.origins[c.sampleCount%clockSampleCount] = sample
	c.sampleCount++
	origins := c.origins
	sorted := origins[:min(c.sampleCount, clockSampleCount)]
	slices.SortFunc(sorted, time.Time.Compare)
	median, localOrigin := sorted[(len(sorted)-1)/2], localTime.Add(-now)
	c.localOrigin = localOrigin

	if !c.hasStep {
		c.stepStartTime = now
	}
	isConfirmed := median.Sub(localOrigin).Abs() <= c.origin.Sub(localOrigin).Abs() || now-c.stepStartTime >= clockStepTimeout
	if c.hasStep = median.Sub(c.origin).Abs() > MaxClockStep && !isConfirmed; !c.hasStep {
		c.origin = median
	}
	c.unconfirmedStep = median.Sub(c.origin)
}

// GetUnconfirmedStep returns the step of the store's date that the estimate ignores, or 0. A backward step is negative.
func (c *DateEstimator) GetUnconfirmedStep() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unconfirmedStep
}

// GetLead returns how far the estimate is ahead of the local wall clock. It is negative if the estimate is behind.
func (c *DateEstimator) GetLead() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.origin.Sub(c.localOrigin)
}

// CountJumps counts the samples that were more than MaxClockStep ahead of the estimate.
func (c *DateEstimator) CountJumps() uint64 { return c.jumpCount.Load() }

// Estimate returns the store's time at monotonic time now, or the zero time
// before the first sample.
func (c *DateEstimator) Estimate(now time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sampleCount == 0 {
		return time.Time{}
	}
	return c.origin.Add(now)
}
