package retry_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestCopyEndsWhenUploadIsNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		outcome      simstore.Outcome
		failureCount int
		expected     error
	}{
		"transient failures": {simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}, 3, nil},
		"refusal":            {simstore.Outcome{DropRequest: true, Err: objectstore.ErrCopyUnsupported}, 1, objectstore.ErrCopyUnsupported},
		"lasting failure":    {simstore.Outcome{DropRequest: true, Err: objectstore.ErrThrottled}, 100, retry.ErrUnreadable},
		"lasting timeout":    {simstore.Outcome{DropRequest: true, DropResponse: true}, 100, retry.ErrUnreadable},
	} {
		runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
			require.NoError(t, store.Put(ctx, "cluster.json", []byte("body")))
			client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
				if key != "target" || test.failureCount == 0 {
					return nil
				}
				test.failureCount--
				return &test.outcome
			}
			_, err := store.Copy(ctx, "cluster.json", "target", nil)
			assert.ErrorIs(t, err, test.expected, name)
		})
	}
}

func TestCopyWaitsOutOutage(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		_, err := store.Copy(ctx, "cluster.json", "target", nil)
		require.ErrorIs(t, err, objectstore.ErrNotFound)
		require.NoError(t, store.Put(ctx, "cluster.json", []byte("body")))
		client.Outage = simstore.OutageDropRequests
		store.Scheduler.Go(func() {
			_ = store.Scheduler.Sleep(ctx, 10*time.Minute) // The context outlives the outage.
			client.Outage = simstore.OutageNone
		})
		_, err = store.Copy(ctx, "cluster.json", "target", nil)
		require.NoError(t, err)
		body, err := store.Get(ctx, "target")
		require.NoError(t, err)
		assert.Equal(t, "body", string(body))
	})
}
