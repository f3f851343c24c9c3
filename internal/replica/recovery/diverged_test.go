package recovery_test

import (
	"testing"
	"time"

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

func TestRestoreWithoutRoomKeepsLastCopyAfterRollback(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, rollBack, previousCount := f.members[0], f.copyBucket(), f.writeCount
		f.writeKeys(member, 20)
		member.stop()
		rollBack()
		f.writeCount, f.checkpointInterval, f.logRetention = previousCount, 2*time.Second, logRetention
		f.writeUntil(f.addMember(), "the positions are truncated", func() bool { return f.countRetiredPositions() > 130 })
		member.hasRoomForOneDatabase = true
		f.startMember(member)
		f.requireWrites(member)
		assert.True(knownbug.ExpectFailure(f.t, "9.14", knownbug.Always), member.hasFile("unconfirmed"))
	})
}

func TestDivergedMemberServesNoWrongState(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		correct, wrong := f.members[0], f.members[1]
		f.corruptStates(correct, wrong)
		for wrong.replica == nil {
			f.sleepFor(time.Millisecond)
		}
		assert.Equal(knownbug.ExpectFailure(f.t, "9.4", knownbug.Always), f.writeCount, wrong.replica.State().Store().Stats().KeyCount)
	})
}
