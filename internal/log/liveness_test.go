package log

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestDistantFollowerJoinsCoreThatHasLostTheStore(t *testing.T) {
	t.Parallel()
	scenario := scaleScenario{memberCount: 8, writeRate: 50, duration: 15 * time.Second, countsPendingReads: true, inject: func(c *faultyCluster) {
		// The member that is the last to verify the tail may leave the core instead of the highest ID.
		core := c.listCoreMembers()
		require.Len(t, core, 7)
		distantID := uint64(1 + slices.IndexFunc(c.members, func(member *testMember) bool { return !slices.Contains(core, member) }))
		c.drawDelay = func(senderID, receiverID uint64) time.Duration {
			if senderID == distantID || receiverID == distantID {
				return 25 * time.Millisecond
			}
			return 0
		}
		c.simulation.AfterFunc(4*time.Second, func() {
			for _, member := range core {
				member.store.Outage = simstore.OutageRefuse
			}
		})
	}}
	require.Less(t, measureScale(t, scenario, 1)["write-p100-ms"], 3000.0)
	for seed := range uint64(64) {
		require.Zero(t, measureScale(t, scenario, seed)["pending-reads"], "seed %d", seed)
	}
}

func TestMemberWithoutStoreReadsThroughIdlePeers(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.members[0].startRead()
		c.sleep(ctx, 2*time.Second)
		c.members[0].store.Outage = simstore.OutageRefuse
		c.sleep(ctx, 10*time.Second)
		c.resetMeasurements()
		c.members[0].startRead()
		c.sleep(ctx, 200*time.Millisecond)
		requireAllCompleted(t, c.members)
		c.sleep(ctx, 10*time.Second)
	})
	require.Len(t, c.bucket.ListKeys(logformat.KeyPrefix), 1)
}

func TestReplayDoesNotFloodSlowLink(t *testing.T) {
	t.Parallel()
	const entryCount, entryTime = 50, 400 * time.Millisecond
	c := newTestCluster(t, 1)
	c.storeLog(entryCount)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		var idleAt time.Duration
		c.members[0].store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if _, exists := c.bucket.Lookup(key); !exists || operation != simstore.OperationGet || key == cluster.IdentityKey {
				return nil
			}
			idleAt = max(idleAt, c.simulation.Now()) + entryTime
			return &simstore.Outcome{ResponseDelay: idleAt - c.simulation.Now()}
		}
		c.members[0].startRead()
		c.sleep(ctx, 2*entryCount*entryTime)
		requireAllCompleted(t, c.members)
	})
}

// measureUnlinkedWrites returns a percentile of the write latency, in milliseconds, at 2 writes a second on each member.
func measureUnlinkedWrites(t *testing.T, memberCount int, seed uint64, percentile float64) float64 {
	c := newTestCluster(t, seed)
	c.adjustConfig = func(config *Config) { config.Transport = nil }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, memberCount)
		c.sleep(ctx, time.Second)
		c.runLoad(ctx, 40*time.Second, 2, 0)
		c.sleep(ctx, RetryPeriod)
	})
	var latencies []time.Duration
	for _, member := range c.members {
		latencies = slices.Concat(latencies, member.writeLatencies, slices.Repeat([]time.Duration{RetryPeriod}, len(member.writeStartedAt)))
	}
	return computePercentile(latencies, percentile)
}

// callTimeoutMilliseconds is when a client's write fails.
const callTimeoutMilliseconds = 7000.0

func TestWritesOf24UnlinkedMembersDoNotTimeOut(t *testing.T) {
	t.Parallel()
	require.Less(t, measureUnlinkedWrites(t, 24, 0, 99.5), callTimeoutMilliseconds)
}

func TestWritesOf35UnlinkedMembersDoNotTimeOut(t *testing.T) {
	t.Parallel()
	require.Less(t, measureUnlinkedWrites(t, 35, 0, 99.5), callTimeoutMilliseconds)
}

func TestSlowestWriteOf35UnlinkedMembersDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	expectedFailure := knownbug.ExpectFailure(t, "1.22")
	for seed := range uint64(6) {
		if !assert.Less(expectedFailure, measureUnlinkedWrites(t, 35, seed, 100), callTimeoutMilliseconds, "seed %d", seed) {
			return
		}
	}
}

