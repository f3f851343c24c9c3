package log

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestBusyMembersNoticeAHeadThatOverwrites(t *testing.T) {
	t.Parallel()
	c := newMirroredCluster(t, 1)
	for _, bucket := range c.logBuckets {
		// Slow PUTs are hedged, so the tail refuses some claims.
		bucket.DrawLatency = func() time.Duration {
			return time.Duration(5+100*max(c.simulation.Random.Float64()-0.8, 0)*5) * time.Millisecond
		}
	}
	hasStopped := func(member *testMember) bool { return member.runErr != nil }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.runLoad(ctx, 2*time.Second, 10, 0)
		c.logBuckets[headIndex].IgnoresCreateOnly = true
		for deadline := c.simulation.Now() + 4*integrity.SelfTestInterval; c.simulation.Now() < deadline && !slices.ContainsFunc(c.members, hasStopped); {
			c.runLoad(ctx, time.Second, 10, 0)
		}
	})
	index := slices.IndexFunc(c.members, hasStopped)
	require.GreaterOrEqual(t, index, 0, "no member has stopped")
	require.ErrorContains(t, c.members[index].runErr, "no longer enforces If-None-Match")
}

func TestLogStoreThatIsEmptiedDuringASelfTestStopsNoMember(t *testing.T) {
	t.Parallel()
	c := newMirroredCluster(t, 1)
	isEmptied := false
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		tail := c.logBuckets[tailIndex]
		c.logClients[0][tailIndex].Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if _, exists := tail.Lookup(key); exists && !isEmptied && operation == simstore.OperationCreate && objectstore.IsSelfTestKey(key) {
				isEmptied = true
				for _, key := range tail.ListKeys("") {
					tail.Remove(key)
				}
			}
			return nil
		}
		c.sleep(ctx, 10*integrity.SelfTestInterval)
		c.runLoad(ctx, time.Second, 10, 10)
		c.sleep(ctx, 2*time.Second)
	})
	require.True(t, isEmptied)
	require.NoError(t, c.members[0].runErr)
}

func TestMirroredLogServesNoDefaultReadWithoutItsOwnPrefix(t *testing.T) {
	t.Parallel()
	c := newMirroredCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.runLoad(ctx, 2*time.Second, 10, 10)
		c.bucket.Outage = simstore.OutageRefuse
		c.runLoad(ctx, 2*time.Second, 0, 10)
		c.resetMeasurements()
		c.runLoad(ctx, 5*time.Second, 0, 10)
		for _, member := range c.members {
			require.Empty(t, member.readLatencies)
		}
		c.bucket.Outage = simstore.OutageNone
		c.sleep(ctx, 5*time.Second)
	})
	requireAllCompleted(t, c.members)
}
