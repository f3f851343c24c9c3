package retention

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (f fixture) countRequests() (count int) {
	for _, operationCount := range f.client.RequestCounts {
		count += operationCount
	}
	return count
}

// collectAll runs Collect until nothing is due.
func (f fixture) collectAll(ctx context.Context, collector *Collector, floor uint64) {
	for collector.IsDue(floor) {
		require.NoError(f.t, collector.Collect(ctx, floor))
	}
}

// addDeadMembers retires three segments for each member, and leaves its pins and tombstones in two of them.
func (f fixture) addDeadMembers(count uint64) (floor uint64) {
	for segment := range 3 * count {
		f.bucket.Set(logstore.FormatRetirementKey(segment), nil)
		if segment%3 != 0 {
			f.bucket.Set(formatPinPrefix(segment)+"dead", nil)
			for offset := range uint64(testSegmentSize) {
				f.bucket.Set(logformat.FormatKey(segment*testSegmentSize+offset), nil)
			}
		}
	}
	return 3 * count * testSegmentSize
}

func TestCollectorOutpacesLogWithSmallestSegments(t *testing.T) {
	// The default PUT budget lets two racers open 125 positions a second.
	const positionCount, maxLogRate = 20_000, 125
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		for position := range uint64(positionCount) {
			f.bucket.Set(logformat.FormatKey(position+1), []byte("entry"))
		}
		f.sleepFor(ctx, 2*testRetention)
		f.bucket.DrawLatency = func() time.Duration { return 80 * time.Millisecond }
		f.bucket.Faults.LostRequest = 0.01
		collector, startTime := f.newCollector(), f.simulation.Now()
		f.collectAll(ctx, collector, positionCount)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
		assert.Less(t, f.simulation.Now()-startTime, positionCount/maxLogRate*time.Second/2, "simulated time")
	})
}

func TestSegmentInRetirementRecordGapIsMarkedBeforeItIsCleared(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.bucket.Set(logstore.FormatRetirementKey(2), nil)
		f.bucket.Set(logstore.RetirementPrefix+"foreign", nil)
		pins := f.newPins()
		for segment, expected := range []bool{true, true, true, false} {
			isRetired, err := pins.logStore.IsRetired(ctx, uint64(segment)*testSegmentSize+1)
			require.NoError(t, err)
			assert.Equal(t, expected, isRetired, "segment %d", segment)
		}
		require.True(t, f.acquirePin(ctx, pins, 1))
		f.runSweep(ctx, f.newCollector(), 12)
		assert.Equal(t, "---tttt----eeeeeeeee", f.describeLog())
		assert.False(t, f.acquirePin(ctx, pins, 0))
	})
}

func TestCountRetiredFindsHighestRetirementRecord(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		for expected := range uint64(70) {
			count, err := f.newPins().logStore.CountRetiredSegments(ctx)
			require.NoError(t, err)
			require.Equal(t, expected, count)
			f.bucket.Set(logstore.FormatRetirementKey(expected), nil)
		}
	})
}

func TestPinBehindManyOthersIsFound(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		for index := range 5 * pageSize {
			f.bucket.Set(fmt.Sprint(formatPinPrefix(1), index), nil)
		}
		f.bucket.Set(formatPinPrefix(3)+"pin", nil)
		require.NoError(t, f.newCollector().Collect(ctx, 20))
		assert.Equal(t, "---tttt----tttt----e", f.describeLog())
		assert.LessOrEqual(t, f.client.RequestCounts[simstore.OperationList], 4)
	})
}

func TestSweepCostIsIndependentOfDeadMemberCount(t *testing.T) {
	for _, deadCount := range []uint64{3_000, 10_000} {
		runFixture(t, 1, func(ctx context.Context, f fixture) {
			floor := f.addDeadMembers(deadCount)
			tombstoneCount := int(2 * deadCount * testSegmentSize)
			recentKey := logformat.FormatKey(floor - 3*testSegmentSize)
			f.bucket.Set(recentKey, []byte("late PUT"))
			collector := f.newCollector()
			f.runSweep(ctx, collector, floor)
			_, exists := f.bucket.Lookup(recentKey)
			assert.False(t, exists)
			assert.Less(t, f.countRequests(), 100, "%d dead members", deadCount)

			// Successive sweeps find old garbage wherever it is.
			for segment := uint64(3); segment < 3*deadCount; segment += 300 {
				f.bucket.Set(logformat.FormatKey(segment*testSegmentSize), []byte("late PUT"))
			}
			for range 2 * (tombstoneCount/(pagesPerPass*pageSize) + 1) {
				f.runSweep(ctx, collector, floor)
			}
			assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), tombstoneCount)
		})
	}
}

func TestStepIsBoundedInLargePinnedSegment(t *testing.T) {
	const segmentSize = 3 * maxTombstonesPerStep
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		config := f.newCollector().config
		config.LogStore = f.newLogStore(f.client, segmentSize)
		collector := NewCollector(config)
		f.bucket.Set(formatPinPrefix(0)+"dead", nil)
		require.NoError(t, collector.Collect(ctx, segmentSize))
		assert.Less(t, f.countRequests(), maxTombstonesPerStep+10)
		f.collectAll(ctx, collector, segmentSize)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), segmentSize-1)
	})
}

// futureStore lists every object as modified a year from now.
type futureStore struct{ *simstore.Client }

func (s futureStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	objects, err := s.Client.ListAfter(ctx, prefix, afterKey, limit)
	for index := range objects {
		objects[index].LastModified = s.EstimateTime().AddDate(1, 0, 0)
	}
	return objects, err
}

func TestEntriesFromTheFutureWaitForOneRetention(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		config := f.newCollector().config
		config.LogStore = f.newLogStore(futureStore{f.client}, testSegmentSize)
		collector := NewCollector(config)
		f.collectAll(ctx, collector, 16)
		assert.Equal(t, "eeeeeeeeeeeeeeeeeeee", f.describeLog())
		f.sleepFor(ctx, testRetention)
		f.collectAll(ctx, collector, 16)
		assert.Equal(t, "---------------eeeee", f.describeLog())
	})
}
