package objectstore

import (
	"slices"
	"sync"
	"time"
)

const clockSampleCount = 15

// Clock estimates the store's wall-clock time from the Date headers of its
// responses, so that no member's own wall clock reaches the log. The median of
// recent samples discards a minority of wrong dates.
type Clock struct {
	mutex       sync.Mutex
	origins     [clockSampleCount]time.Time // Store time at monotonic time 0, one per sample.
	sampleCount int
	origin      time.Time
}

// Observe records a response date, received at monotonic time now.
func (c *Clock) Observe(date time.Time, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A date is truncated to whole seconds, so it is half a second early on average.
	c.origins[c.sampleCount%clockSampleCount] = date.Add(time.Second/2 - now)
	c.sampleCount++
	origins := c.origins
	sorted := origins[:min(c.sampleCount, clockSampleCount)]
	slices.SortFunc(sorted, time.Time.Compare)
	c.origin = sorted[(len(sorted)-1)/2]
}

// Estimate returns the store's time at monotonic time now, or the zero time
// before the first sample.
func (c *Clock) Estimate(now time.Duration) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sampleCount == 0 {
		return time.Time{}
	}
	return c.origin.Add(now)
}
