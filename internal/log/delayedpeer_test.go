package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// The delay rises gradually, so the peer's entries never arrive integrity.TailTimeout apart.
func TestDelayedPeerMessagesDoNotRenewTailCheck(t *testing.T) {
	const writeInterval = 100 * time.Millisecond
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 2)
		c.runLoad(ctx, 2*time.Second, 1, 1)
		lagging, writer, startedAt := c.members[0], c.members[1], c.simulation.Now()
		getDelay := func() time.Duration { return min((c.simulation.Now()-startedAt)/3, 7*time.Second) }
		lagging.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			return &simstore.Outcome{ResponseDelay: getDelay(), Err: simstore.ErrConnectionReset}
		}
		for range 300 {
			c.network.MinLatency, c.network.MaxLatency = getDelay(), getDelay()+time.Millisecond
			writer.startWrite()
			c.sleep(ctx, writeInterval)
		}
		require.Greater(t, c.acknowledgedPosition, uint64(200))
		c.removeEntries(c.acknowledgedPosition-80, c.acknowledgedPosition-40)
		c.cutPeerLinks(1)
		lagging.store.Intercept = nil
		lagging.startRead()
		c.sleep(ctx, 30*time.Second)
	})
	require.NotContains(t, fmt.Sprint(c.members[0].runErr), "a read is served")
}
