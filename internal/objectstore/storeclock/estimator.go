package storeclock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	clockSampleCount = 15
	// clockStepTimeout is how long a larger step must last if the local clock does not confirm it.
	clockStepTimeout = 5 * time.Minute
)

// Estimator estimates the store's wall-clock time from the Date headers of its
// responses, so that no member's own wall clock reaches the log. The median of
// recent samples discards a minority of wrong dates.
//
// Between samples the estimate advances with the monotonic clock, so idle time of
// any length is no step. A step is either a fault of the store's clock, or a gap in
// the monotonic clock, as after a suspend. The local wall clock tells them apart.
type Estimator struct {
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
func (e *Estimator) Observe(date, localTime time.Time, now time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// A date is truncated to whole seconds, so it is half a second early on average.
	sample := e.correctOrigin(date.Add(time.Second/2 - now))
	// One server with a wrong clock among many must not count again and again.
	isCounted := now-e.jumpTime < clockStepTimeout && sample.Sub(e.jumpOrigin).Abs() <= objectstore.MaxClockStep
	if e.sampleCount > 0 && sample.Sub(e.origin) > objectstore.MaxClockStep && !isCounted {
		e.jumpOrigin, e.jumpTime = sample, now
		e.jumpCount.Add(1)
	}
	e.origins[e.sampleCount%clockSampleCount] = sample
	e.sampleCount++
	origins := e.origins
	sorted := origins[:min(e.sampleCount, clockSampleCount)]
	slices.SortFunc(sorted, time.Time.Compare)
	median, localOrigin := sorted[(len(sorted)-1)/2], localTime.Add(-now)
	e.localOrigin = localOrigin

	if !e.hasStep {
		e.stepStartTime = now
	}
	isConfirmed := median.Sub(localOrigin).Abs() <= e.origin.Sub(localOrigin).Abs() || now-e.stepStartTime >= clockStepTimeout
	if e.hasStep = median.Sub(e.origin).Abs() > objectstore.MaxClockStep && !isConfirmed; !e.hasStep {
		e.origin = median
	}
	e.unconfirmedStep = median.Sub(e.origin)
}

// GetUnconfirmedDateStep implements objectstore.Clock.
func (e *Estimator) GetUnconfirmedDateStep() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.unconfirmedStep
}

// GetDateLead implements objectstore.Clock.
func (e *Estimator) GetDateLead() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.origin.Sub(e.localOrigin)
}

// CountDateJumps counts the samples that were more than MaxClockStep ahead of the estimate.
func (e *Estimator) CountDateJumps() uint64 { return e.jumpCount.Load() }

// Estimate returns the store's time at monotonic time now, or the zero time
// before the first sample.
func (e *Estimator) Estimate(now time.Duration) time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sampleCount == 0 {
		return time.Time{}
	}
	return e.origin.Add(now)
}
