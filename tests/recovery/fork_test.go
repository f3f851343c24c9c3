package recovery

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

var frequentCheckpointFlags = []string{"--checkpoint-interval", "500ms"}

func (f *fixture) readObjects(prefix string) map[string][]byte {
	bodies := map[string][]byte{}
	for _, object := range f.listObjects(prefix) {
		bodies[object.Key] = testassert.RequireOK(f.bucket.Get(f.t.Context(), object.Key))(f.t)
	}
	return bodies
}

func (f *fixture) writeObjects(bodies map[string][]byte) {
	for key, body := range bodies {
		require.NoError(f.t, f.bucket.Put(f.t.Context(), key, body))
	}
}

// startFork stops the only member, copies the prefix to another store, and writes 10 keys
// there through a member with serveFlags. The caller stops that member.
func (f *fixture) startFork(serveFlags ...string) *fixture {
	f.Members[0].Stop()
	store := teststore.Start(f.t, teststore.Devstore)
	fork := &fixture{t: f.t, bucket: store.Open(f.t, devcluster.StoreURL), expectedValues: map[string]write{}, nextKeyIndex: 1 << 20}
	fork.writeObjects(f.readObjects(""))
	release := ""
	if f.Members[0].Executable != testtool.BuildTailrace(f.t) {
		release = testtool.FeatureVersion2Release
	}
	fork.Cluster = testcluster.Start(f.t, testcluster.Options{
		MemberCount: 1, InitializedStore: store, ServeFlags: serveFlags, Faults: new(f.Store.Devstore.GetFaults()),
		Release: release,
	})
	fork.putKeys(fork.Members[0], 10)
	return fork
}

func (f *fixture) waitForCheckpoint() {
	testassert.WaitUntil(f.t, "a checkpoint is verified", func() bool { return len(f.listObjects("checkpoints/verified/")) > 0 })
}

// addMemberOnDirectory returns a stopped member of this release that has taken over directory.
func (f *fixture) addMemberOnDirectory(directory string) *testcluster.Member {
	member := f.AddStoppedMember()
	member.Executable = testtool.BuildTailrace(f.t)
	require.NoError(f.t, os.Rename(directory, member.DataDirectory))
	return member
}

func (f *fixture) requireProblem(text string) {
	f.t.Helper()
	output, err := runCommand(f.t, f.Store, "verify")
	assert.Error(f.t, err)
	require.Contains(f.t, output, text)
}

func TestCheckpointOfForkIsNotRestored(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	fork := f.startFork(frequentCheckpointFlags...)
	fork.waitForCheckpoint()
	fork.Members[0].Stop()
	f.Members[0].Restart()
	f.putKeys(f.Members[0], int(fork.getTail()))
	f.Members[0].Stop()
	f.writeObjects(fork.readObjects("checkpoints/"))

	const evidence = "is from a copy of this prefix"
	f.requireProblem(evidence)
	added := f.AddMember()
	f.requireWrites(added)
	assert.Contains(t, added.ReadLog(), evidence)
}

func TestRunningMemberReplacesCheckpointThatForkOverwrote(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	fork := f.startFork(frequentCheckpointFlags...)
	fork.waitForCheckpoint()
	fork.Members[0].Stop()
	member := f.Members[0]
	member.Restart()
	f.putKeys(member, int(fork.getTail()))
	member.Stop()
	member.ServeFlags = append(member.ServeFlags, frequentCheckpointFlags...)
	member.Restart()
	f.putKeys(member, 1)
	f.waitForCheckpoint()
	member.Stop()
	f.writeObjects(fork.readObjects("checkpoints/"))
	member.Restart()
	testassert.WaitUntil(t, "the member reports the checkpoint", func() bool { return strings.Contains(member.ReadLog(), "its state has position") })
	stopWriters := f.startWriters(member)
	testassert.WaitUntil(t, "the bucket is whole", func() bool { return f.verifyBucket().IsWhole })
	stopWriters()
	f.requireWrites(f.AddMember())
}

func TestDirectoryOfForkWithoutChecksumsIsRestored(t *testing.T) {
	checkDirectoryOfForkWithoutChecksums(t, 0)
}

// With a lagging date, both histories keep the log time of their common part, as they do within its second.
func TestDirectoryOfForkWithSameDateIsRestored(t *testing.T) {
	checkDirectoryOfForkWithoutChecksums(t, -7*time.Second)
}

