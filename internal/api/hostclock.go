package api

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// maxClockDifference is the difference within which two clocks agree.
	maxClockDifference = 2 * time.Second
	// A jump is a difference of minDateJump, plus 1/maxDriftDivisor of the time since the clocks last agreed.
	minDateJump     = 5 * time.Second
	maxDriftDivisor = 1000
)

// errDateAhead is Unavailable, because this host may have been suspended, and another member may accept the write.
var errDateAhead = status.Error(codes.Unavailable,
	"tailrace: the store's date and the request ID are ahead of this member's clock; correct the clocks, or raise the feature version to 3")

// hostClock lets the host's clock contradict the store's date, but only if they agreed until that date jumped.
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

// checkRequestDate refuses a request ID from a date jump below command.FeatureBoundedApply.
// Apply would not track its eviction, and would accept it again after a TimeCorrection.
func (s *Server) checkRequestDate(requestID string) error {
	if requestID == "" || s.state.Settings().FeatureVersion >= command.FeatureBoundedApply {
		return nil
	}
	now, isTrusted := s.clock.readTime()
	if !isTrusted || !state.IsRequestIDInFuture(requestID, now.UnixMilli()) {
		return nil
	}
	if max(s.state.Date(), s.clock.estimateStoreTime().UnixMilli()) <= now.Add(minDateJump).UnixMilli() {
		return nil // Only the client's clock is ahead, which apply reports.
	}
	return errDateAhead
}
