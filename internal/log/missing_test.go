package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// storeLog stores the positions up to lastPosition as one sequential claimant would, and counts them as acknowledged.
func (c *testCluster) storeLog(lastPosition uint64) {
	var previous logformat.Predecessor
	for position := uint64(1); position <= lastPosition; position++ {
		entry := logformat.Entry{Position: position, ClaimantID: 99}
		if c.namesPredecessors {
			entry.Predecessor = previous
		}
		object := logformat.EncodeEntry(entry, testClusterID)
		c.bucket.Set(logformat.FormatKey(position), object)
		previous = logformat.Predecessor{Position: position, Checksum: logformat.ReadChecksum(object)}
	}
	c.acknowledgedPosition = lastPosition
}

func (c *testCluster) removeEntries(firstPosition, lastPosition uint64) {
	c.isBucketDamaged = true
	for position := firstPosition; position <= lastPosition; position++ {
		c.bucket.Remove(logformat.FormatKey(position))
	}
}

// writeEntries has m commit count entries, one at a time.
func (m *testMember) writeEntries(ctx context.Context, count int) {
	for range count {
		m.startWrite()
		for attempt := 0; len(m.writeStartedAt) > 0; attempt++ {
			require.Less(m.cluster.t, attempt, 1000, "the write does not commit")
			m.cluster.sleep(ctx, 10*time.Millisecond)
		}
	}
}

// requireStoppedAtGap checks that m has neither filled position nor answered from below it.
func (m *testMember) requireStoppedAtGap(position uint64) {
	t := m.cluster.t
	var contradiction *objectstore.ContradictionError
	require.ErrorAs(t, m.runErr, &contradiction)
	require.Equal(t, logformat.FormatKey(position), contradiction.Key)
	require.True(t, contradiction.IsUnreadable)
	require.Empty(t, m.readLatencies)
	require.Empty(t, m.writeLatencies)
	_, isFilled := m.cluster.bucket.Lookup(logformat.FormatKey(position))
	require.False(t, isFilled)
}

func TestStartStopsAtMissingEntry(t *testing.T) {
	for name, testCase := range map[string]struct {
		isPlain                                 bool
		lastPosition, firstRemoved, lastRemoved uint64
		witnesses                               []integrity.Witness
	}{
		"named by the next entry":       {lastPosition: 100, firstRemoved: 99, lastRemoved: 99},
		"expired start of the log":      {lastPosition: 3000, firstRemoved: 1, lastRemoved: 2990},
		"far below the tail":            {lastPosition: 3000, firstRemoved: 1500, lastRemoved: 1500},
		"plain entry beyond the window": {isPlain: true, lastPosition: 114, firstRemoved: 50, lastRemoved: 50},
		"plain entries and a record":    {isPlain: true, lastPosition: 100, firstRemoved: 50, lastRemoved: 50, witnesses: []integrity.Witness{{Position: 60}}},
		"newest entries and a record":   {lastPosition: 100, firstRemoved: 90, lastRemoved: 100, witnesses: []integrity.Witness{{Position: 90}}},
		"whole log and a checkpoint":    {lastPosition: 100, firstRemoved: 1, lastRemoved: 100, witnesses: []integrity.Witness{{Position: 7, IsProof: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.namesPredecessors, c.witnesses = !testCase.isPlain, testCase.witnesses
			c.storeLog(testCase.lastPosition)
			c.removeEntries(testCase.firstRemoved, testCase.lastRemoved)
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 2)
				c.runLoad(ctx, 10*time.Second, 10, 10)
			})
			for _, member := range c.members {
				member.requireStoppedAtGap(testCase.firstRemoved)
			}
		})
	}
}

func TestStartWaitsForRecordsAtSuspectGapOfPlainEntries(t *testing.T) {
	c := newTestCluster(t, 2)
	c.namesPredecessors = false
	c.storeLog(100)
	c.removeEntries(50, 50)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.runLoad(ctx, 30*time.Second, 1, 1)
		c.witnesses = []integrity.Witness{{Position: 100}}
		c.sleep(ctx, 10*time.Second)
	})
	c.members[0].requireStoppedAtGap(50)
}

func TestStartFillsHolesThatACrashLeft(t *testing.T) {
	for _, laterEntryCount := range []uint64{1, logformat.ClaimWindow - 1} {
		for _, predecessor := range []logformat.Predecessor{{}, {Position: 10}} {
			c := newTestCluster(t, 3)
			c.storeLog(10)
			for position := uint64(12); position < 12+laterEntryCount; position++ {
				c.bucket.Set(logformat.FormatKey(position), logformat.EncodeEntry(logformat.Entry{Position: position, Predecessor: predecessor}, testClusterID))
			}
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 1)
				c.members[0].startRead()
				c.sleep(ctx, integrity.SuspectGapDelay+time.Second)
				c.members[0].writeEntries(ctx, 2)
			})
			requireAllCompleted(t, c.members)
			require.GreaterOrEqual(t, c.members[0].position, 12+laterEntryCount)
		}
	}
}

