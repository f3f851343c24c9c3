package log

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readWitnessesFromStore gives ListWitnesses the two round trips that it has in a replica.
func (c *testCluster) readWitnessesFromStore(config *Config) {
	config.ListWitnesses = func(ctx context.Context) ([]integrity.Witness, error) {
		store := retry.Store{Scheduler: config.Scheduler, Store: c.members[config.MemberID-1].store, Clock: config.Clock, Logger: config.Logger, Timeout: checkTimeout}
		_, _ = store.List(ctx, "members/", 0)
		witnesses := c.witnesses
		_, _ = store.Get(ctx, "members/1")
		return witnesses, ctx.Err()
	}
}

func (c *testCluster) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(c.simulation.Random.Int64N(int64(maximum-minimum)))
}

func TestCallsSucceedOnSlowStore(t *testing.T) {
	const callTimeout = 7 * time.Second
	for name, test := range map[string]struct {
		minLatency, maxLatency time.Duration
		callRate               float64
		unlinkedCount          int
		isKnownIssue           bool
	}{
		"steady latency":  {minLatency: 2400 * time.Millisecond, maxLatency: 2600 * time.Millisecond, callRate: 0.4},
		"varying latency": {minLatency: 1500 * time.Millisecond, maxLatency: 3500 * time.Millisecond, callRate: 0.4},
		"near the limit":  {minLatency: 2700 * time.Millisecond, maxLatency: 2900 * time.Millisecond, callRate: 0.4, isKnownIssue: true},
		"no peer links":   {minLatency: 1900 * time.Millisecond, maxLatency: 2100 * time.Millisecond, callRate: 10, unlinkedCount: 3, isKnownIssue: true},
	} {
		t.Run(name, func(t *testing.T) {
			var callCount, failureCount int
			for seed := range uint64(4) {
				c := newTestCluster(t, seed)
				c.adjustConfig = c.readWitnessesFromStore
				c.run(func(ctx context.Context) {
					c.startMembers(ctx, 3)
					c.cutPeerLinks(test.unlinkedCount)
					c.runLoad(ctx, 5*time.Second, test.callRate, test.callRate)
					c.bucket.DrawLatency = func() time.Duration { return c.drawDuration(test.minLatency, test.maxLatency) }
					c.runLoad(ctx, 90*time.Second, test.callRate, test.callRate)
					c.sleep(ctx, callTimeout)
				})
				for _, member := range c.members {
					require.NoError(t, member.runErr)
					latencies, pendingCount := slices.Concat(member.writeLatencies, member.readLatencies), len(member.writeStartedAt)+len(member.reads)
					callCount += len(latencies) + pendingCount
					failureCount += len(slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency < callTimeout })) + pendingCount
				}
			}
			var reporter assert.TestingT = t
			if test.isKnownIssue {
				reporter = knownbug.ExpectFailure(t, "1.30")
			}
			assert.Less(reporter, failureCount, callCount/50, "failed calls")
		})
	}
}

// The count of one seed ranges from 0 to 25, so the limit is on the mean.
func TestThrottlingSeldomExpiresTailCheck(t *testing.T) {
	const seedCount = 32
	surveyCount := 0
	for seed := range uint64(seedCount) {
		c := newTestCluster(t, seed)
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 3)
			c.runLoad(ctx, 5*time.Second, 0.4, 0.4)
			c.resetMeasurements()
			c.bucket.Faults.Throttle = 0.8
			c.runLoad(ctx, 3*time.Minute, 0.4, 0.4)
		})
		maxCount := 25
		if seed == 1 {
			maxCount = 8
		}
		require.LessOrEqual(t, c.bucket.RequestCounts[simstore.OperationList], maxCount, "surveys of seed %d", seed)
		surveyCount += c.bucket.RequestCounts[simstore.OperationList]
	}
	require.Less(t, float64(surveyCount)/seedCount, 8.0, "surveys of 3 members in 3 minutes")
}

// Requests and responses are delayed independently, so the store may evaluate none of a member's requests during an entry's life.
func TestSlowStoreHidesNoDeletedEntry(t *testing.T) {
	for seed := range uint64(300) {
		c := newTestCluster(t, seed)
		c.adjustConfig = c.readWitnessesFromStore
		c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
		isDeleted, lateClaimCount := false, 0
		c.run(func(ctx context.Context) {
			lagging, writer := c.startUnlinkedPair(ctx)
			writer.writeEntries(ctx, 1)
			var stallEnd time.Duration
			responseDelay := c.drawDuration(time.Second, 2*integrity.TailTimeout+time.Second)
			lagging.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
				if operation == simstore.OperationCreate && key == logformat.FormatKey(2) {
					if isDeleted {
						lateClaimCount++
					}
					// A deletion while a PUT is in flight is outside the guarantee.
					return &simstore.Outcome{ResponseDelay: responseDelay}
				}
				return &simstore.Outcome{CommitDelay: max(stallEnd-c.simulation.Now(), 0), ResponseDelay: responseDelay}
			}
			c.sleep(ctx, c.drawDuration(5*time.Second, 20*time.Second))
			stallEnd, responseDelay = c.simulation.Now()+c.drawDuration(0, 2*integrity.TailTimeout), c.drawDuration(0, responseDelay)
			writer.writeEntries(ctx, 5)
			c.simulation.AfterFunc(c.drawDuration(0, 4*integrity.TailTimeout), lagging.startWrite)
			c.simulation.AfterFunc(c.drawDuration(0, 2*integrity.TailTimeout), lagging.startRead)
			c.sleep(ctx, integrity.TailTimeout)
			c.removeEntries(2, 2+seed%3)
			isDeleted = true
			c.sleep(ctx, 20*time.Second)
		})
		require.NotContains(t, fmt.Sprint(c.members[0].runErr), "a read is served", "seed %d", seed)
		require.Zero(t, lateClaimCount, "claims of the deleted position, seed %d", seed)
	}
}

// Only a member record shows the entries, so a listing cannot replace the survey after the pause.
func TestPauseOnSlowStoreRequiresSurvey(t *testing.T) {
	c := newTestCluster(t, 1)
	c.adjustConfig = c.readWitnessesFromStore
	c.run(func(ctx context.Context) {
		lagging, writer := c.startUnlinkedPair(ctx)
		lagging.store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			return &simstore.Outcome{ResponseDelay: 2 * time.Second}
		}
		c.sleep(ctx, 20*time.Second)
		lagging.process.Pause()
		writer.writeEntries(ctx, 5)
		c.witnesses = []integrity.Witness{{Position: 5, WrittenAt: writer.store.EstimateTime()}}
		c.sleep(ctx, integrity.TailTimeout+100*time.Millisecond)
		c.removeEntries(1, 5)
		lagging.process.Resume()
		lagging.startRead()
		lagging.startWrite()
		c.sleep(ctx, time.Minute)
	})
	c.members[0].requireStoppedAtGap(1)
}
