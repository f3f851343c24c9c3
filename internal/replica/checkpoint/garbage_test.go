package checkpoint

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestListingIsDeletedBeforeItsFiles(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		id := cluster.addCheckpoints(ctx, 1).ID
		require.NoError(t, cluster.repository.Reconcile(ctx, testLog{cluster, cluster.simulation.Process}, cluster.catalog))
		cluster.addCheckpoints(ctx, 2)
		deletionTimes := map[string]time.Duration{}
		cluster.bucket.OnMutation = func(mutation simstore.Mutation) {
			if mutation.Operation == simstore.OperationDelete {
				deletionTimes[mutation.Key] = cluster.simulation.Now()
			}
		}
		cluster.collectGarbage(ctx)
		require.Contains(t, deletionTimes, FormatVerifiedKey(id))
		require.Less(t, deletionTimes[FormatVerifiedKey(id)], deletionTimes[formatManifestKey(id)])
	})
}
