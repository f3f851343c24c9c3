package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/sharedlog"
	"github.com/nilvane/tailrace/internal/simulation/simstore"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	restoredMessage  = "restored a checkpoint"
	confirmedMessage = "a replay confirmed"
)

// corruptStates makes each of members apply the same forged entry in place of
// the next real one, which writer appends.
func (f *fixture) corruptStates(writer *testMember, members ...*testMember) {
	f.writeUntilTruncated(writer)
	f.sleepFor(10 * time.Second) // The last checkpoint completes, and all reach the tail.
	position := writer.replica.State().Position() + 1
	for _, member := range members {
		member.stop()
	}
	_, err := writer.replica.Propose(f.ctx, newPut("key-0"))
	require.NoError(f.t, err)
	for _, member := range members {
		machine, err := state.Open(state.Options{ClusterID: identity.ClusterID, Directory: dataDirectory + "/state", FS: member.fs, Deterministic: true})
		require.NoError(f.t, err)
		_, err = machine.Apply([]state.Entry{{Position: position, Batches: []state.Batch{
			{ExpiresAt: machine.LogTime(), Commands: []command.Command{newPut("forged")}},
		}}})
		require.NoError(f.t, err)
		require.NoError(f.t, machine.Close())
		f.startMember(member)
	}
}

func TestOnlyDivergentMemberRestores(t *testing.T) {
	for name, memberCount := range map[string]int{"tie": 2, "outnumbered": 3} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, memberCount, func(f *fixture) {
				correct, wrong := f.members[0], f.members[1]
				f.corruptStates(correct, wrong)
				f.writeUntil(correct, "the wrong member restores", func() bool { return wrong.log.countMessages(restoredMessage) > 0 })
				f.requireWrites(wrong)
				assert.Zero(t, correct.log.countMessages(restoredMessage))
				assert.Zero(t, wrong.log.countMessages(confirmedMessage))
			})
		})
	}
}

func TestReplayOverrulesWrongMajority(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		correct, wrong := f.members[0], f.members[1:]
		f.corruptStates(correct, wrong...)
		f.writeUntil(correct, "the majority restores", func() bool {
			return wrong[0].log.countMessages(restoredMessage) > 0 && wrong[1].log.countMessages(restoredMessage) > 0
		})
		for _, member := range f.members {
			f.requireWrites(member)
		}
	})
}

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

		require.Greater(t, writer.replica.State().Catalog().LastID, firstID+4, "the restore must outlast several checkpoints")
		assert.Equal(t, 1, wiped.log.countMessages(restoredMessage))
		assert.Zero(t, wiped.log.countMessages("damaged"))
		f.requireWrites(wiped)
		f.writeUntil(writer, "the held checkpoint is dropped", func() bool { return len(f.bucket.ListKeys("checkpoints/verified/")) == 2 })
	})
}

func TestStuckMemberStopsHoldingBackLog(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, stuck := f.members[0], f.members[1]
		f.writeUntilTruncated(writer)
		delayReads(stuck, sharedlog.KeyPrefix, time.Hour)
		segment := int(writer.replica.State().Position() / identity.SegmentSize)
		f.writeUntil(writer, "the stuck member's segment is retired", func() bool { return f.countRetired() > segment+2 })
		stuck.client.Intercept = nil
		f.writeUntil(writer, "the member restores", func() bool { return stuck.log.countMessages(restoredMessage) > 0 })
		f.requireWrites(stuck)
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
		f.writeUntil(writer, "restores fail", func() bool { return full.log.countMessages("restore failed") > 2 })
		assert.Nil(t, full.replica)
		f.writeUntilTruncated(writer)
		assert.Zero(t, full.log.countMessages("damaged"), "a full disk is not the checkpoint's fault")
		full.isDiskFull.Store(false)
		f.requireWrites(full)
	})
}

func TestOpenRefusesLockedAndForeignDirectories(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.requireWrites(member)
		_, err := replica.Open(f.ctx, replica.Config{FS: member.fs, Directory: dataDirectory})
		require.ErrorContains(t, err, "lock data directory data")

		require.NoError(t, member.fs.MkdirAll("home/snapshot", 0o700))
		_, err = replica.Open(f.ctx, replica.Config{FS: member.fs, Directory: "home"})
		require.ErrorContains(t, err, "choose an empty --data-dir")
		_, err = member.fs.Stat("home/snapshot")
		require.NoError(t, err)
	})
}
