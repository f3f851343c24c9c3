package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const restoredMessage = "restored a checkpoint"

// delayReads slows member's GETs of the keys under prefix.
func delayReads(member *testMember, prefix string, delay time.Duration) {
	member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation == simstore.OperationGet && strings.HasPrefix(key, prefix) {
			return &simstore.Outcome{CommitDelay: delay}
		}
		return nil
	}
}

func TestSlowRestoreHoldsBackItsCheckpointAndLog(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, wiped := f.members[0], f.members[1]
		f.writeFor(writer, time.Minute)
		wiped.stop()
		wiped.fs = vfs.NewCrashableMem()
		f.startMember(wiped)
		delayReads(wiped, "checkpoints/data/", 3*time.Second)
		firstID := writer.replica.State().Catalog().LastID
		f.writeUntil(writer, "the member serves", func() bool { return wiped.replica != nil })

		require.Greater(f.t, writer.replica.State().Catalog().LastID, firstID+4, "the restore must outlast several checkpoints")
		assert.Equal(f.t, 1, wiped.log.countMessages(restoredMessage))
		assert.Zero(f.t, wiped.log.countMessages("damaged"))
		f.requireWrites(wiped)
		f.writeUntil(writer, "the held checkpoint is dropped", func() bool { return len(f.bucket.ListKeys("checkpoints/verified/")) == 2 })
	})
}

func TestCheckpointsDroppedDuringRestoreAreNotReportedAsDamaged(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, wiped := f.members[0], f.members[1]
		f.writeUntilTruncated(writer)
		wiped.stop()
		wiped.fs = vfs.NewCrashableMem()
		f.startMember(wiped)
		// The delay outlasts the restore's hold, because no byte arrives.
		delayReads(wiped, "checkpoints/data/", time.Hour)
		f.writeFor(writer, 2*time.Second)
		newestKey := slices.Max(f.bucket.ListKeys("checkpoints/verified/"))
		f.writeUntil(writer, "the listed checkpoints are dropped", func() bool { return f.bucket.ListKeys("checkpoints/verified/")[0] > newestKey })
		wiped.client.Intercept = nil
		f.requireWrites(wiped)
		assert.Zero(f.t, wiped.log.countMessages("level=ERROR"))
	})
}

func TestStuckMemberStopsHoldingBackLog(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, stuck := f.members[0], f.members[1]
		f.writeUntilTruncated(writer)
		delayReads(stuck, logformat.KeyPrefix, time.Hour)
		segment := int(writer.replica.State().Position() / identity.SegmentSize)
		// Until the tombstones follow the markers, the member can still read the segments that it has pinned.
		f.writeUntil(writer, "the stuck member's segment is retired and cleared", func() bool {
			next, _ := f.bucket.Lookup(logformat.FormatKey(stuck.replica.State().Position() + 1))
			return f.countRetired() > segment+2 && len(next) == 0
		})
		stuck.client.Intercept = nil
		f.writeUntil(writer, "the member restores", func() bool { return stuck.log.countMessages(restoredMessage) > 0 })
		f.requireWrites(stuck)
	})
}

func TestRestartAfterEachCheckpointDoesNotStopTruncation(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		for range 12 {
			f.writeUntil(member, "the member serves", func() bool { return member.replica != nil })
			previousID := member.replica.State().Catalog().GetNewest().ID
			f.writeUntil(member, "a checkpoint is verified", func() bool { return member.replica.State().Catalog().GetNewest().ID > previousID })
			f.sleepFor(100 * time.Millisecond)
			member.stop()
			f.startMember(member)
		}
		assert.LessOrEqual(f.t, len(f.bucket.ListKeys("checkpoints/verified/")), 4)
		assert.NotZero(f.t, f.countRetired())
		f.requireWrites(member)
	})
}

func TestRestartedAuthorResumesItsUpload(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		member.stop()
		member.uploadRate = 200
		f.startMember(member)
		f.writeUntil(member, "an upload records its progress", func() bool {
			return member.replica != nil && slices.Contains(f.bucket.ListKeys("checkpoints/data/"),
				fmt.Sprintf("checkpoints/data/%020d/progress.json", member.replica.State().Catalog().Pending.ID))
		})
		id := member.replica.State().Catalog().Pending.ID
		member.stop()
		f.startMember(member)
		for member.replica == nil || member.replica.State().Catalog().Pending.ID == id {
			f.sleepFor(100 * time.Millisecond)
		}
		require.True(f.t, member.replica.State().Catalog().Contains(id), "checkpoint %d is not in %+v", id, member.replica.State().Catalog())
		f.sleepFor(time.Second)

		member.stop()
		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		f.requireWrites(member)
		assert.Equal(f.t, 1, member.log.countMessages(fmt.Sprintf("%s\" checkpoint_id=%d ", restoredMessage, id)))
	})
}

func TestPowerLossDuringRestoreLeavesNoPartialState(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		member.stop()
		for delay := 50 * time.Millisecond; delay < 1500*time.Millisecond; delay += 50 * time.Millisecond {
			member.fs = vfs.NewCrashableMem()
			f.startMember(member)
			f.sleepFor(delay)
			crashed := member.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: f.Random})
			member.stop()
			member.fs = crashed
			f.startMember(member)
			f.requireWrites(member)
			member.stop()
		}
	})
}

func TestFullDiskCostsOnlyTime(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, full := f.members[0], f.members[1]
		f.writeUntilTruncated(writer)
		full.isDiskFull.Store(true)
		f.writeUntil(writer, "the database fails to open", func() bool { return full.log.countMessages("local storage failed") > 5 })
		assert.Nil(f.t, full.replica)
		assert.True(f.t, full.hasFile("state") && !full.hasFile("restore-required"), "the database must be kept")
		full.stop()
		full.fs = vfs.NewCrashableMem()
		f.startMember(full)
		full.isDiskFull.Store(false)
		f.writeUntil(writer, "the download begins", func() bool { return full.hasFile("incoming") })
		full.isDiskFull.Store(true)
		f.writeUntil(writer, "restores fail", func() bool { return full.log.countMessages("restore failed") > 2 })
		assert.Nil(f.t, full.replica)
		f.writeUntilTruncated(writer)
		assert.Zero(f.t, full.log.countMessages("damaged"), "a full disk is not the checkpoint's fault")
		full.isDiskFull.Store(false)
		f.requireWrites(full)
	})
}

func TestOpenRefusesLockedAndForeignDirectories(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.requireWrites(member)
		_, err := replica.Open(f.ctx, replica.Config{FS: member.fs, Directory: dataDirectory})
		require.ErrorContains(f.t, err, "lock data directory data")

		require.NoError(f.t, member.fs.MkdirAll("home/snapshot", 0o700))
		_, err = replica.Open(f.ctx, replica.Config{FS: member.fs, Directory: "home"})
		require.ErrorContains(f.t, err, "choose an empty --data-dir")
		_, err = member.fs.Stat("home/snapshot")
		require.NoError(f.t, err)
	})
}