func TestStalledMemberBoundsBatchesOfItsPeers(t *testing.T) {
	const batchBytes = 256 << 10
	p := newProtocol(Config{MemberID: 1, SegmentSize: 1024, Tuning: Tuning{BufferBytes: 8 << 20}}, newTestCluster(t, 1).simulation, &intake{}, 1)
	p.setPeers([]Peer{{ID: 2}})
	p.isConsumerFull = true
	payload := make([]byte, batchBytes)
	for position := uint64(1); position <= peerWindow; position++ {
		entry := logformat.Entry{Position: position, ClaimantID: 2, Batches: []logformat.Batch{{ID: logformat.BatchID{Incarnation: 2, Sequence: position}, Payload: payload}}}
		object := logformat.EncodeEntry(entry, p.clusterID)
		entry.Checksum = logformat.ReadChecksum(object)
		p.receive(2, []message{
			proposal{target: position, batches: entry.Batches}, update{batches: entry.Batches},
			batchResponse{position: position, batches: entry.Batches}, entryResponse{position, object},
		}[position%4])
		p.receive(2, describeEntry(entry))
		p.commitPrefix()
	}
	require.LessOrEqual(t, len(p.pool.batches), logformat.ClaimWindow+1)
	require.True(t, p.slots[peerWindow].isOccupied)
}

func TestClonesOfOneMemberShareThePutBudget(t *testing.T) {
	assertClonesSharePutBudget(t, 3)
}

func TestManyClonesOfOneMemberShareThePutBudget(t *testing.T) {
	assertClonesSharePutBudget(t, 7)
}

func assertClonesSharePutBudget(t *testing.T, cloneCount int) {
	const seconds = 5
	c := newTestCluster(t, 1)
	c.tuning.PutBudget = 30
	c.adjustConfig = func(config *Config) { config.Transport, config.MemberID = nil, 1 }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, cloneCount)
		c.runLoad(ctx, seconds*time.Second, 200, 0)
	})
	assert.Less(t, c.bucket.RequestCounts[simstore.OperationCreate], 2*c.tuning.PutBudget*seconds)
}

// At the default budget, the limiters' initial bursts need no allowance.
func TestClonesStayWithinTheDefaultPutBudget(t *testing.T) {
	t.Parallel()
	const seconds = 10
	for _, cloneCount := range []int{5, 7, 12} {
		c := newTestCluster(t, 1)
		c.tuning.PutBudget = DefaultPutBudget
		c.adjustConfig = func(config *Config) { config.Transport, config.MemberID = nil, 1 }
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, cloneCount)
			c.runLoad(ctx, seconds*time.Second, 200, 0)
		})
		assert.Less(t, c.bucket.RequestCounts[simstore.OperationCreate], DefaultPutBudget*seconds, "%d clones", cloneCount)
	}
}

// A clone is counted only once it wins a race.
func TestClonesThatSeldomWinStayWithinTheDefaultPutBudget(t *testing.T) {
	t.Parallel()
	const seconds = 5
	c := newTestCluster(t, 0)
	c.tuning.PutBudget = DefaultPutBudget
	c.bucket.DrawLatency = func() time.Duration { return c.drawDuration(20*time.Millisecond, 40*time.Millisecond) }
	c.adjustConfig = func(config *Config) { config.Transport, config.MemberID = nil, 1 }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 12)
		for index, member := range c.members {
			putDelay := 75 * time.Millisecond
			if index == 0 {
				putDelay = 35 * time.Millisecond
			}
			member.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
				if operation != simstore.OperationCreate {
					return nil
				}
				return &simstore.Outcome{CommitDelay: putDelay}
			}
		}
		c.runLoad(ctx, seconds*time.Second, 200, 0)
	})
	assert.Less(knownbug.ExpectFailure(t, "8.7"), c.bucket.RequestCounts[simstore.OperationCreate], DefaultPutBudget*seconds)
}

func TestRestartedClonesAreNotCountedForever(t *testing.T) {
	const restartInterval = 30 * time.Second
	c := newContention()
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		c.observeForeignEntry(1, now)
		c.observeCloneEntry(&logformat.Entry{Batches: []logformat.Batch{{ID: logformat.BatchID{Incarnation: uint64(now/restartInterval) + 100, Sequence: 1}}}}, now)
		require.LessOrEqual(t, c.countForeignClaimants(now), 3, "claimants after %v", now)
	}
	require.Len(t, c.cloneIncarnations, 3)
}

func TestSlowListingVerifiesTailAtItsFirstAnswer(t *testing.T) {
	const listingTime = 10 * time.Second
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
			if operation == simstore.OperationList {
				return &simstore.Outcome{CommitDelay: listingTime}
			}
			return nil
		}
		c.members[0].startRead()
		c.sleep(ctx, listingTime+500*time.Millisecond) // The listing's round trip and a probe follow its delay.
		requireAllCompleted(t, c.members)
	})
}
