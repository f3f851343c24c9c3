package retry_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const timeout = 5 * time.Second

func runWithStore(t *testing.T, test func(ctx context.Context, store retry.Store, client *simstore.Client)) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	client := simstore.NewBucket(simulation).NewClient(simulation.Process)
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		test(ctx, retry.Store{Scheduler: simulation.Process, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), Timeout: timeout}, client)
	}))
}

func TestRecoveryTimeDoesNotGrowWithOutage(t *testing.T) {
	for outageDuration := time.Second; outageDuration < 5*time.Minute; outageDuration += 7 * time.Second {
		runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
			client.Outage = simstore.OutageDropRequests
			store.Scheduler.Go(func() {
				_ = store.Scheduler.Sleep(ctx, outageDuration) // The context outlives the outage.
				client.Outage = simstore.OutageNone
			})
			require.NoError(t, store.Put(ctx, "key", nil))
			assert.Less(t, store.Scheduler.Now()-outageDuration, 2*timeout, "simulated time after an outage of %v", outageDuration)
		})
	}
}

func TestLostProbeDoesNotDelayRetry(t *testing.T) {
	const outageDuration = 1500 * time.Millisecond
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		store.Timeout, client.Outage = time.Second, simstore.OutageDropRequests
		store.Scheduler.Go(func() {
			_ = store.Scheduler.Sleep(ctx, outageDuration) // The context outlives the outage.
			client.Outage = simstore.OutageNone
		})
		require.NoError(t, store.Put(ctx, "key", nil))
		assert.Less(t, store.Scheduler.Now(), outageDuration+store.Timeout)
	})
}

func TestTimeoutGrowsForSlowObject(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key == "large" {
				return &simstore.Outcome{ResponseDelay: 10 * timeout}
			}
			return nil
		}
		ctx, cancel := store.Scheduler.WithTimeout(ctx, 40*timeout)
		defer cancel()
		require.NoError(t, store.Put(ctx, "large", nil))
	})
}