func TestLaggingMemberStopsAtMissingEntry(t *testing.T) {
	for name, setLagging := range map[string]func(m *testMember, isLagging bool){
		"pause": func(m *testMember, isLagging bool) {
			if isLagging {
				m.process.Pause()
			} else {
				m.process.Resume()
			}
		},
		"store outage": func(m *testMember, isLagging bool) {
			if m.store.Outage = simstore.OutageNone; isLagging {
				m.store.Outage = simstore.OutageRefuse
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4)
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 2)
				c.cutPeerLinks(1)
				lagging := c.members[0]
				lagging.startRead()
				c.sleep(ctx, 2*time.Second)
				lagging.readLatencies = nil
				setLagging(lagging, true)
				c.members[1].writeEntries(ctx, 5)
				c.sleep(ctx, integrity.TailTimeout)
				c.removeEntries(1, 3)
				setLagging(lagging, false)
				lagging.startRead()
				lagging.startWrite()
				c.sleep(ctx, 5*time.Second)
			})
			c.members[0].requireStoppedAtGap(1)
			require.NoError(t, c.members[1].runErr)
		})
	}
}

func TestReportedPositionRevealsEntryDeletedAtOnce(t *testing.T) {
	c := newTestCluster(t, 5)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.sleep(ctx, time.Second)
		c.storeLog(5)
		c.removeEntries(1, 1)
		c.members[0].ReportWitness(5)
		c.sleep(ctx, 10*time.Second)
	})
	c.members[0].requireStoppedAtGap(1)
}

func TestPeerSuppliesMissingEntryAndReportsDamage(t *testing.T) {
	for _, isPlain := range []bool{false, true} {
		t.Run(fmt.Sprint("plain=", isPlain), func(t *testing.T) {
			c := newTestCluster(t, 6)
			c.namesPredecessors = !isPlain
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 1)
				c.members[0].writeEntries(ctx, 10)
				c.removeEntries(5, 5)
				c.startMembers(ctx, 1)
				c.members[1].startRead()
				c.members[1].startWrite()
				c.sleep(ctx, 5*time.Second)
			})
			requireAllCompleted(t, c.members)
			for _, member := range c.members {
				require.Contains(t, member.damagedPositions, uint64(5))
			}
			_, isFilled := c.bucket.Lookup(logformat.FormatKey(5))
			require.False(t, isFilled)
		})
	}
}

func TestIdleMemberReportsLossOfItsLastEntry(t *testing.T) {
	for _, retiredSegmentCount := range []uint64{0, 1} {
		c := newTestCluster(t, 7)
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 1)
			c.members[0].writeEntries(ctx, 3)
			c.sleep(ctx, 2*integrity.AuditInterval)
			c.retireSegments(retiredSegmentCount)
			c.removeEntries(1, 3)
			c.sleep(ctx, integrity.AuditInterval+time.Second)
		})
		require.NoError(t, c.members[0].runErr)
		require.Equal(t, retiredSegmentCount == 0, len(c.members[0].damagedPositions) > 0)
	}
}

// sendHeartbeats makes the members hear a peer with the given ID that reports committed.
func (c *testCluster) sendHeartbeats(ctx context.Context, senderID, committed uint64) {
	c.simulation.Go(func() {
		for c.simulation.Sleep(ctx, heartbeatInterval) == nil {
			for _, member := range c.members[:2] {
				member.Receive(senderID, encodeMessage(heartbeat{committed: committed, heardIDs: []uint64{1, 2}}))
			}
		}
	})
}

func TestOneWrongPeerDoesNotStopTheOthers(t *testing.T) {
	for _, wrongPosition := range []uint64{20, 1 << 40} {
		c := newTestCluster(t, 8)
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 3)
			c.members[0].writeEntries(ctx, 3)
			c.members[2].process.Pause()
			c.sendHeartbeats(ctx, 3, wrongPosition)
			c.sleep(ctx, time.Second)
			c.members[1].startRead()
			c.members[0].writeEntries(ctx, 40)
			c.sleep(ctx, time.Second)
			c.members[2].process.Resume()
		})
		requireAllCompleted(t, c.members[:2])
	}
}

