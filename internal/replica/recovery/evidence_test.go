package recovery_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (f *fixture) removeEntriesAbove(position int) {
	f.removeObjects(f.bucket.ListKeys(logformat.KeyPrefix)[position:]...)
}

// requireStopWithoutServing waits until a starting member has stopped, and returns the key that it names.
func (f *fixture) requireStopWithoutServing(member *testMember) string {
	f.waitUntil(5*time.Minute, member.name+" stops", func() bool {
		require.Nil(f.t, member.replica, "%s serves", member.name)
		return member.stopError != nil
	})
	return f.requireStop(member)
}

func (f *fixture) proposeWithTimeout(member *testMember, key string) error {
	ctx, cancel := f.WithTimeout(f.ctx, 7*time.Second)
	defer cancel()
	_, err := member.replica.Propose(ctx, newPut(key))
	return err
}

func TestWriteAfterDeletionOfPrefixIsNeverAcknowledged(t *testing.T) {
	for name, outcomes := range map[string]struct{ identity, claim simstore.Outcome }{
		"no fault":         {},
		"slow identity":    {identity: simstore.Outcome{CommitDelay: 1200 * time.Millisecond}},
		"failing identity": {identity: simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}},
		"unknown outcome":  {identity: simstore.Outcome{CommitDelay: time.Second}, claim: simstore.Outcome{Err: simstore.ErrConnectionReset}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				require.NoError(f.t, f.proposeWithTimeout(member, "kept"))
				member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
					if key == cluster.IdentityKey {
						return &outcomes.identity
					} else if operation == simstore.OperationCreate {
						return &outcomes.claim
					}
					return nil
				}
				f.removeObjects("")
				require.Error(f.t, f.proposeWithTimeout(member, "lost"))
			})
		})
	}
}

func TestUnreadableIdentityFailsWritesAndStopsNoMember(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, outcome := f.members[0], simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
		member.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key == cluster.IdentityKey {
				return &outcome
			}
			return nil
		}
		require.Error(f.t, f.proposeWithTimeout(member, "key-0"))
		f.sleepFor(time.Minute)
		outcome = simstore.Outcome{CommitDelay: 2 * time.Second}
		f.sleepFor(10 * time.Second)
		require.NoError(f.t, f.proposeWithTimeout(member, "key-0"))
	})
}

func TestExitMessageNamesPositionOfDataDirectory(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		ahead, behind := f.members[0], f.members[1]
		behind.stop()
		f.writeKeys(ahead, 50)
		f.removeObjects("")
		f.requireStop(ahead)
		assert.ErrorContains(f.t, ahead.stopError, "position 150")
		assert.ErrorContains(f.t, datadir.ReadStop(ahead.fs, dataDirectory), "position 150")
		assert.ErrorContains(f.t, datadir.DescribeLostPrefix(behind.fs, dataDirectory), "position 100")
	})
}

func TestRepairedMemberDoesNotStartBehindAnotherStopReport(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, repair := f.members[0], f.copyBucket()
		f.removeEntriesAbove(90)
		f.requireStop(member)
		repair()
		const reportKey = "stops/0000000000000001"
		f.bucket.Set(reportKey, []byte(`{"format_version":1,"cluster_id":"1","position":110}`))
		f.startMember(member)
		assert.Equal(f.t, reportKey, f.requireStopWithoutServing(member))
	})
}

func TestPartialRepairDoesNotEndStop(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		f.sleepFor(10 * time.Second) // The next audit reads the last entry.
		lastEntry, _ := f.bucket.Lookup(logformat.FormatKey(100))
		f.removeEntriesAbove(90)
		f.requireStop(member)
		f.bucket.Set(logformat.FormatKey(100), lastEntry)
		f.requireStopsInLoop(member, f.writeCount)
	})
}

func TestRecordOfKilledMemberDoesNotHideLaterRecord(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		writer, killed := f.members[0], f.members[1]
		killed.client.Outage = simstore.OutageRefuse
		f.writeKeys(writer, 30)
		f.sleepFor(35 * time.Second) // The writer's next record names the entries.
		writer.stop()
		f.removeEntriesAbove(100)
		replacement := f.addMember()
		replacement.mayStop = true
		assert.Equal(f.t, logformat.FormatKey(101), f.requireStopWithoutServing(replacement))
	})
}

// loseEntryDuringPause pauses all members but the first, which writes an entry and its record, and stops. The entry is then deleted.
func (f *fixture) loseEntryDuringPause() {
	for _, member := range f.members[1:] {
		member.process.Pause()
	}
	f.sleepFor(time.Second)
	f.writeKeys(f.members[0], 1)
	f.sleepFor(35 * time.Second)
	f.members[0].stop()
	f.removeEntriesAbove(100)
	for _, member := range f.members[1:] {
		member.process.Resume()
	}
}

