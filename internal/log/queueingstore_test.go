package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// limitStoreCapacity makes the store serve requests in order, and answer late instead of refusing any.
func (c *testCluster) limitStoreCapacity(requestsPerSecond int) {
	var busyUntil time.Duration
	for _, member := range c.members {
		member.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			busyUntil = max(busyUntil, c.simulation.Now()) + time.Second/time.Duration(requestsPerSecond)
			return &simstore.Outcome{CommitDelay: busyUntil - c.simulation.Now()}
		}
	}
}

// The budget allows over 1,000 requests a second. At that rate the store's queue grows until no write commits.
func TestRequestRateFollowsStoreThatQueues(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.limitStoreCapacity(150)
		c.runLoad(ctx, 10*time.Second, 50, 50)
		c.resetMeasurements()
		c.runLoad(ctx, 10*time.Second, 50, 50)
		c.sleep(ctx, 5*time.Second)
	})
	requireAllCompleted(t, c.members)
	for _, member := range c.members {
		require.Less(t, computePercentile(member.writeLatencies, 99), 3000.0, "write p99 in ms")
	}
}

// The first second of requests fills the queue for longer than integrity.TailTimeout, and the polls that follow would keep it full.
func TestWritesCommitOnAStoreOfVerySmallCapacity(t *testing.T) {
	for _, test := range []struct{ memberCount, requestsPerSecond int }{{3, 50}, {7, 100}} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(test, seed), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, seed)
				c.run(func(ctx context.Context) {
					c.startMembers(ctx, test.memberCount)
					c.runLoad(ctx, 2*time.Second, 20, 20)
					c.limitStoreCapacity(test.requestsPerSecond)
					c.runLoad(ctx, 40*time.Second, 20, 20)
					for _, member := range c.members {
						clear(member.writeStartedAt) // A write that has waited for RetryPeriod is dropped.
					}
					c.resetMeasurements()
					c.runLoad(ctx, 40*time.Second, 20, 20)
					c.sleep(ctx, 5*time.Second)
				})
				requireAllCompleted(t, c.members)
				require.Less(t, findSlowestCall(c.members), 5*time.Second, "simulated time")
			})
		}
	}
}
