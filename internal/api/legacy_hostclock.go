package api

import (
	"sync/atomic"
	"time"
)

const (
	// maxClockDifference is the difference within which two clocks agree.
	maxClockDifference = 2 * time.Second
	// A jump is a difference of minDateJump, plus 1/maxDriftDivisor of the time since the clocks last agreed.
	minDateJump     = 5 * time.Second
	maxDriftDivisor = 1000
)

// hostClock lets the host's clock contradict the store's date, but only if they agreed until that date jumped.
// From command.FeatureAgeClock on, apply compares the two instead.
type hostClock struct {
	// estimateStoreTime may be nil.
	estimateStoreTime func() time.Time
	agreedAt          atomic.Pointer[time.Time]
}

// readTime also runs at intervals.
func (c *hostClock) readTime() (now time.Time, isTrusted bool) {
	now = time.Now()
	if c.estimateStoreTime == nil {
		return now, false
	}
	wallTime := now.Round(0)
	difference := c.estimateStoreTime().Sub(wallTime).Abs()
	if difference <= maxClockDifference {
		c.agreedAt.Store(new(now))
		return now, true
	}
	agreedAt := c.agreedAt.Load()
	if agreedAt == nil {
		return now, false
	}
	elapsed := now.Sub(*agreedAt)
	hostStep := wallTime.Sub(*agreedAt) - elapsed
	return now, hostStep.Abs() <= maxClockDifference && difference > minDateJump+elapsed/maxDriftDivisor
}

// selectCredentialDate returns command.Annotations.HostDate. A later date only ends more outside tokens, so it needs no trust.
func (c *hostClock) selectCredentialDate() int64 {
	if now, isTrusted := c.readTime(); isTrusted || c.estimateStoreTime != nil && now.After(c.estimateStoreTime()) {
		return now.UnixMilli()
	}
	return 0
}
