package retention

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestPinOfFirstSegmentIsFoundOnStoreWithDirectories(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.bucket.SkipsNamedDirectory = true
		require.True(t, f.acquirePin(ctx, f.newPins(), 0))
		require.NoError(t, f.newCollector().Collect(ctx, 8))
		assert.Equal(t, "ttt----eeeeeeeeeeeee", f.describeLog())
	})
}

func TestEmptyListingDoesNotHideRetirement(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		require.NoError(t, f.newCollector().Collect(ctx, 8))
		f.client.Intercept = func(simstore.Operation, string) *simstore.Outcome { return &simstore.Outcome{IsListingEmpty: true} }
		isRetired, err := IsRetired(ctx, f.newPins().store, 1)
		require.NoError(t, err)
		assert.True(t, isRetired)
	})
}

func TestEveryCollectedSegmentIsConfirmedAsRetired(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.newCollector()
		segmentSize := collector.config.SegmentSize
		require.NoError(t, collector.Collect(ctx, 2*segmentSize))
		for segment := range uint64(3) {
			isRetired, err := f.newPins().ConfirmRetirement(ctx, segment, segmentSize)
			require.NoError(t, err)
			assert.Equal(t, segment < 2, isRetired, "segment %d", segment)
		}
	})
}
