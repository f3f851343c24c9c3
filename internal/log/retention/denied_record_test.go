package retention

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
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
		f.bucket.Set(logformat.FormatKey(testSegmentSize), []byte("late PUT"))
		f.bucket.Set(logformat.FormatKey(2*testSegmentSize), []byte("late PUT"))
		f.runSweep(ctx, collector, 12)
		assert.Less(t, f.simulation.Now(), endTime)
		assert.NotEmpty(t, f.bucket.ListKeys(logformat.FormatKey(testSegmentSize)))
		assert.Empty(t, f.bucket.ListKeys(logformat.FormatKey(2*testSegmentSize)))
	})
}

// collectBesideDeniedMarkers collects three segments of pageSize positions for 5 minutes, during
// which the store denies the PUTs under deniedPrefix.
func (f fixture) collectBesideDeniedMarkers(ctx context.Context, deniedPrefix string, allowsGaps bool) *Collector {
	collector := f.newChecksumCollector(ctx, 3*pageSize)
	if collector.config.SegmentSize = pageSize; !allowsGaps {
		collector.firstConcurrentSegment = math.MaxUint64
	}
	client := collector.config.Store.(*simstore.Client)
	client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation == simstore.OperationPut && strings.HasPrefix(key, deniedPrefix) {
			return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrAccessDenied}
		}
		return nil
	}
	ctx, cancel := f.simulation.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for f.simulation.Sleep(ctx, time.Second) == nil {
		if collector.IsDue(3 * pageSize) {
			_ = collector.Collect(ctx, 3*pageSize) // It fails only when ctx ends.
		}
	}
	client.Intercept = nil
	return collector
}

func TestDeniedMarkerBlocksNoCollection(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.collectBesideDeniedMarkers(ctx, formatRetiredKey(1), true)
		require.Equal(t, []string{formatRetiredKey(0), formatRetiredKey(2)}, f.bucket.ListKeys(retiredPrefix))
		require.Equal(t, append(collector.formatSegmentKeys(1), logformat.FormatKey(3*pageSize)), f.bucket.ListKeys(logformat.KeyPrefix))
		f.runSweep(ctx, collector, 3*pageSize)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
	})
}

func TestDenialOfAllMarkersSkipsNoSegment(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.collectBesideDeniedMarkers(ctx, retiredPrefix, true)
		require.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 3*pageSize)
		f.sleepFor(ctx, time.Minute)
		f.collectAll(ctx, collector, 3*pageSize)
		assert.Len(t, f.bucket.ListKeys(retiredPrefix), 3)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
	})
}

func TestDeniedMarkerLeavesNoGapBelowFeatureVersion3(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.collectBesideDeniedMarkers(ctx, formatRetiredKey(1), false)
		assert.Equal(t, []string{formatRetiredKey(0)}, f.bucket.ListKeys(retiredPrefix))
		assert.EqualValues(knownbug.ExpectFailure(t, "1.43", knownbug.Always), 3, collector.nextSegment)
	})
}
