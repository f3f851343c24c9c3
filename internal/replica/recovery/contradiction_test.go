package recovery_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// runWithoutCheckpoints is runFixture for members that neither take checkpoints nor
// truncate by themselves, and that may stop. The first one has written 100 keys.
func runWithoutCheckpoints(t *testing.T, memberCount int, test func(f *fixture)) {
	runFixture(t, 0, func(f *fixture) {
		f.checkpointInterval, f.logRetention = time.Hour, time.Hour
		for range memberCount {
			f.addMember().mayStop = true
		}
		f.writeKeys(f.members[0], 100)
		test(f)
	})
}

// writeKeys also gives the other members time to apply the writes.
func (f *fixture) writeKeys(member *testMember, count int64) {
	expectedCount := f.writeCount + count
	f.writeUntil(member, "the keys are written", func() bool { return f.writeCount >= expectedCount })
	f.sleepFor(2 * time.Second)
}

func (f *fixture) waitUntil(timeout time.Duration, description string, condition func() bool) {
	for deadline := f.Now() + timeout; !condition(); f.sleepFor(50 * time.Millisecond) {
		require.Less(f.t, f.Now(), deadline, "timed out waiting until %s", description)
	}
}

func (f *fixture) removeObjects(prefixes ...string) {
	for _, prefix := range prefixes {
		for _, key := range f.bucket.ListKeys(prefix) {
			f.bucket.Remove(key)
		}
	}
}

// copyBucket returns a function that rolls the bucket back to the present.
func (f *fixture) copyBucket() (rollBack func()) {
	keys := f.bucket.ListKeys("")
	bodies := make([][]byte, len(keys))
	for index, key := range keys {
		bodies[index], _ = f.bucket.Lookup(key)
	}
	return func() {
		f.removeObjects("")
		for index, key := range keys {
			f.bucket.Set(key, bodies[index])
		}
	}
}

// requireStop waits until member has stopped, and returns the key that it names.
func (f *fixture) requireStop(member *testMember) string {
	f.waitUntil(2*time.Minute, member.name+" stops", func() bool { return member.stopError != nil })
	member.stop()
	return member.stopError.Cause.Key
}

// requireStoredKeys checks the data directory of a stopped member.
func (f *fixture) requireStoredKeys(member *testMember, expectedCount int64) {
	stopped, err := datadir.OpenStoppedState(state.Options{Directory: dataDirectory, FS: member.fs, Deterministic: true, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(f.t, err)
	assert.Equal(f.t, expectedCount, stopped.Store().Stats().KeyCount)
	require.NoError(f.t, stopped.Close())
}

// requireStopsInLoop restarts a stopped member as a supervisor does.
func (f *fixture) requireStopsInLoop(member *testMember, expectedCount int64) {
	for range 3 {
		f.startMember(member)
		f.waitUntil(time.Minute, member.name+" stops again", func() bool {
			require.Nil(f.t, member.replica, "%s serves", member.name)
			return member.stopError != nil
		})
		member.stop()
	}
	f.requireStoredKeys(member, expectedCount)
}

func TestRollbackStopsRunningMemberUntilRepaired(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, rollBack := f.members[0], f.copyBucket()
		f.writeKeys(member, 20)
		f.sleepFor(10 * time.Second)
		repair, lastKey := f.copyBucket(), logformat.FormatKey(member.replica.State().Position())
		rollBack()
		assert.Equal(f.t, lastKey, f.requireStop(member))
		f.requireStopsInLoop(member, f.writeCount)

		repair()
		f.startMember(member)
		f.requireWrites(member)
	})
}

func TestRewrittenHistoryNeverReplacesLocalState(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, rollBack, previousCount := f.members[0], f.copyBucket(), f.writeCount
		f.writeKeys(member, 20)
		member.stop()
		storedCount, lastKey := f.writeCount, logformat.FormatKey(uint64(len(f.bucket.ListKeys(logformat.KeyPrefix))))
		rollBack()
		f.writeCount, f.checkpointInterval = previousCount, 2*time.Second
		other := f.addMember()
		f.writeKeys(other, 40)
		f.startMember(member)
		assert.Equal(f.t, lastKey, f.requireStop(member))

		// Truncation removes the evidence, and would otherwise cause a restore.
		other.stop()
		f.logRetention = logRetention
		f.startMember(other)
		f.writeUntil(other, "the entry is deleted", func() bool {
			body, _ := f.bucket.Lookup(lastKey)
			return len(body) == 0
		})
		f.requireStopsInLoop(member, storedCount)
	})
}

