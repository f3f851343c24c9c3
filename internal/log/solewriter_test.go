package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// The limits are simulated times.
func TestSoleWriterWaitsForNoPeerAndReplacesOneRacer(t *testing.T) {
	const writeCount, racerCount, storeLatency = 100, 2, 30 * time.Millisecond
	c := newTestCluster(t, 1)
	c.network.MinLatency, c.network.MaxLatency = time.Millisecond, time.Millisecond+time.Microsecond
	c.bucket.DrawLatency = func() time.Duration { return storeLatency }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.members[0].writeEntries(ctx, 200) // Every member measures the store.
		c.resetMeasurements()
		c.members[0].writeEntries(ctx, writeCount)
	})
	require.InDelta(t, storeLatency.Milliseconds(), computePercentile(c.members[0].writeLatencies, 100), 0.1)
	require.InDelta(t, racerCount*writeCount, c.bucket.RequestCounts[simstore.OperationCreate], writeCount/20)
}