func TestResumedMemberHeedsRecordFromItsPause(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		f.loseEntryDuringPause()
		require.Error(f.t, f.members[1].replica.Barrier(f.ctx))
		assert.Equal(f.t, logformat.FormatKey(101), f.requireStop(f.members[1]))
	})
}

func TestRestoreKeepsDatabaseThatTruncatedLogCannotConfirm(t *testing.T) {
	t.Run("empty markers", func(t *testing.T) { runRestoreAfterRollback(t, (*fixture).emptyMarkers) })
	t.Run("damaged markers", func(t *testing.T) { runRestoreAfterRollback(t, (*fixture).damageMarkers) })
}

func runRestoreAfterRollback(t *testing.T, removeChecksums func(*fixture)) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, rollBack, previousCount := f.members[0], f.copyBucket(), f.writeCount
		f.writeKeys(member, 20)
		member.stop()
		storedCount := f.writeCount
		rollBack()
		f.writeCount, f.checkpointInterval, f.logRetention = previousCount, 2*time.Second, logRetention
		f.writeUntil(f.addMember(), "the positions are truncated", func() bool { return f.countRetiredPositions() > 130 })
		f.members[1].stop()
		f.sleepFor(time.Second) // A PUT of a marker may be in flight.
		removeChecksums(f)
		f.startMember(member)
		f.requireWrites(member)
		kept, err := state.OpenReadOnly(state.Options{InitialSettings: f.initialSettings, Directory: dataDirectory + "/unconfirmed", FS: member.fs, Deterministic: true, Logger: f.newLogger(member)})
		require.NoError(f.t, err)
		assert.Equal(f.t, storedCount, kept.Store().Stats().KeyCount)
		require.NoError(f.t, kept.Close())
	})
}

func TestStrayRetirementMarkerIsDeleted(t *testing.T) {
	for name, isRestarted := range map[string]bool{"serving member": false, "starting member": true} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				f.bucket.Set(fmt.Sprintf("retired/%020d", 30), nil)
				if isRestarted {
					member.stop()
					f.startMember(member)
				}
				f.writeKeys(member, 200)
				f.requireWrites(f.addMember())
			})
		})
	}
}

func TestMarkersOfLostEntriesAreKept(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		for segment := range 30 {
			f.bucket.Set(fmt.Sprintf("retired/%020d", segment), nil)
		}
		f.startMember(member)
		f.sleepFor(time.Minute)
		assert.Nil(f.t, member.replica)
		assert.Equal(f.t, 30, f.countRetired())
	})
}

func TestDamagedVersionOfEntryIsRepaired(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		object, _ := f.bucket.Lookup(logformat.FormatKey(10))
		object = bytes.Clone(object)
		object[len("TRLG")] ^= 0x10
		f.bucket.Set(logformat.FormatKey(10), object)
		f.requireWrites(f.addMember())
	})
}

func TestDamagedOwnerRecordIsReplaced(t *testing.T) {
	for original, damaged := range map[string]string{`"cluster_id":"1"`: `"cluster_id":"3"`, "format_version": "format_versiom"} {
		t.Run(damaged, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				const path = dataDirectory + "/owner.json"
				member := f.members[0]
				member.stop()
				file, err := member.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				require.NoError(f.t, err)
				content, err := io.ReadAll(file)
				require.NoError(f.t, err)
				require.Contains(f.t, string(content), original)
				_, err = file.WriteAt(bytes.Replace(content, []byte(original), []byte(damaged), 1), 0)
				require.NoError(f.t, errors.Join(err, file.Close()))
				f.startMember(member)
				f.requireWrites(member)
			})
		})
	}
}

func TestDamagedManifestOfOpenDatabaseCausesRestore(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		names, err := member.fs.List(dataDirectory + "/state")
		require.NoError(f.t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
		file, err := member.fs.OpenReadWrite(dataDirectory+"/state/"+slices.Max(names), vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
		info, err := file.Stat()
		require.NoError(f.t, err)
		_, err = file.WriteAt([]byte("damage"), f.Random.Int64N(info.Size()-10))
		require.NoError(f.t, errors.Join(err, file.Close()))
		position := member.replica.State().Position()
		f.writeUntil(member, "checkpoints continue", func() bool { return f.countRetiredPositions() > position })
	})
}

