package objectstore

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	retryAttemptCount   = 10
	retryAttemptTimeout = 3 * time.Second
	retryInitialDelay   = 20 * time.Millisecond
	retryMaxDelay       = time.Second
)

// ErrUnavailable reports that Retry used all its attempts without a definite answer.
var ErrUnavailable = errors.New("object store is unavailable")

// Retry repeats request, for a few seconds, until the store gives a definite
// answer. It is meant for small start-up requests and uses the system clock.
func Retry(ctx context.Context, request func(ctx context.Context) error) error {
	delay := retryInitialDelay
	for attempt := 1; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, retryAttemptTimeout)
		err := request(attemptContext)
		cancel()
		if isDefinite(err) {
			return err
		}
		if attempt == retryAttemptCount && errors.Is(err, errTokenRejected) {
			return err
		} else if attempt == retryAttemptCount {
			return fmt.Errorf("%w after %d attempts (check the endpoint and the network): %w", ErrUnavailable, attempt, err)
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(delay):
		}
		delay = min(2*delay, retryMaxDelay)
	}
}

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// MarkPermanent wraps err so that Retry returns it without another attempt.
func MarkPermanent(err error) error { return permanentError{err} }

func isDefinite(err error) bool {
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent {
		return true
	}
	for _, definite := range []error{ErrNotFound, ErrExists, ErrNoBucket, ErrWrongRegion, ErrAccessDenied, ErrRejected} {
		if errors.Is(err, definite) {
			return true
		}
	}
	return err == nil
}

// GetWithRetry is Store.Get under Retry.
func GetWithRetry(ctx context.Context, store Store, key string) (body []byte, err error) {
	err = Retry(ctx, func(ctx context.Context) (err error) {
		body, err = store.Get(ctx, key)
		return err
	})
	return body, err
}

// CreateWithRetry is Store.Create under Retry. ErrExists may refer to the
// object of an earlier attempt of the same call.
func CreateWithRetry(ctx context.Context, store Store, key string, body []byte) error {
	return Retry(ctx, func(ctx context.Context) error { return store.Create(ctx, key, body) })
}
