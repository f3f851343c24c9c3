package recovery_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/localfs"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// restoreAfterMismatch corrupts the state of wrong, and returns once it serves a restored one.
func (f *fixture) restoreAfterMismatch(correct, wrong *testMember) {
	restoreCount := wrong.log.countMessages(restoredMessage)
	f.corruptStates(correct, wrong)
	f.writeUntil(correct, "the wrong member restores", func() bool { return wrong.log.countMessages(restoredMessage) > restoreCount })
	f.requireWrites(wrong)
}

func TestFullDiskKeepsDivergedDatabase(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		correct, wrong := f.members[0], f.members[1]
		f.restoreAfterMismatch(correct, wrong)

		wrong.isDiskFull.Store(true)
		f.writeUntil(correct, "the full disk stops the member", func() bool { return wrong.replica == nil })
		f.sleepFor(time.Second)
		wrong.isDiskFull.Store(false)
		f.requireWrites(wrong)
		assert.True(f.t, wrong.hasFile("diverged"), "after a failed write")

		wrong.stop()
		wrong.hasRoomForOneDatabase = true
		require.NoError(f.t, localfs.CreateMarker(wrong.fs, dataDirectory+"/restore-required"))
		f.startMember(wrong)
		f.requireWrites(wrong)
		assert.Positive(f.t, wrong.log.countMessages("no room for a second database"))
		assert.True(f.t, wrong.hasFile("diverged"), "after a restore")
	})
}

func TestRestoreWithoutRoomKeepsMismatchedDatabase(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		correct, wrong := f.members[0], f.members[1]
		wrong.hasRoomForOneDatabase = true
		f.corruptStates(correct, wrong)
		f.writeUntil(correct, "a restore has ended", func() bool {
			return wrong.log.countMessages("restore failed")+wrong.log.countMessages(restoredMessage) > 0
		})
		require.Zero(f.t, wrong.log.countMessages(restoredMessage))
		assert.Positive(f.t, wrong.log.countMessages("may be the only copy"))
		require.NoError(f.t, wrong.fs.Rename(dataDirectory+"/state", "moved"))
		f.requireWrites(wrong)
	})
}

func TestLaterMismatchKeepsDivergedDatabase(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		for range 2 {
			f.restoreAfterMismatch(f.members[0], f.members[1])
		}
		assert.True(f.t, f.members[1].hasFile("diverged/earlier"))
	})
}

// rewriteAndTruncate rolls the bucket back by lostCount writes of member, which it stops, and has
// a new member rewrite and truncate their positions. It returns the number of keys in the database of member.
func (f *fixture) rewriteAndTruncate(member *testMember, lostCount int64, isCollectorNew bool) (storedCount int64) {
	rollBack, previousCount := f.copyBucket(), f.writeCount
	f.writeKeys(member, lostCount)
	member.stop()
	f.sleepFor(time.Second) // A PUT of its record may be in flight.
	rollBack()
	f.writeCount, f.checkpointInterval = previousCount, 2*time.Second
	if isCollectorNew { // It starts from a checkpoint, and so does not remember the checksums.
		writer := f.addMember()
		f.writeKeys(writer, 100)
		writer.stop()
	}
	f.logRetention = logRetention
	f.writeUntil(f.addMember(), "the positions are truncated", func() bool { return f.countRetiredPositions() > 130 })
	return previousCount + lostCount
}

// emptyMarkers leaves the retirement markers as release 0.2 writes them.
func (f *fixture) emptyMarkers() {
	for _, key := range f.bucket.ListKeys("retired/") {
		f.bucket.Set(key, nil)
	}
}

func (f *fixture) damageMarkers() {
	for _, key := range f.bucket.ListKeys("retired/") {
		f.bucket.Set(key, []byte("damaged"))
	}
}

func TestRestoreWithoutRoomKeepsLastCopyAfterRollback(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount      int64
		isCollectorNew bool
	}{"20 writes": {20, false}, "1 write": {1, false}, "new collector": {1, true}} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				storedCount := f.rewriteAndTruncate(member, test.lostCount, test.isCollectorNew)
				member.hasRoomForOneDatabase = true
				f.startMember(member)
				f.waitUntil(time.Minute, "restores fail", func() bool { return member.log.countMessages("may be the only copy") > 2 })
				member.stop()
				f.requireStoredKeys(member, storedCount)

				member.hasRoomForOneDatabase = false
				f.startMember(member)
				f.requireWrites(member)
				assert.True(f.t, member.hasFile("diverged"))
			})
		})
	}
}