func checkDirectoryOfForkWithoutChecksums(t *testing.T, dateOffset time.Duration) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion2Release})
	f.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = dateOffset })
	fork, original := f.startFork(), f.Members[0]
	fork.Members[0].Stop()
	original.Restart()
	f.putKeys(original, 30)
	original.Upgrade()
	original.Stop()
	assert.NoDirExists(t, filepath.Join(original.DataDirectory, "diverged"))

	moved := f.addMemberOnDirectory(fork.Members[0].DataDirectory)
	moved.Start()
	f.requireWrites(moved)
	testassert.WaitUntil(t, "the fork's database is kept", func() bool {
		_, err := os.Stat(filepath.Join(moved.DataDirectory, "diverged"))
		return err == nil
	})
}

// startAfterCorrectedDate returns a cluster of release 0.1.2 whose log time is an hour ahead of the store's date.
func startAfterCorrectedDate(t *testing.T, memberCount int) *fixture {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: memberCount, Release: testtool.FeatureVersion2Release})
	for _, dateOffset := range []time.Duration{time.Hour, 0} {
		f.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = dateOffset })
		for _, member := range f.Members {
			member.Stop()
			member.Restart()
			f.putKeys(member, 10)
		}
	}
	return f
}

func TestUpgradeAfterCorrectedDateKeepsDatabase(t *testing.T) {
	f := startAfterCorrectedDate(t, 3)
	for _, member := range f.Members {
		member.Stop()
	}
	for _, member := range f.Members {
		member.Executable = testtool.BuildTailrace(t)
		member.Restart()
		f.requireWrites(member)
		assert.NotContains(t, member.ReadLog(), "the log does not confirm the local state")
	}
}

func TestDirectoryOfForkAfterCorrectedDateIsRestored(t *testing.T) {
	f := startAfterCorrectedDate(t, 1)
	fork := f.startFork()
	fork.Members[0].Stop()
	f.Members[0].Restart()
	f.putKeys(f.Members[0], 30)
	f.Members[0].Stop()

	moved := f.addMemberOnDirectory(fork.Members[0].DataDirectory)
	moved.Start()
	f.requireWrites(moved)
	assert.Contains(t, moved.ReadLog(), "the log does not confirm the local state")
}

func TestDirectoryOfForkStopsIfItsLastEntryCannotBeCompared(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	fork, original := f.startFork(), f.Members[0]
	fork.Members[0].Stop()
	original.Restart()
	f.putKeys(original, 30)
	original.Stop()
	key := logformat.FormatKey(fork.getTail())
	f.deleteObjects(f.listObjects(key))

	moved := f.addMemberOnDirectory(fork.Members[0].DataDirectory)
	moved.Start()
	f.requireStop(moved, key)
	assert.NotContains(t, moved.ReadLog(), "serving clients")
}

func TestCopyWithCheckpointsButNoLogDoesNotServe(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1, ServeFlags: frequentCheckpointFlags})
	f.waitForCheckpoint()
	member := f.Members[0]
	member.Stop()
	member.Wipe()
	// A copy in the order of the keys has ended after cluster.json.
	f.deleteObjects(append(f.listObjects(logformat.KeyPrefix), f.listObjects("members/")...))
	f.requireProblem(logformat.KeyPrefix)
	member.Start()
	f.requireStop(member, "checkpoints/verified/")
}

func TestStopIsReportedToVerifyAndToEmptyMembers(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	member := f.Members[0]
	member.Stop()
	oldObjects, oldValues := f.readObjects(""), maps.Clone(f.expectedValues)
	member.Restart()
	f.putKeys(member, 10)
	member.Stop()
	lastKey := logformat.FormatKey(f.getTail())
	f.deleteObjects(f.listObjects(""))
	f.writeObjects(oldObjects)
	member.Start()
	f.requireStop(member, lastKey)

	f.requireProblem(lastKey + " is missing with all later entries")
	assert.Contains(t, testassert.RequireOK(runCommand(t, f.Store, "status"))(t), "stopped at position")
	added := f.AddMember()
	require.Error(t, added.WaitExit())
	assert.Contains(t, added.ReadLog(), "delete stops/")
	assert.NotContains(t, added.ReadLog(), "serving clients")

	f.deleteObjects(f.listObjects("stops/"))
	f.expectedValues = oldValues
	added.Start()
	f.requireWrites(added)
}

func TestStrayRetirementMarkerIsNamed(t *testing.T) {
	const key = "retired/00000000000000000040"
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	member := f.Members[0]
	member.Stop()
	f.writeObjects(map[string][]byte{key: nil})
	f.requireProblem(key)
	member.Start()
	testassert.WaitUntil(t, "the member names the marker", func() bool { return strings.Contains(member.ReadLog(), key) })
	f.deleteObjects(f.listObjects(key))
	f.requireWrites(member)
}
