package log

import (
	"context"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The response delay rises gradually, so the 404s never arrive integrity.TailTimeout apart.
func TestDelayedResponsesDoNotRenewTailCheck(t *testing.T) {
	for name, test := range map[string]struct{ responseDelay, entryAge, requestStall time.Duration }{
		"delay above integrity.TailTimeout":                 {8 * time.Second, 5 * time.Second, 0},
		"delay above integrity.TailTimeout, then one stall": {8 * time.Second, 6 * time.Second, 7 * time.Second},
		"delay below integrity.TailTimeout, then one stall": {2500 * time.Millisecond, 3100 * time.Millisecond, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
			c.run(func(ctx context.Context) {
				lagging, writer := c.startUnlinkedPair(ctx)
				startedAt := c.simulation.Now()
				lagging.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
					return &simstore.Outcome{ResponseDelay: min((c.simulation.Now()-startedAt)/3, test.responseDelay)}
				}
				c.sleep(ctx, 30*time.Second)
				if stallEnd := c.simulation.Now() + test.requestStall; test.requestStall > 0 {
					lagging.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
						return &simstore.Outcome{CommitDelay: max(stallEnd-c.simulation.Now(), 0)}
					}
				}
				for range 5 {
					writer.startWrite()
					c.sleep(ctx, 150*time.Millisecond)
				}
				require.EqualValues(t, 5, c.acknowledgedPosition)
				c.sleep(ctx, test.entryAge)
				c.removeEntries(1, 3)
				lagging.store.Intercept = nil
				lagging.startRead()
				lagging.startWrite()
				c.sleep(ctx, 500*time.Millisecond)
				require.Empty(t, lagging.writeLatencies, "acknowledged writes")
				c.sleep(ctx, 30*time.Second)
				// A delayed response may still deliver the deleted entries.
				if lagging.runErr != nil {
					require.NotContains(t, lagging.runErr.Error(), "a read is served")
				}
			})
		})
	}
}

// runCallsOnSlowStore starts a write and a read on three members, 25 s after the store's latency rose to minLatency.
func runCallsOnSlowStore(t *testing.T, seed uint64, minLatency time.Duration) []*testMember {
	c := newTestCluster(t, seed)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.runLoad(ctx, 2*time.Second, 1, 1)
		c.sleep(ctx, 500*time.Millisecond)
		c.bucket.DrawLatency = func() time.Duration {
			return minLatency + time.Duration(c.simulation.Random.IntN(200))*time.Millisecond
		}
		for _, member := range c.members {
			member.startWrite()
			member.startRead()
		}
		c.sleep(ctx, 25*time.Second) // One survey takes up to 20 s.
		for _, member := range c.members {
			clear(member.writeStartedAt) // A write that has waited for RetryPeriod is dropped.
			member.startWrite()
			member.startRead()
		}
		c.sleep(ctx, 10*time.Second)
	})
	return c.members
}

func startMemberOnSlowStore(t *testing.T, latency time.Duration) []*testMember {
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return latency }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].startRead()
		c.sleep(ctx, time.Minute)
	})
	return c.members
}

func TestStoreLatencyBelowTailTimeoutStillServes(t *testing.T) {
	requireAllCompleted(t, startMemberOnSlowStore(t, 2500*time.Millisecond))
	for seed := range uint64(8) {
		requireAllCompleted(t, runCallsOnSlowStore(t, seed, 2400*time.Millisecond))
	}
}

func TestStoreSlowerThanTailTimeoutStillServes(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "1.30")
	members := startMemberOnSlowStore(t, integrity.TailTimeout+time.Second)
	for seed := range uint64(8) {
		members = append(members, runCallsOnSlowStore(t, seed, integrity.TailTimeout+100*time.Millisecond)...)
	}
	pendingCallCount := 0
	for _, member := range members {
		require.NoError(t, member.runErr)
		require.Empty(t, member.damagedPositions)
		pendingCallCount += len(member.reads) + len(member.writeStartedAt)
	}
	assert.Zero(expected, pendingCallCount, "unanswered reads and writes")
}