func TestTwoResumedMembersHeedRecordFromTheirPause(t *testing.T) {
	runWithoutCheckpoints(t, 3, func(f *fixture) {
		f.loseEntryDuringPause()
		for _, member := range f.members[1:] {
			f.waitUntil(5*time.Minute, member.name+" stops", func() bool {
				require.False(f.t, f.isServing(f.members[1]) || f.isServing(f.members[2]))
				return member.stopError != nil
			})
			assert.Equal(f.t, logformat.FormatKey(101), f.requireStop(member))
		}
	})
}

// interruptStore makes the tail check of member expire.
func (f *fixture) interruptStore(member *testMember) {
	member.client.Outage = simstore.OutageRefuse
	f.sleepFor(4 * time.Second)
	member.client.Outage = simstore.OutageNone
	f.sleepFor(15 * time.Second)
}

func (f *fixture) isServing(member *testMember) bool {
	return member.replica != nil && member.replica.Barrier(f.ctx) == nil
}

func (f *fixture) storeMarkerOfLastSegment() {
	f.bucket.Set(fmt.Sprintf("retired/%020d", (f.members[0].replica.State().Position()+1)/identity.SegmentSize), nil)
}

func TestStrayMarkerOfLastSegmentStopsNoServingMember(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		f.storeMarkerOfLastSegment()
		f.interruptStore(member)
		require.True(f.t, f.isServing(member))

		member.stop()
		f.startMember(member)
		f.sleepFor(time.Minute)
		assert.True(f.t, f.isServing(member))
	})
}

func TestMemberPausedInSegmentWithStrayMarkerServesAgain(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		f.storeMarkerOfLastSegment()
		f.members[1].process.Pause()
		f.writeKeys(f.members[0], 20)
		f.sleepFor(4 * time.Second)
		f.members[1].process.Resume()
		f.sleepFor(time.Minute)
		assert.True(f.t, f.isServing(f.members[1]))
	})
}

func TestMemberPausedBelowStrayMarkerServesAlone(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		f.storeMarkerOfLastSegment()
		f.members[1].process.Pause()
		f.writeKeys(f.members[0], 20)
		f.members[0].process.Pause()
		f.sleepFor(4 * time.Second)
		f.members[1].process.Resume()
		f.sleepFor(time.Minute)
		assert.True(f.t, f.isServing(f.members[1]))

		require.NoError(f.t, f.bucket.NewClient(f.Simulation).Delete(f.ctx, f.bucket.ListKeys("retired/")...))
		f.sleepFor(time.Minute)
		assert.True(f.t, f.isServing(f.members[1]), "after the deletion of the marker")
		f.members[0].process.Resume()
	})
}

// storeWrongRecord stores the record of a stopped member that is 40 positions ahead of the log.
func (f *fixture) storeWrongRecord(writtenAt time.Time) {
	objects, err := f.bucket.NewClient(f.Simulation).List(f.ctx, "members/", 1)
	require.NoError(f.t, err)
	object, _ := f.bucket.Lookup(objects[0].Key)
	var record registry.Record
	require.NoError(f.t, json.Unmarshal(object, &record))
	record.ID, record.IsReady, record.IsStopped, record.WrittenAt = 7, false, true, writtenAt
	record.AppliedPosition = f.members[0].replica.State().Position() + 40
	object, err = json.Marshal(record)
	require.NoError(f.t, err)
	f.bucket.Set(registry.FormatKey(record.ID), object)
}

func TestRefutedRecordWithFutureDateStopsNoMember(t *testing.T) {
	for _, dateOffset := range []time.Duration{12 * time.Second, time.Hour} {
		t.Run(dateOffset.String(), func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				f.storeWrongRecord(f.bucket.Now().Add(dateOffset))
				f.sleepFor(10 * time.Second)
				f.interruptStore(f.members[0])
				assert.True(f.t, f.isServing(f.members[0]))
			})
		})
	}
}

func TestWrongRecordFromStartOfOutageStopsNoMember(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		f.storeWrongRecord(f.bucket.Now())
		require.True(f.t, f.isServing(f.members[0]))
		f.interruptStore(f.members[0])
		assert.True(f.t, f.isServing(f.members[0]))
	})
}

func TestWrongRecordWithoutChecksumFromStartOfOutageStopsNoMember(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		f.storeWrongRecord(f.bucket.Now())
		object, _ := f.bucket.Lookup(registry.FormatKey(7))
		f.bucket.Set(registry.FormatKey(7), bytes.Replace(object, []byte("position_checksum"), []byte("unknown_field"), 1))
		require.True(f.t, f.isServing(f.members[0]))
		f.interruptStore(f.members[0])
		assert.True(knownbug.ExpectFailure(f.t, "1.6"), f.isServing(f.members[0]))
	})
}
