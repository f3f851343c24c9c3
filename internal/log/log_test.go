package log

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/log/probing"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestAllRequestsCompleteUnderFaults(t *testing.T) {
	topologies := map[string]func(*testCluster){
		"connected":   func(*testCluster) {},
		"one cut off": func(c *testCluster) { c.cutPeerLinks(1) },
		"all cut off": func(c *testCluster) { c.cutPeerLinks(5) },
		"one-way": func(c *testCluster) {
			for id := range uint64(5) {
				c.network.CutLink(1, id+1)
			}
		},
		"lossy": func(c *testCluster) {
			c.network.Faults = simnetwork.Faults{Loss: 0.1, Duplication: 0.1, Delay: 0.1, MaxDelay: time.Second}
		},
	}
	for name, configure := range topologies {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				c := newTestCluster(t, seed)
				c.bucket.SplitLatency = seed%2 == 0
				c.tuning.LargeEntryBytes = int(seed / 3)
				c.bucket.Faults = simstore.Faults{
					LostRequest: 0.02, LostResponse: 0.02, ErrorBeforeCommit: 0.02, ErrorAfterCommit: 0.02,
					LateCommit: 0.02, SlowRequest: 0.01, Conflict: 0.02, Throttle: 0.01, MaxDelay: 3 * time.Second,
				}
				c.run(func(ctx context.Context) {
					c.startMembers(ctx, 5)
					configure(c)
					c.runLoad(ctx, 5*time.Second, 30, 30)
					c.sleep(ctx, 5*time.Second)
				})
				requireAllCompleted(t, c.members)
				for _, member := range c.members {
					require.Equal(t, c.members[0].position, member.position)
					require.NotEmpty(t, member.writeLatencies)
				}
			})
		}
	}
}

func TestCutOffMemberDoesNotStarve(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.cutPeerLinks(1)
		c.runLoad(ctx, 10*time.Second, 200, 20)
	})
	member := c.members[0]
	for _, startedAt := range member.writeStartedAt {
		require.Less(t, member.process.Now()-startedAt, 2*time.Second)
	}
	require.Less(t, computePercentile(member.writeLatencies, 100), 2000.0)
}

func TestSurvivorsFillPositionsOfDeadRacers(t *testing.T) {
	c := newTestCluster(t, 2)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.simulation.AfterFunc(2*time.Second, func() {
			for _, member := range c.members[1:] {
				member.process.Kill()
			}
		})
		c.runLoad(ctx, 3*time.Second, 200, 50)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members[:1])
}

func TestMemberWithoutStoreServesThroughPeersAndAbandonsOldPins(t *testing.T) {
	c := newTestCluster(t, 8)
	c.tuning.PutBudget = 1000
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.members[0].store.Outage = simstore.OutageRefuse
		c.runLoad(ctx, 12*time.Second, 300, 10)
		c.sleep(ctx, time.Second)
	})
	member := c.members[0]
	require.Empty(t, member.writeStartedAt)
	require.Greater(t, member.position, uint64(2048))
	require.Len(t, member.pinnedSegments, 2)
}

func TestRacerCountFollowsLatencySpreadWithinBudget(t *testing.T) {
	for expected, maxLatency := range map[float64]time.Duration{pacing.MinRacerCount: 20 * time.Millisecond, pacing.MaxRacerCount: 120 * time.Millisecond} {
		c := newTestCluster(t, 9)
		c.bucket.DrawLatency = func() time.Duration { return c.simulation.DrawDuration(20*time.Millisecond, maxLatency) }
		var firstPosition uint64
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 7)
			c.runLoad(ctx, 4*time.Second, 200, 0)
			c.bucket.RequestCounts, firstPosition = simstore.RequestCounts{}, c.members[0].position
			c.runLoad(ctx, 2*time.Second, 200, 0)
		})
		putCount := c.bucket.RequestCounts[simstore.OperationCreate]
		require.InDelta(t, expected, float64(putCount)/float64(c.members[0].position-firstPosition), 0.3)
		require.LessOrEqual(t, putCount, 2*DefaultPutBudget)
	}
}

func TestLargeEntriesKeepAllRacersAndProbesWithinBudget(t *testing.T) {
	for _, memberCount := range []int{7, 21} {
		c := newTestCluster(t, 9)
		c.tuning.LargeEntryBytes, c.bucket.SplitLatency = 1, true
		var firstPosition uint64
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, memberCount)
			c.runLoad(ctx, 2*time.Second, 100, 100)
			c.resetMeasurements()
			firstPosition = c.members[0].position
			c.runLoad(ctx, 2*time.Second, 100, 100)
		})
		positionCount := float64(c.members[0].position - firstPosition)
		putCount, getCount := c.bucket.RequestCounts[simstore.OperationCreate], c.countBudgetedGets()
		require.InDelta(t, pacing.MaxRacerCount, float64(putCount)/positionCount, 0.3)
		require.Greater(t, float64(getCount)/positionCount, 6.5)
		require.LessOrEqual(t, putCount, 2*DefaultPutBudget)
		require.LessOrEqual(t, float64(getCount), 2*probing.BudgetFactor*DefaultPutBudget)
	}
}

// The interval then exceeds the age at which a batch closes.
func TestWritesKeepUpUnderSustainedThrottling(t *testing.T) {
	c := newTestCluster(t, 9)
	c.bucket.Faults = simstore.Faults{Throttle: 0.2}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.runLoad(ctx, time.Minute, 15, 15)
		c.sleep(ctx, RetryPeriod)
	})
	requireAllCompleted(t, c.members)
	for _, member := range c.members {
		require.Less(t, computePercentile(member.writeLatencies, 50), 1000.0)
	}
}