func TestMemberReportsRollbackOfUnflushedWrites(t *testing.T) {
	for name, keptCount := range map[string]int64{"same segment": 0, "later segment": 20} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member, flushedFS := f.members[0], vfs.NewMem()
				member.stop()
				_, err := vfs.Clone(member.fs, flushedFS, "data/state", "state")
				require.NoError(f.t, err)
				f.startMember(member)
				f.requireWrites(member)
				f.writeKeys(member, keptCount)
				f.rewriteAndTruncate(member, 1, false)
				// A kill leaves the database at its last flush, and applied-entries ahead of it.
				require.NoError(f.t, member.fs.RemoveAll("data/state"))
				isCloned, err := vfs.Clone(flushedFS, member.fs, "state", "data/state")
				require.NoError(f.t, err)
				require.True(f.t, isCloned)
				f.startMember(member)
				f.requireWrites(member)
				assert.Equal(f.t, 1, member.log.countMessages("the truncated log had other entries"))
				assert.True(f.t, member.hasFile("diverged"))
			})
		})
	}
}

func TestRestoreWithoutRoomKeepsLastCopyBehindEmptyMarkers(t *testing.T) {
	runRollbackWithoutChecksums(t, (*fixture).emptyMarkers)
}

func runRollbackWithoutChecksums(t *testing.T, removeChecksums func(*fixture)) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		storedCount := f.rewriteAndTruncate(member, 20, false)
		f.members[len(f.members)-1].stop()
		f.sleepFor(time.Second) // A PUT of a marker may be in flight.
		removeChecksums(f)
		member.hasRoomForOneDatabase = true
		f.startMember(member)
		f.waitUntil(time.Minute, "restores fail", func() bool { return member.log.countMessages("may be the only copy") > 2 })
		member.stop()
		f.requireStoredKeys(member, storedCount)

		member.hasRoomForOneDatabase = false
		f.startMember(member)
		f.requireWrites(member)
		assert.True(f.t, member.hasFile("unconfirmed"))
	})
}

func TestRestoreBehindEmptyMarkersContinuesAfterStateIsDeleted(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, behind := f.members[0], f.members[1]
		f.writeKeys(writer, 20)
		behind.stop()
		f.writeUntilTruncated(writer)
		f.writeUntilTruncated(writer)
		f.emptyMarkers()
		behind.hasRoomForOneDatabase = true
		f.startMember(behind)
		f.waitUntil(time.Minute, "a restore fails", func() bool { return behind.log.countMessages("may be the only copy") > 0 })
		assert.Zero(f.t, behind.log.countMessages("the truncated log had other entries"))
		require.NoError(f.t, behind.fs.RemoveAll(dataDirectory+"/state"))
		f.requireWrites(behind)
	})
}

func TestRestoreWithoutRoomKeepsLastCopyBehindDamagedMarkers(t *testing.T) {
	runRollbackWithoutChecksums(t, (*fixture).damageMarkers)
}

func TestRestoreWithoutRoomKeepsLastCopyWithoutAppliedEntries(t *testing.T) {
	runRollbackWithoutChecksums(t, func(f *fixture) { require.NoError(f.t, f.members[0].fs.Remove(dataDirectory+"/applied-entries")) })
}

func TestRestoreWithoutRoomKeepsLastCopyThatIsDamaged(t *testing.T) {
	runRollbackWithoutChecksums(t, func(f *fixture) {
		f.damageMarkers()
		require.NoError(f.t, localfs.CreateMarker(f.members[0].fs, dataDirectory+"/restore-required"))
	})
}

func TestRestoreWithoutRoomSucceedsAfterOrdinaryTruncation(t *testing.T) {
	for name, isMarkerDamaged := range map[string]bool{"intact markers": false, "repaired markers": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 2, func(f *fixture) {
				writer, behind := f.members[0], f.members[1]
				f.writeKeys(writer, 20)
				behind.stop()
				f.writeUntilTruncated(writer)
				f.writeUntilTruncated(writer)
				behind.hasRoomForOneDatabase = true
				f.startMember(behind)
				if isMarkerDamaged {
					markers := map[string][]byte{}
					for _, key := range f.bucket.ListKeys("retired/") {
						markers[key], _ = f.bucket.Lookup(key)
					}
					f.damageMarkers()
					f.waitUntil(time.Minute, "restores fail", func() bool { return behind.log.countMessages("may be the only copy") > 2 })
					for key, body := range markers {
						f.bucket.Set(key, body)
					}
				}
				f.requireWrites(behind)
				assert.Positive(f.t, behind.log.countMessages("no room for a second database"))
				assert.False(f.t, behind.hasFile("unconfirmed"))
			})
		})
	}
}

func TestDivergedMemberServesNoWrongState(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		correct, wrong := f.members[0], f.members[1]
		f.corruptStates(correct, wrong)
		for wrong.replica == nil {
			f.sleepFor(time.Millisecond)
		}
		assert.Equal(knownbug.ExpectFailure(f.t, "9.4"), f.writeCount, wrong.replica.State().Store().Stats().KeyCount)
	})
}
