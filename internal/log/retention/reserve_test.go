package retention

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// refuseWrites makes the bucket full while isFull returns true.
func (f fixture) refuseWrites(isFull func(key string) bool) {
	f.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if (operation == simstore.OperationPut || operation == simstore.OperationCreate) && isFull(key) {
			return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrFull}
		}
		return nil
	}
}

func TestReserveLetsFullBucketBeTruncated(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.newCollector().KeepReserve(ctx, 1<<30)
		require.Len(t, f.bucket.ListKeys(reservePrefix), maxReserveCount)
		f.refuseWrites(func(string) bool { return len(f.bucket.ListKeys(reservePrefix)) > 0 })
		collector := f.newCollector()
		require.NoError(t, collector.Collect(ctx, 14))
		assert.Equal(t, "-----------eeeeeeeee", f.describeLog())

		f.client.Intercept = nil
		collector.KeepReserve(ctx, reserveObjectBytes+1)
		assert.Len(t, f.bucket.ListKeys(reservePrefix), 2)
		requestCounts := f.client.RequestCounts
		collector.KeepReserve(ctx, reserveObjectBytes+1)
		assert.Equal(t, requestCounts, f.client.RequestCounts)
	})
}

func TestFullBucketKeepsEntriesWithoutRetirementRecord(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.refuseWrites(func(string) bool { return true })
		collector := f.newCollector()
		f.collectAll(ctx, collector, 14)
		assert.Equal(t, "eeeeeeeeeeeeeeeeeeee", f.describeLog())

		f.client.Intercept = nil
		f.sleepFor(ctx, time.Minute)
		f.collectAll(ctx, collector, 14)
		assert.Equal(t, "-----------eeeeeeeee", f.describeLog())
	})
}

func TestRefusedTombstonesBlockNoCollection(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		require.True(t, f.acquirePin(ctx, f.newPins(), 0))
		f.refuseWrites(func(key string) bool { return key < "retired/" })
		collector := f.newCollector()
		f.collectAll(ctx, collector, 8)
		f.collectAll(ctx, collector, 14)
		assert.Equal(t, "eee--------eeeeeeeee", f.describeLog())
	})
}