func TestTwoPeersProveMissingEntry(t *testing.T) {
	c := newTestCluster(t, 9)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 4)
		c.members[2].process.Pause()
		c.members[3].process.Pause()
		c.sendHeartbeats(ctx, 3, 1000)
		c.sendHeartbeats(ctx, 4, 1000)
		c.sleep(ctx, time.Second)
		c.members[0].startRead()
		c.members[0].startWrite()
		c.sleep(ctx, 10*time.Second)
	})
	c.members[0].requireStoppedAtGap(1)
}

func TestWrongRecordDoesNotStopServingMembers(t *testing.T) {
	c := newTestCluster(t, 10)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 2)
		c.runLoad(ctx, time.Second, 20, 20)
		c.witnesses = []integrity.Witness{{Position: 1 << 40}}
		c.members[0].ReportWitness(1 << 40)
		c.bucket.Outage = simstore.OutageRefuse
		c.sleep(ctx, 2*integrity.TailTimeout)
		c.bucket.Outage = simstore.OutageNone
		c.sleep(ctx, time.Second)
		c.runLoad(ctx, 10*time.Second, 20, 20)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}

func TestStartContinuesOnceARecordIsContradicted(t *testing.T) {
	c := newTestCluster(t, 14)
	c.storeLog(10)
	surveyCount := 0
	c.adjustConfig = func(config *Config) {
		config.ListWitnesses = func(context.Context) ([]integrity.Witness, error) {
			if surveyCount++; surveyCount == 1 {
				return []integrity.Witness{{Position: 20}}, nil
			}
			return []integrity.Witness{{Position: 10}}, nil
		}
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].startRead()
		c.sleep(ctx, 2*integrity.RefutationDelay)
	})
	requireAllCompleted(t, c.members)
}

func TestRecordStopsCountingOnceTheMemberServes(t *testing.T) {
	c := newTestCluster(t, 15)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.runLoad(ctx, time.Second, 20, 20)
		c.witnesses = []integrity.Witness{{Position: 1000}}
		c.startMembers(ctx, 1)
		// The new member's first read passes with a token that its peer commits.
		c.runLoad(ctx, 2*time.Second, 20, 20)
		c.sleep(ctx, 3*integrity.RefutationDelay)
	})
	requireAllCompleted(t, c.members)
}

func TestDelayedHeartbeatDoesNotOverruleARecord(t *testing.T) {
	c := newTestCluster(t, 12)
	c.storeLog(10)
	c.removeEntries(8, 10)
	c.witnesses = []integrity.Witness{{Position: 10}}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 2)
		c.members[0].startRead()
		for range 500 {
			c.members[0].Receive(2, encodeMessage(heartbeat{committed: 7, canClaim: true, heardIDs: []uint64{1}}))
			c.sleep(ctx, 10*time.Millisecond)
		}
	})
	c.members[0].requireStoppedAtGap(8)
}

// expiredMarkers are the pins of a bucket that has lost the retirement marker of segment 0.
type expiredMarkers struct{}

func (expiredMarkers) Acquire(_ context.Context, segment uint64) (bool, error) {
	return segment != 1, nil
}
func (expiredMarkers) ConfirmRetirement(_ context.Context, segment, _ uint64) (bool, error) {
	return segment == 1, nil
}
func (expiredMarkers) Release(uint64) {}

func TestRetiredSegmentAheadDoesNotHideMissingEntry(t *testing.T) {
	c := newTestCluster(t, 13)
	c.adjustConfig = func(config *Config) { config.Pins, config.SegmentSize = expiredMarkers{}, 8 }
	c.storeLog(20)
	c.removeEntries(1, 15)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.sleep(ctx, 5*time.Second)
	})
	c.members[0].requireStoppedAtGap(1)
}

func TestStrayEntryCountsAsEmptyOnlyInTheOwnPrefix(t *testing.T) {
	for _, storedClusterID := range []uint64{testClusterID, testClusterID + 1} {
		c := newTestCluster(t, 11)
		c.bucket.Set(cluster.IdentityKey, encodeIdentity(storedClusterID))
		c.storeLog(1)
		for _, position := range []uint64{2, 500} {
			c.bucket.Set(logformat.FormatKey(position), logformat.EncodeEntry(logformat.Entry{Position: position, Predecessor: logformat.Predecessor{Position: position - 1, Checksum: 1}}, testClusterID+1))
		}
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 1)
			c.runLoad(ctx, time.Second, 10, 10)
			c.sleep(ctx, 2*time.Second)
		})
		if storedClusterID == testClusterID {
			requireAllCompleted(t, c.members)
		} else {
			require.ErrorContains(t, c.members[0].runErr, "initialised again")
			require.Less(t, c.members[0].position, uint64(2))
		}
	}
}
