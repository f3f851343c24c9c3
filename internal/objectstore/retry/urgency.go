package retry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	// An urgent request starts with 1/urgentTimeoutDivisor of its usual timeout, which reflects its size, within these limits.
	urgentTimeoutDivisor    = 8
	minInitialUrgentTimeout = 200 * time.Millisecond
	maxInitialUrgentTimeout = 500 * time.Millisecond
	// urgentMaximumBackoff lets DoBounded notice promptly that GCS accepts the next change of an object.
	urgentMaximumBackoff = 80 * time.Millisecond
	// urgentMinimumDuration is about the sum of DoBounded's usual delays, so urgency does not make it fail earlier.
	urgentMinimumDuration = 4 * time.Second
)

// Urgency shortens the timeouts of Store and DoBounded while a delay costs more than a repeated request, as after the seal
// of a move. A timeout doubles at each expiry, up to the usual one. The zero value is inactive. It uses the system clock.
type Urgency struct {
	// endTime is nil or past while the urgency is inactive.
	endTime atomic.Pointer[time.Duration]
	// latency is the duration of the last attempt that had a definite result.
	latency atomic.Int64
}

type urgencyKey struct{}

// shortenedAttemptKey marks the context of an attempt whose timeout is no evidence against its object.
type shortenedAttemptKey struct{}

// WithUrgency returns a context whose requests are urgent whenever urgency is active.
func WithUrgency(parent context.Context, urgency *Urgency) context.Context {
	return context.WithValue(parent, urgencyKey{}, urgency)
}

// ActivateFor makes the requests urgent that start within duration.
func (u *Urgency) ActivateFor(duration time.Duration) {
	u.endTime.Store(new(scheduler.System{}.Now() + duration))
}

// Deactivate does not affect the requests that have started.
func (u *Urgency) Deactivate() { u.endTime.Store(nil) }

// urgentRequest limits the attempts of one request. The zero value leaves their timeouts unchanged.
type urgentRequest struct {
	urgency *Urgency
	// timeout and startTime are those of the last attempt. minTimeout is twice the last timeout that has expired.
	timeout, startTime, minTimeout time.Duration
}

func newUrgentRequest(ctx context.Context) urgentRequest {
	if urgency, isSet := ctx.Value(urgencyKey{}).(*Urgency); isSet {
		if endTime := urgency.endTime.Load(); endTime != nil && (scheduler.System{}).Now() < *endTime {
			return urgentRequest{urgency: urgency}
		}
	}
	return urgentRequest{}
}

// beginAttempt returns the timeout that replaces usualTimeout.
func (r *urgentRequest) beginAttempt(usualTimeout time.Duration) time.Duration {
	if r.urgency == nil {
		return usualTimeout
	}
	initialTimeout := min(max(usualTimeout/urgentTimeoutDivisor, minInitialUrgentTimeout), maxInitialUrgentTimeout)
	r.timeout = min(usualTimeout, max(initialTimeout, latencyFactor*time.Duration(r.urgency.latency.Load()), r.minTimeout))
	r.startTime = scheduler.System{}.Now()
	return r.timeout
}

func (r *urgentRequest) endAttempt(err error, hasTimedOut bool) {
	switch {
	case r.urgency == nil:
	case isDefinite(err):
		r.urgency.latency.Store(int64(scheduler.System{}.Now() - r.startTime))
	case hasTimedOut:
		r.minTimeout = 2 * r.timeout
	}
}
