package retry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// BoundedAttemptTimeout limits each attempt of DoBounded.
	BoundedAttemptTimeout = 3 * time.Second
	boundedAttemptCount   = 10
	boundedInitialBackoff = 20 * time.Millisecond
	boundedMaximumBackoff = time.Second
)

// DoBounded repeats a small request until the store gives a definite answer, or
// returns objectstore.ErrUnavailable after a few seconds. It uses the system clock.
func DoBounded(ctx context.Context, request func(ctx context.Context) error) error {
	return DoBoundedWithTimeout(ctx, BoundedAttemptTimeout, request)
}

// DoBoundedWithTimeout is DoBounded for a large request.
func DoBoundedWithTimeout(ctx context.Context, attemptTimeout time.Duration, request func(ctx context.Context) error) error {
	var system scheduler.System
	var err error
	var lastAttemptCount int
	urgent, delays, minEndTime := newUrgentRequest(ctx), backoff{boundedInitialBackoff, boundedMaximumBackoff}, system.Now()
	if urgent.urgency != nil {
		delays.maximum, minEndTime = urgentMaximumBackoff, minEndTime+urgentMinimumDuration
	}
	contextErr := delays.repeatAttempts(ctx, system, func(attemptCount int) bool {
		attemptContext, cancel := system.WithTimeout(ctx, urgent.beginAttempt(attemptTimeout))
		defer cancel()
		err, lastAttemptCount = request(attemptContext), attemptCount
		urgent.endAttempt(err, attemptContext.Err() != nil)
		return isDefinite(err) || attemptCount >= boundedAttemptCount && system.Now() >= minEndTime
	})
	switch {
	case contextErr != nil:
		return errors.Join(contextErr, err)
	case isDefinite(err), errors.Is(err, objectstore.ErrTokenRejected):
		return err
	default:
		return fmt.Errorf("%w after %d attempts (check the endpoint and the network): %w", objectstore.ErrUnavailable, lastAttemptCount, err)
	}
}

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// MarkPermanent wraps err so that DoBounded returns it without another attempt.
func MarkPermanent(err error) error { return permanentError{err} }

func isDefinite(err error) bool {
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent {
		return true
	}
	for _, definite := range []error{
		objectstore.ErrNotFound, objectstore.ErrExists, objectstore.ErrModified, objectstore.ErrNoBucket, objectstore.ErrWrongRegion,
		objectstore.ErrAccessDenied, objectstore.ErrRejected, objectstore.ErrUnsafeLifecycle, objectstore.ErrNotDurable, objectstore.ErrUnsupportedBucket,
		objectstore.ErrCopyUnsupported, objectstore.ErrFull, errors.ErrUnsupported,
	} {
		if errors.Is(err, definite) {
			return true
		}
	}
	return err == nil
}

// GetBounded is Store.Get under DoBounded.
func GetBounded(ctx context.Context, store objectstore.Store, key string) (body []byte, err error) {
	err = DoBounded(ctx, func(ctx context.Context) (err error) {
		body, err = store.Get(ctx, key)
		return err
	})
	return body, err
}

// CreateBounded is Store.Create under DoBounded. ErrExists may refer to the
// object of an earlier attempt of the same call.
func CreateBounded(ctx context.Context, store objectstore.Store, key string, body []byte) error {
	return DoBounded(ctx, func(ctx context.Context) error { return store.Create(ctx, key, body) })
}