func TestKilledMemberNoticesLossOfUnflushedEntries(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		rollBack := f.copyBucket()
		f.writeKeys(member, 5)
		crashed := member.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.Random})
		member.stop()
		member.fs = crashed
		rollBack()
		f.startMember(member)
		assert.Equal(f.t, logformat.FormatKey(105), f.requireStop(member))
	})
}

// replaceEntry writes 20 keys through the only member, which then crashes. It replaces the first of
// the entries with one that another member wrote after a rollback, and returns its key.
func (f *fixture) replaceEntry(isFlushed bool) string {
	member, rollBack := f.members[0], f.copyBucket()
	f.writeKeys(member, 20)
	crashed := member.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.Random})
	if member.stop(); !isFlushed {
		member.fs = crashed
	}
	writeCount, repair := f.writeCount, f.copyBucket()
	rollBack()
	other := f.addMember()
	f.writeKeys(other, 1)
	other.stop()
	key := logformat.FormatKey(101)
	replacement, _ := f.bucket.Lookup(key)
	repair()
	f.bucket.Set(key, replacement)
	f.writeCount = writeCount
	return key
}

// writeRestoreMarker leaves the marker of a member that has found its state damaged or, with a checkpoint ID, wrong.
func (f *fixture) writeRestoreMarker(member *testMember, content string) {
	file, err := member.fs.Create(dataDirectory+"/restore-required", vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.Write([]byte(content))
	require.NoError(f.t, errors.Join(err, file.Close()))
}

func TestHashMismatchAfterReplacedEntryKeepsLocalState(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, key := f.members[0], f.replaceEntry(true)
		f.writeRestoreMarker(member, "0\n")
		f.startMember(member)
		assert.Equal(f.t, key, f.requireStop(member))
		f.requireStopsInLoop(member, f.writeCount)
		assert.False(f.t, member.hasFile("replaced"), "no restore may begin")
	})
}

func TestReplayAfterCrashNoticesReplacedEntry(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, key := f.members[0], f.replaceEntry(false)
		f.startMember(member)
		assert.Equal(f.t, key, f.requireStop(member))
	})
}

func TestRestoreKeepsPreviousStateIfLogHasGap(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		f.writeRestoreMarker(member, "")
		// Only the data directory shows that the position was committed.
		f.removeObjects("members/", logformat.FormatKey(90))
		f.startMember(member)
		assert.Equal(f.t, logformat.FormatKey(90), f.requireStop(member))
		f.requireStopsInLoop(member, f.writeCount)
	})
}

func TestIdleMemberDeletesNothingInPrefixOfNewCluster(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		f.setClusterID(identity.ClusterID + 1)
		f.sleepFor(1500 * time.Millisecond)
		expected := f.bucket.ListKeys("pins/")
		f.members[0].stop() // A clean stop deletes the pins.
		assert.Equal(f.t, expected, f.bucket.ListKeys("pins/"))
	})
}

func TestLostPrefixStopsMembers(t *testing.T) {
	for name, clusterID := range map[string]uint64{"deleted": 0, "initialised again": identity.ClusterID + 1} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 2, func(f *fixture) {
				writer, idle := f.members[0], f.members[1]
				if f.removeObjects(""); clusterID != 0 {
					f.setClusterID(clusterID)
				}
				_, err := writer.replica.Propose(f.ctx, newPut("lost"))
				require.Error(f.t, err)
				f.waitUntil(15*time.Second, "both members stop", func() bool { return writer.stopError != nil && idle.stopError != nil })
				for _, member := range []*testMember{writer, idle} {
					assert.Equal(f.t, cluster.IdentityKey, f.requireStop(member))
				}
				f.requireStopsInLoop(writer, f.writeCount)
			})
		})
	}
}

func TestBusyMemberStopsAndDeletesNothingInPrefixOfNewCluster(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		member.mayStop = true
		f.writeUntilTruncated(member)
		f.setClusterID(identity.ClusterID + 1)
		deadline := f.Now() + 1700*time.Millisecond
		member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			assert.False(f.t, operation == simstore.OperationDelete && f.Now() > deadline, "%s is deleted", key)
			return nil
		}
		for member.replica != nil {
			if _, err := member.replica.Propose(f.ctx, newPut("lost")); err == nil {
				require.Less(f.t, f.Now(), deadline, "a write was acknowledged")
			}
			f.sleepFor(10 * time.Millisecond)
		}
		assert.Equal(f.t, cluster.IdentityKey, f.requireStop(member))
	})
}
