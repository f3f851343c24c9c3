package retention

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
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
		isRetired, err := f.newPins().logStore.IsRetired(ctx, testSegmentSize)
		require.NoError(t, err)
		assert.True(t, isRetired)
	})
}

func TestEveryCollectedSegmentIsConfirmedAsRetired(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.newCollector()
		segmentSize := collector.logStore.SegmentSize()
		require.NoError(t, collector.Collect(ctx, 2*segmentSize))
		for segment := range uint64(3) {
			isRetired, err := f.newPins().ConfirmRetirement(ctx, segment, segmentSize)
			require.NoError(t, err)
			assert.Equal(t, segment < 2, isRetired, "segment %d", segment)
		}
	})
}

func TestEmptyListingDoesNotShortenRetention(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.bucket.Set(logformat.FormatKey(7), []byte("entry"))
		f.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation != simstore.OperationList || key != logformat.KeyPrefix {
				return nil
			}
			f.client.Intercept = nil
			return &simstore.Outcome{IsListingEmpty: true}
		}
		require.NoError(t, f.newCollector().Collect(ctx, 8))
		require.Nil(t, f.client.Intercept, "no listing was empty")
		assert.Equal(t, "---eeeeeeeeeeeeeeeee", f.describeLog())
	})
}
