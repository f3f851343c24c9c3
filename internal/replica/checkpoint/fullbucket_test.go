package checkpoint

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestOnlyReconcileUnlessFullFailsInFullBucket(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		key := FormatVerifiedKey(cluster.addCheckpoints(ctx, 2).ID)
		cluster.bucket.Remove(key)
		log, endTime := testLog{cluster, cluster.simulation.Process}, cluster.simulation.Now()+time.Minute
		cluster.repository.store.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
			if operation == simstore.OperationPut && cluster.simulation.Now() < endTime {
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrFull}
			}
			return nil
		}
		require.ErrorIs(t, cluster.repository.ReconcileUnlessFull(ctx, log, cluster.catalog), objectstore.ErrFull)
		require.NoError(t, cluster.repository.Reconcile(ctx, log, cluster.catalog))
		require.Len(t, cluster.bucket.ListKeys(key), 1)
	})
}
