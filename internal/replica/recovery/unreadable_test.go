package recovery_test

import (
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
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
	expected := knownbug.ExpectFailure(t, "1.12", knownbug.Always)
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		empty := f.addMember()
		failReads(log.FormatKey(50), f.members...)
		f.sleepFor(3 * time.Minute)
		assert.NotNil(expected, empty.replica, "the new member does not serve")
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
		failReads(log.FormatKey(50), member)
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
	for _, failure := range []error{io.ErrUnexpectedEOF, objectstore.ErrThrottled, objectstore.ErrInternal} {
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
	for _, failure := range []error{objectstore.ErrThrottled, objectstore.ErrInternal} {
		t.Run(failure.Error(), func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				member := f.members[0]
				f.requireWrites(member)
				failReadsWith(failure, log.KeyPrefix, member)
				f.sleepFor(time.Minute)
				member.client.Intercept = nil
				assert.Zero(f.t, member.log.countMessages("damaged"))
			})
		})
	}
}
