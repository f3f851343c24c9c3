package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// Every claim that has waited for the end of a stall is late, as the losers are on a store that locks the key.
func TestAllRacersReturnAfterStallOfStore(t *testing.T) {
	for _, stallDuration := range []time.Duration{700 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint(stallDuration), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1)
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 7)
				c.runLoad(ctx, 5*time.Second, 300, 100)
				stallEnd := c.simulation.Now() + stallDuration
				for _, member := range c.members {
					member.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
						return &simstore.Outcome{CommitDelay: max(stallEnd-c.simulation.Now(), 0)}
					}
				}
				c.runLoad(ctx, stallDuration+2*time.Second, 300, 100)
				c.resetMeasurements()
				firstPosition := c.members[0].position
				c.runLoad(ctx, 3*time.Second, 300, 100)
				t.Logf("write p50 %.0f ms, p99 %.0f ms", computePercentile(c.members[0].writeLatencies, 50), computePercentile(c.members[0].writeLatencies, 99))
				require.InDelta(t, 5, float64(c.bucket.RequestCounts[simstore.OperationCreate])/float64(c.members[0].position-firstPosition), 0.3)
			})
		})
	}
}
