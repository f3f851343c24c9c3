package recovery_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// requireStart waits, without writes, until member serves every key.
func (f *fixture) requireStart(member *testMember) {
	f.waitUntil(3*time.Minute, member.name+" serves", func() bool { return member.replica != nil })
	require.Equal(f.t, f.writeCount, member.replica.State().Store().Stats().KeyCount)
}

func TestRunningMemberRepairsLogForEmptyMember(t *testing.T) {
	key := logformat.FormatKey(50)
	for name, damage := range map[string]func(f *fixture){
		"deleted":   func(f *fixture) { f.bucket.Remove(key) },
		"empty":     func(f *fixture) { f.bucket.Set(key, nil) },
		"corrupted": func(f *fixture) { f.bucket.Set(key, []byte("corrupted")) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 2, func(f *fixture) {
				damage(f)
				expected, _ := f.bucket.Lookup(key)
				f.requireStart(f.addMember())
				actual, _ := f.bucket.Lookup(key)
				assert.Equal(f.t, expected, actual, "the position must not be filled")
				for _, member := range f.members {
					f.requireWrites(member)
				}
				assert.Zero(f.t, f.members[0].log.countMessages(restoredMessage)+f.members[1].log.countMessages(restoredMessage))
			})
		})
	}
}

func TestSurveyRepairsUnreportedDamage(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		for _, prefix := range []string{logformat.FormatKey(50), "checkpoints/data/", "checkpoints/verified/"} {
			f.removeObjects(prefix)
			f.sleepFor(6 * time.Minute)
			member.stop()
			member.fs = vfs.NewCrashableMem()
			f.startMember(member)
			f.requireStart(member)
		}
	})
}

func TestBusyMemberRepairsRollback(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, rollBack := f.members[0], f.copyBucket()
		f.writeFor(member, 10*time.Second)
		rollBack()
		f.writeFor(member, 30*time.Second)
		assert.Len(f.t, f.bucket.ListKeys("checkpoints/verified/"), 2)
		f.requireStart(f.addMember())
	})
}

func TestGapWithoutRunningMemberStopsUntilOneRepairsIt(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		intact := f.members[0]
		f.sleepFor(time.Minute) // Its record shows its position.
		intact.stop()
		f.sleepFor(2 * time.Minute) // Its record goes silent.
		f.bucket.Remove(logformat.FormatKey(50))
		empty := f.addMember()
		empty.mayStop = true
		assert.Equal(f.t, logformat.FormatKey(50), f.requireStop(empty))
		f.requireStopsInLoop(empty, 49)

		f.startMember(intact)
		f.startMember(empty)
		f.requireStart(empty)
	})
}

func TestLifecycleRuleExpiresObjectsWhileMemberIsStopped(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, stopped := f.members[0], f.members[1]
		f.writeUntilTruncated(writer)
		stopped.stop()
		f.writeUntilTruncated(writer)
		f.writeUntilTruncated(writer)
		expiredKeys := f.bucket.ListKeys("")
		f.writeKeys(writer, 1)
		for _, key := range expiredKeys {
			if key != "cluster.json" && !strings.HasPrefix(key, "members/") {
				f.bucket.Remove(key)
			}
		}
		f.startMember(stopped)
		f.requireStart(stopped)
		f.requireWrites(writer)
		assert.Zero(f.t, writer.log.countMessages(restoredMessage))
	})
}

func TestDeletedNewestEntriesAreWitnessedByRecord(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		f.sleepFor(time.Minute)
		member.stop()
		for position := uint64(50); position <= 100; position++ {
			f.bucket.Remove(logformat.FormatKey(position))
		}
		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		assert.Equal(f.t, logformat.FormatKey(50), f.requireStop(member))
		f.requireStopsInLoop(member, 49)
	})
}

func TestWrongRecordKeepsNoMemberFromStarting(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		var record registry.Record
		body, _ := f.bucket.Lookup(f.bucket.ListKeys("members/")[0])
		require.NoError(f.t, json.Unmarshal(body, &record))
		record.ID, record.AppliedPosition, record.DamagedPosition, record.WrittenAt = 7, 1_000_000, 30, f.bucket.Now()
		body, err := json.Marshal(record)
		require.NoError(f.t, err)
		f.bucket.Set(registry.FormatKey(record.ID), body)
		f.requireStart(f.addMember())
		f.sleepFor(2 * time.Minute)
		f.requireWrites(f.members[0])
		assert.Empty(f.t, f.bucket.ListKeys("checkpoints/"))
	})
}

// damageCheckpoints keeps the manifests, so that only a download shows the damage.
func (f *fixture) damageCheckpoints() {
	for _, key := range f.bucket.ListKeys("checkpoints/data/") {
		if strings.Contains(key, ".sst.") {
			f.bucket.Set(key, []byte("damaged"))
		}
	}
}

func TestStateBehindTruncationSurvivesUntilCheckpointIsUsable(t *testing.T) {
	for name, hasRoomForOneDatabase := range map[string]bool{"large disk": false, "small disk": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 2, func(f *fixture) {
				writer, behind := f.members[0], f.members[1]
				f.writeKeys(writer, 20)
				behind.stop()
				storedCount := f.writeCount
				f.writeUntilTruncated(writer)
				f.writeUntilTruncated(writer)
				writer.stop()
				f.damageCheckpoints()
				behind.hasRoomForOneDatabase = hasRoomForOneDatabase
				f.startMember(behind)
				f.waitUntil(time.Minute, "restores fail", func() bool { return behind.log.countMessages("no usable checkpoint") > 2 })
				behind.stop()
				f.requireStoredKeys(behind, storedCount)

				f.startMember(writer)
				f.startMember(behind)
				f.requireStart(behind)
				f.sleepFor(time.Second)
				assert.False(f.t, behind.hasFile("replaced"))
			})
		})
	}
}

func TestKeptStateDoesNotKeepDiskFull(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		writer, behind := f.members[0], f.members[1]
		f.writeKeys(writer, 20)
		behind.stop()
		f.writeUntilTruncated(writer)
		f.writeUntilTruncated(writer)
		behind.fillingName = "replaced"
		f.startMember(behind)
		f.requireStart(behind)
	})
}

func TestMemberReplaysIfFasterRestoreFails(t *testing.T) {
	runFixture(t, 0, func(f *fixture) {
		f.checkpointInterval, f.logRetention = 30*time.Second, time.Hour
		writer, behind := f.addMember(), f.addMember()
		f.writeKeys(writer, 20)
		behind.stop()
		f.writeUntil(writer, "a checkpoint is far ahead", func() bool { return writer.replica.State().Catalog().GetNewest().Position > 1100 })
		f.sleepFor(time.Second)
		writer.stop()
		f.damageCheckpoints()
		f.bucket.Remove(logformat.FormatKey(10)) // Only the local state has this entry.
		f.startMember(behind)
		f.requireStart(behind)
		assert.Equal(f.t, 1, behind.log.countMessages("no later checkpoint could be restored"))
	})
}
