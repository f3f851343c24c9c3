package recovery_test

import (
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// failReads fails the members' GETs of the keys under prefix.
func failReads(prefix string, members ...*testMember) {
	failReadsWith(objectstore.ErrInternal, prefix, members...)
}

func failReadsWith(failure error, prefix string, members ...*testMember) {
	for _, member := range members {
		member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationGet && strings.HasPrefix(key, prefix) {
				return &simstore.Outcome{CommitDelay: 20 * time.Millisecond, Err: failure}
			}
			return nil
		}
	}
}

func TestUnreadableCheckpointIsSkipped(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		member.stop()
		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		failReads("checkpoints/data/"+path.Base(slices.Max(f.bucket.ListKeys("checkpoints/verified/"))), member)
		f.requireStart(member)
	})
}

func TestRunningMemberRepairsUnreadableEntry(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		empty := f.addMember()
		failReads(logformat.FormatKey(50), f.members...)
		f.sleepFor(3 * time.Minute)
		assert.NotNil(f.t, empty.replica, "the new member does not serve")
		for _, member := range f.members {
			member.client.Intercept = nil
		}
		f.requireStart(empty)
		f.requireWrites(empty)
	})
}

func TestLoneMemberWaitsForUnreadableEntry(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		failReads(logformat.FormatKey(50), member)
		f.sleepFor(3 * time.Minute)
		assert.Nil(f.t, member.replica)
		assert.Zero(f.t, member.log.countMessages("damaged"))
		member.client.Intercept = nil
		f.requireStart(member)
	})
}

func TestOutageOfAllReadsIsNoDamage(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.writeUntilTruncated(f.members[0])
		f.sleepFor(time.Minute)
		empty := f.addMember()
		failReads("", empty)
		f.sleepFor(time.Minute)
		empty.client.Intercept = nil
		f.requireStart(empty)
		assert.Zero(f.t, empty.log.countMessages("damaged"))
	})
}

func TestFailedReadsOfCheckpointsAreNoDamage(t *testing.T) {
	for _, failure := range []error{io.ErrUnexpectedEOF, errTruncatedResponse, objectstore.ErrThrottled, objectstore.ErrInternal} {
		for _, prefix := range []string{"checkpoints/data/", "checkpoints/"} {
			t.Run(prefix+failure.Error(), func(t *testing.T) {
				runFixture(t, 1, func(f *fixture) {
					f.writeUntilTruncated(f.members[0])
					f.sleepFor(time.Minute)
					empty := f.addMember()
					failReadsWith(failure, prefix, empty)
					f.sleepFor(2 * time.Minute)
					empty.client.Intercept = nil
					f.requireStart(empty)
					assert.Zero(f.t, empty.log.countMessages("damaged"))
				})
			})
		}
	}
}

func TestFailedReadsOfAppliedEntriesAreNoDamage(t *testing.T) {
	for _, failure := range []error{errTruncatedResponse, objectstore.ErrThrottled, objectstore.ErrInternal} {
		t.Run(failure.Error(), func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				f.requireWrites(member)
				failReadsWith(failure, logformat.KeyPrefix, member)
				f.sleepFor(time.Minute)
				member.client.Intercept = nil
				assert.Zero(f.t, member.log.countMessages("damaged"))
			})
		})
	}
}

// failManifestReads fails the members' GETs of all copies of the manifests of verifiedKeys.
func failManifestReads(verifiedKeys []string, members ...*testMember) {
	for _, member := range members {
		member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationGet && slices.ContainsFunc(verifiedKeys, func(verifiedKey string) bool {
				return key == verifiedKey || key == "checkpoints/data/"+path.Base(verifiedKey)+"/manifest.json"
			}) {
				return &simstore.Outcome{CommitDelay: 20 * time.Millisecond, Err: objectstore.ErrInternal}
			}
			return nil
		}
	}
}

