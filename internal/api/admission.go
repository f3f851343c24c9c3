package api

import (
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/transport"
)

// The delays that count as overload if they last. journal/overload.md has the measurements.
const (
	// maxInputDelay is not lower, because a saturated member serves more calls in larger batches.
	maxInputDelay = 50 * time.Millisecond
	// maxLinkDelay exceeds a delayed acknowledgement (40 ms) plus the queue of a busy link.
	maxLinkDelay  = 100 * time.Millisecond
	maxApplyDelay = 200 * time.Millisecond
	// linkSampleInterval bounds the cost of reading the state of sockets.
	linkSampleInterval = 50 * time.Millisecond

	// Below these rates a delay has another cause, and refusals would not reduce it.
	minCallsPerSecond  = 4000
	minWritesPerSecond = 200
)

var errTooManyRequests = transport.PrepareError(rpctypes.ErrGRPCRequestTooManyRequests)

// admission refuses short calls in overload. A slow store raises the count of
// calls in flight. The other bottlenecks queue where that count does not see
// them, so each has a measured delay that limits a rate.
type admission struct {
	maxCount int64
	count    atomic.Int64
	// calls follows the CPU and the link, and writes follows apply.
	calls, writes *rateLimit

	// The remaining fields belong to the caller of observeDelays.
	apply         applyMonitor
	linkDelay     time.Duration
	linkSampledAt time.Time
}

func newAdmission(maxCount int64) *admission {
	return &admission{maxCount: maxCount, calls: newRateLimit(minCallsPerSecond), writes: newRateLimit(minWritesPerSecond)}
}

// enter reports whether a call is admitted. If so, leave follows.
func (a *admission) enter() bool {
	if !a.calls.admit() {
		return false
	}
	if a.count.Add(1) > a.maxCount {
		a.leave()
		return false
	}
	return true
}

func (a *admission) leave() { a.count.Add(-1) }

// observeDelays adjusts the limits. It is called with each sample of the delayProbe.
func (s *Server) observeDelays(inputDelay time.Duration) {
	a, now := s.admission, time.Now()
	if now.Sub(a.linkSampledAt) >= linkSampleInterval {
		a.linkDelay, a.linkSampledAt = s.grpc.MeasureLinkDelay(), now
	}
	worst := queueDelay{inputDelay, maxInputDelay}
	if link := (queueDelay{a.linkDelay, maxLinkDelay}); link.getLoad() > worst.getLoad() {
		worst = link
	}
	a.calls.observeDelay(now, worst)
	if delay, isKnown := a.apply.measureDelay(now, s.backend.GetCommittedPosition(), s.state.Position()); isKnown {
		a.writes.observeDelay(now, queueDelay{delay, maxApplyDelay})
	}
}
