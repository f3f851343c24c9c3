package retention

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// denyMarker retires three segments, and then denies every request for the second marker until endTime.
func (f fixture) denyMarker(ctx context.Context) (collector *Collector, endTime time.Duration) {
	collector = f.newChecksumCollector(ctx, 20)
	f.collectAll(ctx, collector, 12)
	endTime = f.simulation.Now() + 10*time.Minute
	collector.config.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if f.simulation.Now() < endTime && operation != simstore.OperationList && key == formatRetiredKey(1) {
			return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrAccessDenied}
		}
		return nil
	}
	return collector, endTime
}

func TestListedMarkerNeedsNoRead(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector, endTime := f.denyMarker(ctx)
		isRetired, err := IsRetired(ctx, collector.store, 1)
		require.NoError(t, err)
		assert.True(t, isRetired)
		assert.Less(t, f.simulation.Now(), endTime)
	})
}

func TestDeniedMarkerBlocksNoSweep(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector, endTime := f.denyMarker(ctx)
		f.bucket.Set(log.FormatKey(testSegmentSize), []byte("late PUT"))
		f.runSweep(ctx, collector, 12)
		assert.Less(knownbug.ExpectFailure(t, "1.43", knownbug.Always), f.simulation.Now(), endTime)
	})
}
