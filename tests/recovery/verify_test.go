package recovery

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func (f *fixture) readGaps() []inspect.Problem {
	var status inspect.Status
	require.NoError(f.t, json.Unmarshal([]byte(testassert.RequireOK(runCommand(f.t, f.Store, "status", "-w", "json"))(f.t)), &status))
	return status.Log.Gaps
}

func (f *fixture) getLastRevision() (revision int64) {
	for _, written := range f.expectedValues {
		revision = max(revision, written.revision)
	}
	return revision
}

func TestVerifyNamesDamagedEntryAndLastWholeRevision(t *testing.T) {
	for name, release := range map[string]string{"this release": "", "release 0.1.2": testtool.FeatureVersion2Release} {
		t.Run(name, func(t *testing.T) {
			f := startDefaultFixture(t, testcluster.Options{MemberCount: 1, Release: release})
			wholeRevision, key := f.getLastRevision(), logformat.FormatKey(f.getTail()+1)
			f.putKeys(f.Members[0], 10)
			f.Members[0].Stop()
			verification := f.verifyBucket()
			assert.True(t, verification.IsWhole)
			assert.Equal(t, f.getLastRevision(), verification.Revision)
			requireProblem := func() []inspect.Problem {
				verification := f.verifyBucket()
				assert.False(t, verification.IsWhole)
				assert.Equal(t, wholeRevision, verification.Revision)
				require.Len(t, verification.Problems, 1)
				assert.Equal(t, key, verification.Problems[0].Key)
				return verification.Problems
			}
			f.corruptObject(key)
			requireProblem()
			f.deleteObjects(f.listObjects(key))
			assert.Equal(t, requireProblem(), f.readGaps())

			output, _ := runCommand(t, f.Store, "verify")
			assert.Contains(t, output, fmt.Sprintf("whole up to revision %d ", wholeRevision))
			assert.Contains(t, testassert.RequireOK(runCommand(t, f.Store, "status"))(t), key+" is missing")
		})
	}
}

func TestVerifyFindsDamagedCheckpoints(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.writeUntilTruncated(f.Members[0])
	f.Members[0].Stop()
	revision, listed := f.verifyBucket().Revision, f.listObjects("checkpoints/verified/")
	require.GreaterOrEqual(t, revision, f.getLastRevision())
	for _, manifest := range listed[len(listed)-2:] {
		key := f.findOldestChunk(manifest.Key)
		repair := f.corruptObject(key)
		verification := f.verifyBucket()
		assert.False(t, verification.IsWhole)
		assert.Equal(t, revision, verification.Revision, "the other checkpoint is usable")
		require.NotEmpty(t, verification.Problems)
		assert.Contains(t, verification.Problems[0].Description, key+" does not match its checksum")
		repair()
	}
	for _, prefix := range []string{"checkpoints/data/", "checkpoints/"} {
		f.deleteObjects(f.listObjects(prefix))
		verification := f.verifyBucket()
		assert.False(t, verification.IsWhole)
		assert.Zero(t, verification.Revision)
		assert.NotEmpty(t, f.readGaps())
	}
}

func TestVerifyFindsNoProblemDuringWritesAndTruncation(t *testing.T) {
	f := startFixture(t, 3, testcluster.NewReferenceFaults(t), "--log-retention", "5s")
	f.startWriters(f.Members...)
	testassert.WaitUntil(t, "the log is truncated", func() bool {
		assert.Empty(t, f.verifyBucket().Problems)
		assert.Empty(t, f.readGaps())
		return len(f.listObjects("retired/")) > 8
	})
}

func TestRestoreFromDataDirectory(t *testing.T) {
	settings := command.DefaultSettings()
	settings.QuotaBytes = 123 << 20
	for name, options := range map[string]testcluster.Options{
		"this release":  {MemberCount: 1, Settings: settings},
		"release 0.1.2": {MemberCount: 1, Release: testtool.FeatureVersion2Release},
	} {
		t.Run(name, func(t *testing.T) {
			f := startDefaultFixture(t, options)
			member, store := f.Members[0], teststore.Start(t, teststore.Devstore)
			for directory, expected := range map[string]string{
				member.DataDirectory:                         "stop the member that uses it",
				filepath.Join(member.DataDirectory, "state"): "is not a member's data directory",
				filepath.Join(t.TempDir(), "missing"):        "is not a member's data directory",
			} {
				_, err := runCommand(t, store, "restore", "--from-data-dir", directory)
				assert.ErrorContains(t, err, expected)
			}
			member.Stop()
			rebuilt := f.requireRebuild(member)
			status := testassert.RequireOK(rebuilt.NewClient().Status(t.Context(), rebuilt.Endpoints()[0]))(t)
			assert.Greater(t, status.Header.Revision, f.getLastRevision())
			if options.Release == "" {
				assert.Equal(t, settings.QuotaBytes, status.DbSizeQuota)
			}
			member.Restart()
			f.requireWrites(member)
		})
	}
}
