package retry

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// unreadableFailureCount consecutive failures take about 9 s.
	unreadableFailureCount = 10
	// referenceKey is cluster.IdentityKey. A vacant key would not show that the store can read content.
	referenceKey = "cluster.json"
)

// ErrUnreadable reports that the store keeps failing the reads of one object while it
// returns another. The fault may be transient, so it must never count as damage or absence.
var ErrUnreadable = errors.New("store cannot read the object at present")

// DoRead is Do for a read whose caller has a fallback. It may also return ErrUnreadable, at once if attempt does.
func (s Store) DoRead(ctx context.Context, key string, attempt func(ctx context.Context) error) error {
	var unreadable error
	var previousTruncation objectstore.TruncatedResponseError
	failureCount := 0
	err := s.Do(ctx, key, func(attemptCtx context.Context) error {
		err := attempt(attemptCtx)
		if errors.Is(err, ErrUnreadable) {
			unreadable = fmt.Errorf("%s: %w", key, err)
			return nil
		}
		if attemptCtx.Err() != nil && attemptCtx.Value(shortenedAttemptKey{}) != nil {
			return err
		}
		if s.CountsAnyFailure && attemptCtx.Err() != nil {
			// The attempt has left no time for the read of referenceKey.
			var cancel context.CancelFunc
			attemptCtx, cancel = s.Scheduler.WithTimeout(ctx, probeTimeout)
			defer cancel()
		}
		// A bad link truncates responses at varying offsets, and a later attempt can succeed.
		if truncation, isTruncated := errors.AsType[objectstore.TruncatedResponseError](err); isTruncated && truncation != previousTruncation && !s.CountsAnyFailure {
			previousTruncation, failureCount = truncation, 0
		}
		if !s.isFailureOfObject(attemptCtx, err) {
			failureCount = 0
		} else if failureCount++; failureCount == cmp.Or(s.UnreadableFailureCount, unreadableFailureCount) {
			unreadable = fmt.Errorf("%s: %w: %w", key, ErrUnreadable, err)
			return nil
		}
		return err
	})
	return cmp.Or(err, unreadable)
}

// isFailureOfObject is false for an outage and a wrong configuration, and without CountsAnyFailure for a request without a response and throttling.
func (s Store) isFailureOfObject(ctx context.Context, err error) bool {
	if err == nil || errors.Is(err, objectstore.ErrNotFound) || !s.CountsAnyFailure && !objectstore.MayBeUnreadable(err) {
		return false
	}
	_, err = s.Store.Get(ctx, referenceKey)
	return err == nil
}

// ReadObject is Get under DoRead.
func (s Store) ReadObject(ctx context.Context, key string) (body []byte, err error) {
	err = s.DoRead(ctx, key, func(ctx context.Context) error {
		if s.ExtendsTimeout {
			body, err = s.getWithHedges(ctx, key)
		} else {
			body, err = s.Store.Get(ctx, key)
		}
		return err
	})
	return body, err
}
