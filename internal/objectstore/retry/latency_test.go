package retry_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestFirstAttemptOutlastsKnownLatency(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		store.Timeout = time.Second
		client.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			return &simstore.Outcome{ResponseDelay: 2500 * time.Millisecond}
		}
		require.NoError(t, store.Put(ctx, "first", nil))
		client.RequestCounts = simstore.RequestCounts{}
		require.NoError(t, store.Put(ctx, "second", nil))
		require.EqualValues(t, 1, client.RequestCounts[simstore.OperationPut])
	})
}

func TestRequestLostAfterStallKeepsItsTimeout(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		store.Timeout = 2 * time.Second
		outcomes := map[string]*simstore.Outcome{"stalled": {ResponseDelay: 4 * time.Second}, "lost": {DropResponse: true}}
		client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			defer delete(outcomes, key)
			return outcomes[key]
		}
		require.NoError(t, store.Put(ctx, "stalled", nil))
		startedAt := store.Scheduler.Now()
		store.Scheduler.Go(func() { _ = client.Put(ctx, "prompt", nil) })
		require.NoError(t, store.Put(ctx, "lost", nil))
		require.Less(t, store.Scheduler.Now()-startedAt, store.Timeout+time.Second)
	})
}
