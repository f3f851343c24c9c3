package log

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (m *testMember) requireStoppedByConflict(evidence string) {
	var contradiction *objectstore.ContradictionError
	require.ErrorAs(m.cluster.t, m.runErr, &contradiction)
	require.False(m.cluster.t, contradiction.IsUnreadable)
	require.Contains(m.cluster.t, contradiction.Evidence, evidence)
}

func TestRacersStopAtOnceWhenEveryClaimWins(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed)
		c.namesPredecessors = seed%2 == 0
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 5)
			c.runLoad(ctx, time.Second, 20, 20)
			c.bucket.IgnoresCreateOnly, c.isBucketDamaged = true, true
			c.runLoad(ctx, time.Second, 20, 0)
		})
		for _, member := range c.members {
			member.requireStoppedByConflict("")
		}
	}
}

func TestSelfTestStopsIdleGroup(t *testing.T) {
	const memberCount = 3
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, memberCount)
		c.sleep(ctx, 10*time.Minute)
		c.bucket.IgnoresCreateOnly = true
		c.sleep(ctx, memberCount*integrity.SelfTestInterval*5/4+time.Second)
	})
	for _, member := range c.members {
		member.requireStoppedByConflict("overwritten by a create-only PUT")
	}
	require.Equal(t, []string{cluster.IdentityKey}, c.bucket.ListKeys(""))
}

func TestBusyGroupSendsNoAuditOrSelfTest(t *testing.T) {
	c := newTestCluster(t, 7)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.runLoad(ctx, time.Second, 30, 10)
		for _, member := range c.members {
			member.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
				if key == cluster.IdentityKey {
					return nil
				}
				position, _ := logformat.ParseKey(key)
				require.Greater(t, position, member.Status().Committed, "%v of %s", operation, key)
				return nil
			}
		}
		c.runLoad(ctx, 4*integrity.SelfTestInterval, 30, 10)
	})
}

func TestSelfTestErrorsAreNoEvidence(t *testing.T) {
	c := newTestCluster(t, 2)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.bucket.Faults = simstore.Faults{
			LostRequest: 0.1, LostResponse: 0.1, ErrorBeforeCommit: 0.1, ErrorAfterCommit: 0.1, LateCommit: 0.1, Conflict: 0.1, MaxDelay: time.Minute,
		}
		c.sleep(ctx, time.Hour/2)
	})
	requireAllCompleted(t, c.members)
}

func TestOwnSuccessAfterAnotherWinnerStopsTheMember(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isBucketDamaged = true
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.sleep(ctx, time.Second)
		c.members[0].store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation != simstore.OperationCreate || key != logformat.FormatKey(1) {
				return nil
			}
			c.bucket.Set(key, logformat.EncodeEntry(logformat.Entry{Position: 1, ClaimantID: 99}, testClusterID))
			c.bucket.IgnoresCreateOnly = true
			return &simstore.Outcome{CommitDelay: time.Second}
		}
		c.members[0].startWrite()
		c.sleep(ctx, 2*time.Second)
	})
	c.members[0].requireStoppedByConflict("accepted this member's create-only PUT")
}

func TestReplayStopsAtEntryThatFollowsAnotherHistory(t *testing.T) {
	c := newTestCluster(t, 4)
	c.storeLog(10)
	c.bucket.Set(logformat.FormatKey(5), logformat.EncodeEntry(logformat.Entry{Position: 5, ClaimantID: 98}, testClusterID))
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].startRead()
		c.sleep(ctx, 5*time.Second)
	})
	c.members[0].requireStoppedByConflict("was written twice")
	require.ErrorContains(t, c.members[0].runErr, logformat.FormatKey(5))
	require.Empty(t, c.members[0].readLatencies)
}

func TestIdleMemberStopsWhenItsLastEntryIsReplaced(t *testing.T) {
	c := newTestCluster(t, 5)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].writeEntries(ctx, 1)
		c.sleep(ctx, 2*integrity.AuditInterval)
		c.bucket.Set(logformat.FormatKey(1), logformat.EncodeEntry(logformat.Entry{Position: 1, ClaimantID: 99}, testClusterID))
		c.sleep(ctx, integrity.AuditInterval+time.Second)
	})
	c.members[0].requireStoppedByConflict("when this member read it")
}

func TestConflictingAnnouncementStopsOnlyIfTheStoreConfirmsIt(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		c := newTestCluster(t, 6)
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 2)
			c.members[0].writeEntries(ctx, 1)
			c.sleep(ctx, time.Second)
			other := logformat.Entry{Position: 1, ClaimantID: 2}
			object := logformat.EncodeEntry(other, testClusterID)
			if other.Checksum = logformat.ReadChecksum(object); isStored {
				c.bucket.Set(logformat.FormatKey(1), object)
			}
			c.resetMeasurements()
			c.members[0].Receive(2, encodeMessage(describeEntry(other)))
			c.members[0].startRead()
			c.sleep(ctx, time.Second)
		})
		if !isStored {
			requireAllCompleted(t, c.members)
			continue
		}
		for _, member := range c.members {
			member.requireStoppedByConflict("when this member read it")
		}
		require.Empty(t, c.members[0].readLatencies)
	}
}

func TestLatePutAfterMissedPinIsNoConflict(t *testing.T) {
	err := runLatePutAfterMissedPin(t, false)
	assert.ErrorIs(knownbug.ExpectFailure(t, "1.42"), err, ErrTruncated)
}

// The member resumes with the same response and the same objects as in TestLatePutAfterMissedPinIsNoConflict.
func TestOverwriteAfterMissedPinStopsTheMember(t *testing.T) {
	require.ErrorContains(t, runLatePutAfterMissedPin(t, true), "has two winners")
}

// runLatePutAfterMissedPin returns the error of a paused member whose PUT of position 1 lands in a retired segment.
// If isOverwrite, that position is not deleted yet, and the store ignores create-only once.
func runLatePutAfterMissedPin(t *testing.T, isOverwrite bool) error {
	const segmentSize = 8
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
	c.adjustConfig = func(config *Config) { config.SegmentSize = segmentSize }
	c.run(func(ctx context.Context) {
		paused, writer := c.startUnlinkedPair(ctx)
		paused.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation != simstore.OperationCreate || key != logformat.FormatKey(1) {
				return nil
			}
			return &simstore.Outcome{CommitDelay: 5 * time.Second}
		}
		paused.startWrite()
		c.sleep(ctx, 100*time.Millisecond)
		writer.writeEntries(ctx, 1)
		c.sleep(ctx, time.Second)
		paused.process.Pause()
		writer.writeEntries(ctx, segmentSize)
		c.retireSegments(1)
		c.removeEntries(2, segmentSize-1)
		winner, _ := c.bucket.Lookup(logformat.FormatKey(1))
		if c.bucket.IgnoresCreateOnly = isOverwrite; !isOverwrite {
			c.removeEntries(1, 1)
		}
		for range 500 {
			c.sleep(ctx, 10*time.Millisecond)
			if object, _ := c.bucket.Lookup(logformat.FormatKey(1)); !bytes.Equal(object, winner) {
				c.bucket.IgnoresCreateOnly = false
			}
		}
		paused.process.Resume()
		c.sleep(ctx, 10*time.Second)
	})
	require.Error(t, c.members[0].runErr)
	return c.members[0].runErr
}
