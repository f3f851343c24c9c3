package retention

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log"
)

func formatEntryObject(position uint64) []byte { return fmt.Appendf(nil, "entry %d", position) }

// newChecksumCollector stores expired entries up to lastPosition, and returns a collector that remembers none of their checksums.
func (f fixture) newChecksumCollector(ctx context.Context, lastPosition uint64) *Collector {
	for position := uint64(1); position <= lastPosition; position++ {
		f.bucket.Set(log.FormatKey(position), formatEntryObject(position))
	}
	f.sleepFor(ctx, 2*testRetention)
	collector := f.newCollector()
	collector.config.GetEntryChecksum = func(uint64) (uint32, bool) { return 0, false }
	collector.AllowMarkerGapsAbove(0)
	return collector
}

func TestSweepOfLatePutKeepsChecksumsOfMarker(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		collector := f.newChecksumCollector(ctx, 20)
		f.collectAll(ctx, collector, 12)
		f.bucket.Set(log.FormatKey(testSegmentSize), []byte("late PUT"))
		f.runSweep(ctx, collector, 12)
		require.Empty(t, f.bucket.ListKeys(log.FormatKey(testSegmentSize)))

		checksums, err := ReadRetiredChecksums(ctx, collector.store, 1, testSegmentSize)
		require.NoError(t, err)
		require.Len(t, checksums, testSegmentSize)
		for offset, checksum := range checksums {
			assert.Equal(t, log.ReadChecksum(formatEntryObject(testSegmentSize+uint64(offset))), checksum)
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
		assert.Len(t, f.bucket.ListKeys(log.KeyPrefix), 1)
		assert.Less(t, f.simulation.Now()-startTime, positionCount/maxLogRate*time.Second*2/3, "simulated time")
	})
}
