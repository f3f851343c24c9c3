package checkpoint

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// addRetained replaces every member's files count times, and retains every second checkpoint.
func (c *testCluster) addRetained(ctx context.Context, count int) (retained []catalog.Checkpoint) {
	for range count {
		for _, member := range c.members {
			clear(member.files)
		}
		c.addCheckpoints(ctx, 1)
		for _, verified := range c.catalog.Verified {
			if verified.ID%2 == 0 && c.catalog.Apply(catalog.Operation{Kind: catalog.Retain, ID: verified.ID}, 0) {
				retained = append(retained, verified)
			}
		}
		c.collectGarbage(ctx)
	}
	return retained
}

func TestRetainedCheckpointsOutliveStaleCollectorsUntilReleased(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		cluster.addCheckpoints(ctx, 2)
		stale := cluster.catalog
		retained := cluster.addRetained(ctx, 8)
		require.Len(t, retained, 4)
		_ = cluster.repository.Reconcile(ctx, testLog{cluster, cluster.simulation.Process}, stale) // It misses a dropped manifest.
		assert.Len(t, cluster.bucket.ListKeys(verifiedPrefix), 2)
		assert.Len(t, cluster.bucket.ListKeys(retainedPrefix), len(retained))
		for len(retained) > 0 {
			for _, checkpoint := range retained {
				require.NoError(t, cluster.restoreCheckpoint(ctx, checkpoint))
			}
			require.True(t, cluster.catalog.Apply(catalog.Operation{Kind: catalog.Release, ID: retained[0].ID}, 0))
			retained = retained[1:]
			cluster.collectGarbage(ctx)
		}
		cluster.requireNoGarbage(ctx)
	})
}

func TestReconcileAndUploadListPartOfLargeWindow(t *testing.T) {
	const garbageCount = 5 * minListingLength
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		cluster.addRetained(ctx, 8)
		for index := range garbageCount {
			cluster.bucket.Set(fmt.Sprintf("%slate.sst.%06d", formatDataPrefix(1), index), nil)
		}
		countListings := func(client *simstore.Client) int { return client.RequestCounts[simstore.OperationList] }
		previousCount := countListings(cluster.members[0].client) + countListings(cluster.members[1].client)
		cluster.addCheckpoints(ctx, 1)
		assert.Equal(t, previousCount+1, countListings(cluster.members[0].client)+countListings(cluster.members[1].client))

		client := cluster.bucket.NewClient(cluster.simulation.Process)
		cluster.repository = newRepository(cluster.simulation.Process, client)
		for range garbageCount/minListingLength + 2 {
			previousCount = countListings(client)
			cluster.collectGarbage(ctx)
			assert.LessOrEqual(t, countListings(client)-previousCount, minListingLength/1000+2)
		}
		assert.Empty(t, cluster.bucket.ListKeys(formatDataPrefix(1)))
	})
}
