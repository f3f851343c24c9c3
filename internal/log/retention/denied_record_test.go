package retention

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// denyRetirementRecord retires three segments, and then denies every request for the second record until endTime.
func (f fixture) denyRetirementRecord(ctx context.Context) (collector *Collector, endTime time.Duration) {
	collector = f.newChecksumCollector(ctx, 20)
	f.collectAll(ctx, collector, 12)
	endTime = f.simulation.Now() + 10*time.Minute
	collector.config.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if f.simulation.Now() < endTime && operation != simstore.OperationList && key == logstore.FormatRetirementKey(1) {
			return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrAccessDenied}
		}
		return nil
	}
	return collector, endTime
}

func TestListedRetirementRecordNeedsNoRead(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector, endTime := f.denyRetirementRecord(ctx)
		isRetired, err := collector.logStore.IsRetired(ctx, testSegmentSize)
		require.NoError(t, err)
		assert.True(t, isRetired)
		assert.Less(t, f.simulation.Now(), endTime)
	})
}

func TestDeniedRetirementRecordBlocksNoSweep(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector, endTime := f.denyRetirementRecord(ctx)
		f.bucket.Set(logformat.FormatKey(testSegmentSize), []byte("late PUT"))
		f.bucket.Set(logformat.FormatKey(2*testSegmentSize), []byte("late PUT"))
		f.runSweep(ctx, collector, 12)
		assert.Less(t, f.simulation.Now(), endTime)
		assert.NotEmpty(t, f.bucket.ListKeys(logformat.FormatKey(testSegmentSize)))
		assert.Empty(t, f.bucket.ListKeys(logformat.FormatKey(2*testSegmentSize)))
	})
}

// collectBesideDeniedRetirementRecords collects three segments of pageSize positions for 5 minutes, during
// which the store denies the PUTs under deniedPrefixes.
func (f fixture) collectBesideDeniedRetirementRecords(ctx context.Context, deniedPrefixes ...string) *Collector {
	return f.collectSegmentsWithDenials(ctx, 3, 5*time.Minute, deniedPrefixes)
}

func (f fixture) collectSegmentsWithDenials(ctx context.Context, segmentCount uint64, duration time.Duration, deniedPrefixes []string) *Collector {
	floor := segmentCount * pageSize
	collector := f.newChecksumCollector(ctx, floor)
	collector.logStore = f.newLogStore(f.client, pageSize)
	client := collector.config.Store.(*simstore.Client)
	client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation == simstore.OperationPut && slices.ContainsFunc(deniedPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrAccessDenied}
		}
		return nil
	}
	ctx, cancel := f.simulation.WithTimeout(ctx, duration)
	defer cancel()
	for f.simulation.Sleep(ctx, time.Second) == nil {
		if collector.IsDue(floor) {
			_ = collector.Collect(ctx, floor) // It fails only when ctx ends.
		}
	}
	client.Intercept = nil
	return collector
}

func TestDeniedRetirementRecordBlocksNoCollection(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.collectBesideDeniedRetirementRecords(ctx, logstore.FormatRetirementKey(1))
		require.Equal(t, []string{logstore.FormatRetirementKey(0), logstore.FormatRetirementKey(2)}, f.bucket.ListKeys(logstore.RetirementPrefix))
		var expectedKeys []string
		for _, position := range append(collector.listSegmentPositions(1), 3*pageSize) {
			expectedKeys = append(expectedKeys, logformat.FormatKey(position))
		}
		require.Equal(t, expectedKeys, f.bucket.ListKeys(logformat.KeyPrefix))
		f.runSweep(ctx, collector, 3*pageSize)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
	})
}

func TestAdjacentDeniedRetirementRecordsBlockNoCollection(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.collectBesideDeniedRetirementRecords(ctx, logstore.FormatRetirementKey(0), logstore.FormatRetirementKey(1))
		require.Equal(t, []string{logstore.FormatRetirementKey(2)}, f.bucket.ListKeys(logstore.RetirementPrefix))
		require.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 2*pageSize, "the entries of the denied segments, and the last one")
		f.runSweep(ctx, collector, 3*pageSize)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
	})
}

func TestManyAdjacentDeniedRetirementRecordsBlockNoCollection(t *testing.T) {
	var deniedKeys []string
	for segment := range uint64(maxSkippedSegmentCount + 1) {
		deniedKeys = append(deniedKeys, logstore.FormatRetirementKey(segment))
	}
	for deniedCount, reporter := range map[uint64]assert.TestingT{maxSkippedSegmentCount: t, maxSkippedSegmentCount + 1: knownbug.ExpectFailure(t, "1.43")} {
		runFixture(t, 1, func(ctx context.Context, f fixture) {
			f.collectSegmentsWithDenials(ctx, deniedCount+1, 15*time.Minute, deniedKeys[:deniedCount])
			assert.Equal(reporter, []string{logstore.FormatRetirementKey(deniedCount)}, f.bucket.ListKeys(logstore.RetirementPrefix))
		})
	}
}

func TestDenialOfAllRetirementRecordsSkipsNoSegment(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.collectBesideDeniedRetirementRecords(ctx, logstore.RetirementPrefix)
		require.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 3*pageSize)
		f.sleepFor(ctx, time.Minute)
		f.collectAll(ctx, collector, 3*pageSize)
		assert.Len(t, f.bucket.ListKeys(logstore.RetirementPrefix), 3)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
	})
}