func TestIdleClusterOnlyPollsTheTailAndChecksTheStore(t *testing.T) {
	const idleSeconds = 600
	var lastKeys []string
	c := newTestCluster(t, 3)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.runLoad(ctx, time.Second, 50, 50)
		c.sleep(ctx, 10*time.Second)
		c.bucket.RequestCounts, lastKeys = simstore.RequestCounts{}, c.bucket.ListKeys(logformat.KeyPrefix)
		c.sleep(ctx, idleSeconds*time.Second)
	})
	require.Equal(t, lastKeys, c.bucket.ListKeys(logformat.KeyPrefix))
	require.Empty(t, c.bucket.ListKeys(objectstore.FormatSelfTestKey("")))
	require.Zero(t, c.bucket.RequestCounts[simstore.OperationList])
	// The budget is literal, so that a shorter interval fails. The cluster sends two PUTs
	// for a self-test every 30 s, and each member one GET a second and one for an audit every 10 s.
	require.InEpsilon(t, 2*idleSeconds/30, c.bucket.RequestCounts[simstore.OperationCreate], 0.2)
	require.InEpsilon(t, 7*(idleSeconds+idleSeconds/10), c.bucket.RequestCounts[simstore.OperationGet], 0.05)
}

func TestOutageAnswersNothingAndDropsOldWrites(t *testing.T) {
	c := newTestCluster(t, 4)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.sleep(ctx, time.Second)
		c.bucket.Outage = simstore.OutageRefuse
		c.runLoad(ctx, 3*time.Second, 50, 50)
		c.sleep(ctx, 2*RetryPeriod)
		for _, member := range c.members {
			require.Empty(t, member.writeLatencies)
			require.Empty(t, member.readLatencies)
		}
		c.bucket.Outage = simstore.OutageNone
		c.sleep(ctx, 5*time.Second)
		for _, member := range c.members {
			require.Empty(t, member.writeLatencies, "a write older than RetryPeriod was proposed")
			clear(member.writeStartedAt)
		}
		c.runLoad(ctx, time.Second, 50, 50)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}

func TestLateMemberReplaysInParallel(t *testing.T) {
	const positionCount = 5000
	c := newTestCluster(t, 5)
	for position := uint64(1); position <= positionCount; position++ {
		c.bucket.Set(logformat.FormatKey(position), logformat.EncodeEntry(logformat.Entry{Position: position, ClaimantID: 99}, testClusterID))
	}
	c.acknowledgedPosition = positionCount
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].startRead()
		// Sequential GETs would take 250 s.
		c.sleep(ctx, 5*time.Second)
	})
	requireAllCompleted(t, c.members)
	require.Equal(t, map[uint64]bool{4: true, 5: true}, c.members[0].pinnedSegments)
}

func TestRunStopsAtUnusableObject(t *testing.T) {
	valid := logformat.EncodeEntry(logformat.Entry{Position: 1}, testClusterID)
	for name, testCase := range map[string]struct {
		object      []byte
		isRetired   bool
		isTruncated bool
	}{
		"tombstone":       {object: []byte{}, isTruncated: true},
		"retired segment": {object: valid, isRetired: true, isTruncated: true},
		"damaged":         {object: valid[:len(valid)-1]},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 6)
			c.bucket.Set(logformat.FormatKey(1), testCase.object)
			if testCase.isRetired {
				c.retireSegments(1)
			}
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 1)
				c.members[0].startWrite()
				c.members[0].startRead()
				c.sleep(ctx, 5*time.Second)
			})
			member := c.members[0]
			require.Equal(t, testCase.isTruncated, errors.Is(member.runErr, ErrTruncated))
			require.Equal(t, !testCase.isRetired, strings.Contains(member.runErr.Error(), logformat.FormatKey(1)))
			require.Zero(t, member.position)
			require.Empty(t, member.readLatencies)
			require.Empty(t, member.pinnedSegments)
		})
	}
}

func TestAppendRefusesUnboundedInput(t *testing.T) {
	c := newTestCluster(t, 7)
	config := Config{Scheduler: c.simulation, SegmentSize: 1024}
	config.Store = newLogStore(config, c.bucket.NewClient(c.simulation))
	log := New(config)
	_, err := log.Append(make([]byte, logformat.MaxRecordBytes+1))
	require.ErrorContains(t, err, "above the limit")
	record := make([]byte, 1<<20)
	for range maxIntakeBytes / len(record) {
		_, err = log.Append(record)
		require.NoError(t, err)
	}
	_, err = log.Append(record)
	require.ErrorIs(t, err, ErrOverloaded)
}

func TestMemberWithoutStoreFollowsForeignEntriesThroughPeer(t *testing.T) {
	for _, outage := range []simstore.Outage{simstore.OutageRefuse, simstore.OutageDropRequests, simstore.OutageDropResponses} {
		c := newTestCluster(t, 10)
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 7)
			for _, sender := range c.members {
				for _, receiver := range c.members {
					if sender.config.Zone != receiver.config.Zone {
						c.network.CutLink(sender.config.MemberID, receiver.config.MemberID)
					}
				}
			}
			c.runLoad(ctx, 3*time.Second, 30, 30)
			c.members[0].store.Outage, c.members[1].store.Outage = outage, outage
			c.runLoad(ctx, 7*time.Second, 30, 30)
			c.members[0].store.Outage, c.members[1].store.Outage = simstore.OutageNone, simstore.OutageNone
			c.sleep(ctx, 3*time.Second)
		})
		requireAllCompleted(t, c.members)
		for _, member := range c.members[:2] {
			require.Less(t, computePercentile(member.writeLatencies, 100), 2000.0)
			require.Less(t, computePercentile(member.readLatencies, 100), 2000.0)
		}
	}
}