func (f *fixture) waitUntilServing(member *testMember) {
	f.waitUntil(5*time.Minute, member.name+" serves", func() bool { return f.isServing(member) })
	require.Equal(f.t, f.writeCount, member.replica.State().Store().Stats().KeyCount)
}

func (m *testMember) getRecordKey() string {
	return registry.FormatKey(registry.DeriveMemberID(m.name))
}

func TestMemberRestartsAboveUnreadableEntry(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		f.startMember(member)
		empty := f.addMember()
		failReads(logformat.FormatKey(100), f.members...)
		f.waitUntilServing(member)
		f.waitUntilServing(empty)
	})
}

func TestCheckpointWithUnreadableManifestsIsSkipped(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.writeUntilTruncated(f.members[0])
		f.sleepFor(time.Minute)
		f.members[0].stop()
		empty := f.addMember()
		failManifestReads([]string{slices.Max(f.bucket.ListKeys("checkpoints/verified/"))}, empty)
		f.waitUntilServing(empty)
		f.writeUntilTruncated(empty)
	})
}

func TestRunningMemberReplacesCheckpointsWithUnreadableManifests(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.writeUntilTruncated(f.members[0])
		f.sleepFor(time.Minute)
		empty := f.addMember()
		failManifestReads(f.bucket.ListKeys("checkpoints/verified/"), f.members...)
		f.waitUntilServing(empty)
		assert.Zero(f.t, f.members[0].log.countMessages("damaged"))
	})
}

func TestMemberRestoresPastUnreadableMarkers(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		behind := f.members[1]
		f.requireWrites(behind)
		markerKey := fmt.Sprintf("retired/%020d", (behind.replica.State().Position()+1)/identity.SegmentSize)
		behind.stop()
		f.writeUntil(f.members[0], "the marker exists", func() bool { return len(f.bucket.ListKeys(markerKey)) > 0 })
		f.startMember(behind)
		failReads(markerKey, f.members...)
		f.waitUntilServing(behind)
	})
}

func TestUnreadableRecordIsSupersededByServingMember(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		serving, owner := f.members[0], f.members[1]
		owner.stop()
		failReads(owner.getRecordKey(), serving)
		f.sleepFor(10 * time.Second)
		f.interruptStore(serving)
		require.True(f.t, f.isServing(serving))

		previous, _ := f.bucket.Lookup(owner.getRecordKey())
		f.startMember(owner)
		f.addMember()
		failReads(owner.getRecordKey(), f.members...)
		f.waitUntilServing(owner)
		f.waitUntil(2*time.Minute, "the record is replaced, and the third member serves", func() bool {
			current, _ := f.bucket.Lookup(owner.getRecordKey())
			return !slices.Equal(current, previous) && f.isServing(f.members[2])
		})
	})
}

func TestUnreadableRecordIsNotTakenForMissing(t *testing.T) {
	for name, isOwner := range map[string]bool{"own record": true, "other record": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				f.sleepFor(35 * time.Second)
				member.stop()
				f.removeEntriesAbove(90)
				if member.fs = vfs.NewCrashableMem(); isOwner {
					f.startMember(member)
				} else {
					member = f.addMember()
				}
				failReads(f.members[0].getRecordKey(), member)
				f.sleepFor(3 * time.Minute)
				assert.Positive(f.t, member.log.countMessages("delete it to accept the log"))
				member.client.Intercept, member.mayStop = nil, true
				assert.Equal(f.t, logformat.FormatKey(91), f.requireStopWithoutServing(member))
			})
		})
	}
}

func TestUnreadableStopReportBlocksStartUnlessAnotherMemberServes(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		const reportKey = "stops/0000000000000001"
		f.bucket.Set(reportKey, nil)
		second := f.addMember()
		failReads(reportKey, f.members...)
		f.waitUntilServing(second)

		f.members[0].stop()
		second.stop()
		f.sleepFor(2 * time.Minute)
		f.startMember(f.members[0])
		failReads(reportKey, f.members[0])
		assert.Equal(f.t, reportKey, f.requireStopWithoutServing(f.members[0]))
	})
}
