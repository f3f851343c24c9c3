package retry_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
)

// promptStore answers the probes of a retry.Store.
type promptStore struct{ objectstore.Store }

func (promptStore) Get(context.Context, string) ([]byte, error) { return nil, nil }

type attemptFunc = func(context.Context) error

// runUrgently runs test for each retry policy, in simulated time. measureRequest returns the duration of a request that must succeed.
func runUrgently(t *testing.T, test func(t *testing.T, urgency *retry.Urgency, measureRequest func(attemptFunc) time.Duration)) {
	store := retry.Store{
		Scheduler: scheduler.System{}, Store: promptStore{}, Clock: new(storeclock.Clock), Logger: slog.New(slog.DiscardHandler),
		Timeout: retry.BoundedAttemptTimeout, CountsAnyFailure: true, UnreadableFailureCount: 2,
	}
	for name, repeat := range map[string]func(context.Context, attemptFunc) error{
		"DoBounded": retry.DoBounded,
		"DoRead":    func(ctx context.Context, attempt attemptFunc) error { return store.DoRead(ctx, "key", attempt) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var urgency retry.Urgency
				urgency.ActivateFor(time.Minute)
				test(t, &urgency, func(attempt attemptFunc) time.Duration {
					startTime := time.Now()
					require.NoError(t, repeat(retry.WithUrgency(t.Context(), &urgency), attempt))
					return time.Since(startTime)
				})
			})
		})
	}
}

func loseFirstResponse() attemptFunc {
	attemptCount := 0
	return func(ctx context.Context) error {
		if attemptCount++; attemptCount == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}
}

func TestLostResponseCostsLittleOnlyWhileUrgent(t *testing.T) {
	runUrgently(t, func(t *testing.T, urgency *retry.Urgency, measureRequest func(attemptFunc) time.Duration) {
		assert.Less(t, measureRequest(loseFirstResponse()), 500*time.Millisecond)
		time.Sleep(time.Minute)
		assert.Greater(t, measureRequest(loseFirstResponse()), retry.BoundedAttemptTimeout)
		urgency.ActivateFor(time.Minute)
		urgency.Deactivate()
		assert.Greater(t, measureRequest(loseFirstResponse()), retry.BoundedAttemptTimeout)
	})
}

func TestUrgentRequestsAdaptToSlowStore(t *testing.T) {
	const latency = 2 * time.Second
	runUrgently(t, func(t *testing.T, _ *retry.Urgency, measureRequest func(attemptFunc) time.Duration) {
		respondSlowly := func(ctx context.Context) error { return scheduler.System{}.Sleep(ctx, latency) }
		assert.Less(t, measureRequest(respondSlowly), 3*latency)
		assert.Equal(t, latency, measureRequest(respondSlowly))
	})
}

func TestUrgentBoundedRequestPollsDuringConflict(t *testing.T) {
	for _, conflictDuration := range []time.Duration{time.Second, 3 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var urgency retry.Urgency
			urgency.ActivateFor(time.Minute)
			startTime := time.Now()
			err := retry.DoBounded(retry.WithUrgency(t.Context(), &urgency), func(context.Context) error {
				if time.Since(startTime) < conflictDuration {
					return objectstore.ErrConflict
				}
				return nil
			})
			if conflictDuration == time.Hour {
				assert.ErrorIs(t, err, objectstore.ErrUnavailable)
			} else {
				assert.NoError(t, err)
				assert.Less(t, time.Since(startTime), conflictDuration+100*time.Millisecond)
			}
		})
	}
}
