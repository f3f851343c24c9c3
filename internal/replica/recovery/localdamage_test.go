package recovery_test

import (
	"encoding/json"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// findFile returns the path of the last file in member's directory whose name matches pattern, or "".
func (m *testMember) findFile(directory, pattern string) (found string) {
	names, _ := m.fs.List(path.Join(dataDirectory, directory)) // The directory may not exist yet.
	for _, name := range names {
		if isMatch, _ := path.Match(pattern, name); isMatch {
			found = max(found, path.Join(dataDirectory, directory, name))
		}
	}
	return found
}

func (f *fixture) flipFileBit(member *testMember, path string, offset int) {
	file := testassert.RequireOK(member.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))(f.t)
	content := testassert.RequireOK(io.ReadAll(file))(f.t)
	testassert.RequireOK(file.WriteAt([]byte{content[offset] ^ 1}, int64(offset)))(f.t)
	require.NoError(f.t, file.Close())
}

func TestSnapshotThatIsDamagedDuringUploadIsNotPublished(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		member.stop()
		member.uploadRate = 1000
		f.startMember(member)
		f.writeUntil(member, "no upload runs", func() bool { return member.replica != nil && member.findFile("snapshot", "*") == "" })
		f.writeUntil(member, "an upload begins", func() bool { return member.findFile("snapshot", "MANIFEST-*") != "" })
		id, manifestPath := member.replica.State().Catalog().Pending.ID, member.findFile("snapshot", "MANIFEST-*")
		f.flipFileBit(member, manifestPath, int(testassert.RequireOK(member.fs.Stat(manifestPath))(f.t).Size())-1)
		f.waitUntil(time.Minute, "the upload ends", func() bool { return member.replica.State().Catalog().Pending.ID != id })
		assert.False(f.t, member.replica.State().Catalog().Contains(id))
	})
}

func TestCheckpointThatDoesNotOpenIsSkipped(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		member.stop()

		// The manifest certifies the damaged chunk, as if the author's disk had returned it.
		prefix := "checkpoints/data/" + path.Base(slices.Max(f.bucket.ListKeys("checkpoints/verified/"))) + "/"
		chunkKey := f.bucket.ListKeys(prefix + "MANIFEST-")[0]
		chunk, _ := f.bucket.Lookup(chunkKey)
		damaged := slices.Clone(chunk)
		damaged[20] ^= 1
		f.bucket.Set(chunkKey, damaged)
		object, _ := f.bucket.Lookup(prefix + "manifest.json")
		var envelope map[string]json.RawMessage
		require.NoError(f.t, json.Unmarshal(object, &envelope))
		envelope["manifest"] = []byte(strings.Replace(string(envelope["manifest"]), fmt.Sprint(xxhash.Sum64(chunk)), fmt.Sprint(xxhash.Sum64(damaged)), 1))
		envelope["checksum"] = fmt.Append(nil, xxhash.Sum64(envelope["manifest"]))
		f.bucket.Set(prefix+"manifest.json", testassert.RequireOK(json.Marshal(envelope))(f.t))

		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		f.requireStart(member)
		assert.NotZero(f.t, member.log.countMessages("skipping a damaged checkpoint"))
	})
}

func TestDamagedBlockRequiresRestoreEvenIfTheProcessEndsAtOnce(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		require.NoError(f.t, member.replica.State().Flush())
		member.stop()
		f.flipFileBit(member, member.findFile("state", "*.sst"), 20)
		f.startMember(member)
		delayReads(member, "", time.Hour)
		f.waitUntil(time.Minute, "Pebble meets the damage", func() bool { return member.log.countMessages("local storage failed") > 0 })
		assert.True(f.t, member.hasFile("restore-required"))
		member.client.Intercept = nil
		f.requireStart(member)
	})
}
