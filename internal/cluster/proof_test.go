package cluster_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestOnlyAbandonedProofsAreDeleted(t *testing.T) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	simulation.TimeLimit = 24 * time.Hour
	bucket := simstore.NewBucket(simulation)
	client := bucket.NewClient(simulation)
	store := retry.Store{Scheduler: simulation, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), Timeout: time.Second}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		bucket.Set(cluster.FormatProofKey(1), nil)
		require.NoError(t, simulation.Sleep(ctx, 2*time.Hour))
		bucket.Set(cluster.FormatProofKey(2), nil)
		require.NoError(t, cluster.DeleteAbandonedProofs(ctx, store))
		assert.Equal(t, []string{cluster.FormatProofKey(2)}, bucket.ListKeys(""))
	}))
}
