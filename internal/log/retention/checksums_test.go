package retention

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func formatEntryObject(position uint64) []byte { return fmt.Appendf(nil, "entry %d", position) }

// newChecksumCollector stores expired entries up to lastPosition, and returns a collector that remembers none of their checksums.
func (f fixture) newChecksumCollector(ctx context.Context, lastPosition uint64) *Collector {
	for position := uint64(1); position <= lastPosition; position++ {
		f.bucket.Set(logformat.FormatKey(position), formatEntryObject(position))
	}
	f.sleepFor(ctx, 2*testRetention)
	collector := f.newCollector()
	collector.config.GetEntryChecksum = func(uint64) (uint32, bool) { return 0, false }
	return collector
}

func TestSweepOfLatePutKeepsChecksumsOfRetirementRecord(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.newChecksumCollector(ctx, 20)
		f.collectAll(ctx, collector, 12)
		f.bucket.Set(logformat.FormatKey(testSegmentSize), []byte("late PUT"))
		f.runSweep(ctx, collector, 12)
		require.Empty(t, f.bucket.ListKeys(logformat.FormatKey(testSegmentSize)))

		checksums, err := collector.logStore.ReadRetiredChecksums(ctx, 1)
		require.NoError(t, err)
		require.Len(t, checksums, testSegmentSize)
		for offset, checksum := range checksums {
			assert.Equal(t, logformat.ReadChecksum(formatEntryObject(testSegmentSize+uint64(offset))), checksum)
		}
	})
}

func TestCollectorThatReadsChecksumsOutpacesLog(t *testing.T) {
	const positionCount, maxLogRate = 20_000, 125
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.newChecksumCollector(ctx, positionCount)
		f.bucket.DrawLatency = func() time.Duration { return 80 * time.Millisecond }
		f.bucket.Faults.LostRequest = 0.01
		startTime := f.simulation.Now()
		f.collectAll(ctx, collector, positionCount)
		assert.Len(t, f.bucket.ListKeys(logformat.KeyPrefix), 1)
		assert.Less(t, f.simulation.Now()-startTime, positionCount/maxLogRate*time.Second*2/3, "simulated time")
	})
}

func TestOutageLeavesNoRetirementRecordWithoutChecksums(t *testing.T) {
	for _, duration := range []time.Duration{500 * time.Millisecond, time.Minute} {
		runFixture(t, 1, func(ctx context.Context, f fixture) {
			collector := f.newChecksumCollector(ctx, 20)
			var endTime time.Duration
			collector.config.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
				if endTime == 0 && operation == simstore.OperationGet && strings.HasPrefix(key, logformat.KeyPrefix) {
					endTime = f.simulation.Now() + duration
				}
				if f.simulation.Now() >= endTime {
					return nil
				}
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrThrottled}
			}
			f.collectAll(ctx, collector, 12)
			checksums, err := collector.logStore.ReadRetiredChecksums(ctx, 1)
			require.NoError(t, err)
			require.Len(t, checksums, testSegmentSize)
			assert.NotContains(t, checksums, uint32(0), "outage of %v", duration)
		})
	}
}

var readFaults = map[string]simstore.Outcome{
	"denied":    {Err: objectstore.ErrAccessDenied},
	"throttled": {Err: objectstore.ErrThrottled},
	"timeout":   {DropResponse: true},
}

func TestUnreadableEntryAndRetirementRecordBlockNoCollection(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(ctx context.Context, f fixture) {
				collector := f.newChecksumCollector(ctx, 20)
				endTime := f.simulation.Now() + 10*time.Minute
				collector.config.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
					if f.simulation.Now() < endTime && operation == simstore.OperationGet && (key == logformat.FormatKey(2) || key == logstore.FormatRetirementKey(1)) {
						return &fault
					}
					return nil
				}
				f.collectAll(ctx, collector, 12)
				f.bucket.Set(logformat.FormatKey(testSegmentSize), []byte("late PUT"))
				f.runSweep(ctx, collector, 12)
				assert.Equal(t, logformat.FormatKey(12), f.bucket.ListKeys(logformat.KeyPrefix)[0])
				assert.Less(t, f.simulation.Now(), endTime)
			})
		})
	}
}

func TestConcurrentTombstoneDelaysNoCollection(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector, readCount := f.newChecksumCollector(ctx, 20), 0
		collector.config.Store.(*simstore.Client).Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationGet && key == logformat.FormatKey(2) {
				f.bucket.Set(key, nil)
				readCount++
			}
			return nil
		}
		f.collectAll(ctx, collector, 12)
		assert.Equal(t, 2, readCount)
	})
}
