package retry

import (
	"context"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

type failureTimeoutKey struct{}

type failureTimeout struct {
	duration time.Duration
	cancel   context.CancelCauseFunc
}

// WithFailureTimeout returns a context that ends, with objectstore.ErrUnavailable
// as its cause, once one request of a Store has kept failing for duration.
func WithFailureTimeout(parent context.Context, duration time.Duration) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent) //nolint:forbidigo // Only tools call this, never a simulated member.
	return context.WithValue(ctx, failureTimeoutKey{}, failureTimeout{duration, cancel}), cancel
}

// applyFailureTimeout needs several attempts, so that a pause of the process does not count as an outage.
func applyFailureTimeout(ctx context.Context, key string, attemptCount int, elapsed time.Duration, err error) {
	if timeout, isSet := ctx.Value(failureTimeoutKey{}).(failureTimeout); isSet && elapsed >= timeout.duration && attemptCount >= warningPeriod {
		timeout.cancel(fmt.Errorf("%w: the requests for %s have failed for %v: %w", objectstore.ErrUnavailable, key, timeout.duration, err))
	}
}
