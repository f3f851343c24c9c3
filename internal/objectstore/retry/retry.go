package retry

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	initialBackoff = 50 * time.Millisecond
	maximumBackoff = 2 * time.Second
	// maximumTimeoutFactor bounds the growth of the timeout, which lets a large
	// object or listing complete on a slow link.
	maximumTimeoutFactor = 16
	// The first attempt may take latencyFactor times the store's latency. Otherwise each
	// request to a slow store would begin with several attempts that time out.
	latencyFactor = 3
	// probeKey names no object. A GET of it costs the link and the store least.
	probeKey     = "probe"
	probeTimeout = 4 * time.Second
	// warningPeriod is the number of failed attempts for each warning.
	warningPeriod = 10
	// keysPerRequest is the number of keys of a listing or a deletion that share one timeout.
	keysPerRequest = 1000
)

// Store sends idempotent requests. Its methods return only nil,
// objectstore.ErrNotFound or the context's error.
type Store struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	Clock     objectstore.Clock
	Logger    *slog.Logger
	// Timeout limits the first attempt, and doubles whenever it expires while the
	// store answers other requests. If it grew during an outage too, an attempt
	// lost just before the outage ends would delay recovery by the grown timeout.
	Timeout time.Duration
	// UnreadableFailureCount, unless 0, replaces the default number of failures at which DoRead returns ErrUnreadable.
	UnreadableFailureCount int
	// CountsAnyFailure makes DoRead count every error and timeout, not only those of objectstore.MayBeUnreadable. An outage still does not count.
	CountsAnyFailure bool
	// ExtendsTimeout gives each attempt the timeout of WithProgressTimeout, for a GET of an unknown size. ReadObject then hedges a slow one.
	ExtendsTimeout bool

	isListing bool
}

// Do calls attempt until it returns nil or objectstore.ErrNotFound. The key
// only labels warnings.
func (s Store) Do(ctx context.Context, key string, attempt func(ctx context.Context) error) error {
	timeout, urgent := s.Timeout, newUrgentRequest(ctx)
	share, ctx := takeWindowShare(ctx)
	// Probes run beside the attempts: one that an outage swallows must not delay the next attempt.
	var isProbeAnswered atomic.Bool
	ctx, cancelProbes := s.Scheduler.WithCancel(ctx)
	defer cancelProbes()
	startTime := s.Scheduler.Now()
	var err error
	contextErr := backoff{initialBackoff, maximumBackoff}.repeatAttempts(ctx, s.Scheduler, func(attemptCount int) bool {
		var transfer Transfer
		if transfer, err = share.waitForRoom(ctx, attemptCount > 1); err != nil {
			return true
		}
		if isProbeAnswered.Swap(false) {
			timeout = min(2*timeout, maximumTimeoutFactor*s.Timeout)
		}
		timeout = min(transfer.ExtendTimeout(timeout), maximumTimeoutFactor*s.Timeout)
		attemptTimeout := urgent.beginAttempt(timeout)
		attemptContext, cancel := s.limitSharedAttempt(ctx, attemptTimeout, attemptCount == 1)
		if attemptTimeout < timeout {
			attemptContext = context.WithValue(attemptContext, shortenedAttemptKey{}, true)
		}
		err = attempt(attemptContext)
		hasTimedOut := attemptContext.Err() != nil
		cancel()
		urgent.endAttempt(err, hasTimedOut)
		transfer.Finish(err, hasTimedOut && ctx.Err() == nil)
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			return true
		}
		if hasTimedOut && ctx.Err() == nil {
			s.Scheduler.Go(func() {
				if s.probeStore(ctx) {
					isProbeAnswered.Store(true)
				}
			})
		}
		applyFailureTimeout(ctx, key, attemptCount, s.Scheduler.Now()-startTime, err)
		if attemptCount%warningPeriod == 3 {
			s.Logger.Warn("retrying a store request", "key", key, "attempt_count", attemptCount, "error", err)
		}
		return false
	})
	return cmp.Or(contextErr, err)
}

// limitAttempt extends the timeout of a first attempt only while the store stays slow. After a stall, it seems so for a moment.
func (s Store) limitAttempt(ctx context.Context, timeout time.Duration, isFirst bool) (context.Context, context.CancelFunc) {
	getExtendedTimeout := func() time.Duration { return latencyFactor * min(s.Clock.GetLatency(), probeTimeout) }
	extendedTimeout := getExtendedTimeout()
	if !isFirst || extendedTimeout <= timeout {
		return s.withTimeout(ctx, timeout)
	}
	ctx, cancel := s.withTimeout(ctx, extendedTimeout)
	s.Scheduler.Go(func() {
		for s.Scheduler.Sleep(ctx, timeout) == nil {
			if getExtendedTimeout() <= timeout {
				cancel()
			}
		}
	})
	return ctx, cancel
}

func (s Store) withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if s.isListing {
		return s.withPageTimeout(ctx, timeout)
	}
	if s.ExtendsTimeout {
		return WithProgressTimeout(ctx, s.Scheduler, timeout)
	}
	return s.Scheduler.WithTimeout(ctx, timeout)
}

// probeStore reports whether the store answers a minimal request.
func (s Store) probeStore(ctx context.Context) bool {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := s.Store.Get(ctx, probeKey)
	return err == nil || errors.Is(err, objectstore.ErrNotFound)
}

// Get returns the whole object.
func (s Store) Get(ctx context.Context, key string) (body []byte, err error) {
	err = s.Do(ctx, key, func(ctx context.Context) error {
		body, err = s.Store.Get(ctx, key)
		return err
	})
	return body, err
}

// Put creates or overwrites the object.
func (s Store) Put(ctx context.Context, key string, body []byte) error {
	return s.Do(ctx, key, func(ctx context.Context) error { return s.Store.Put(ctx, key, body) })
}

// PutUnlessFull is Put for a task that also frees space, and so must not wait for it. It may return objectstore.ErrFull.
func (s Store) PutUnlessFull(ctx context.Context, key string, body []byte) error {
	return doUntilError(ctx, key, objectstore.ErrFull, s.Do, func(ctx context.Context) error { return s.Store.Put(ctx, key, body) })
}

// DoUnlessTooLarge is Do for a write whose caller can use smaller objects. It may return objectstore.ErrTooLarge.
func (s Store) DoUnlessTooLarge(ctx context.Context, key string, attempt func(ctx context.Context) error) error {
	return doUntilError(ctx, key, objectstore.ErrTooLarge, s.Do, attempt)
}

// Copy copies an object within the store. It may also return objectstore.ErrCopyUnsupported, or ErrUnreadable
// if the copy keeps failing while the store is available. After either, the caller must upload the content.
func (s Store) Copy(ctx context.Context, sourceKey, targetKey string, sourceDigest []byte) (digest []byte, err error) {
	s.CountsAnyFailure = true
	err = doUntilError(ctx, sourceKey, objectstore.ErrCopyUnsupported, s.DoRead, func(ctx context.Context) (err error) {
		digest, err = s.Store.Copy(ctx, sourceKey, targetKey, sourceDigest)
		return err
	})
	return digest, err
}

// doUntilError calls repeat, which is Do or DoRead, and also ends at an error that matches errFinal.
func doUntilError(ctx context.Context, key string, errFinal error, repeat func(context.Context, string, func(context.Context) error) error, attempt func(context.Context) error) error {
	var finalErr error
	err := repeat(ctx, key, func(ctx context.Context) error {
		err := attempt(ctx)
		if errors.Is(err, errFinal) {
			finalErr, err = err, nil
		}
		return err
	})
	return cmp.Or(err, finalErr)
}
