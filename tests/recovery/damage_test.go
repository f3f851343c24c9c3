package recovery

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// findOldestChunk returns the key of the first-uploaded table of a listed checkpoint.
func (f *fixture) findOldestChunk(manifestKey string) string {
	object, err := f.bucket.Get(f.t.Context(), manifestKey)
	require.NoError(f.t, err)
	var envelope struct{ Manifest checkpoint.Manifest }
	require.NoError(f.t, json.Unmarshal(object, &envelope))
	files := envelope.Manifest.Files
	file := files[slices.IndexFunc(files, func(file checkpoint.File) bool { return strings.HasSuffix(file.Name, ".sst") })]
	return fmt.Sprintf("checkpoints/data/%020d/%s.0", file.OwnerID, file.Name)
}

func TestDamagedCheckpointFallsBackAndIsReplaced(t *testing.T) {
	f := startFixture(t, 1, nil)
	member := f.Members[0]
	f.writeUntilTruncated(member)
	member.Wipe()
	listed := f.listObjects("checkpoints/verified/")
	key := f.findOldestChunk(listed[len(listed)-1].Key)
	f.corruptObject(key)

	member.Restart()
	f.requireWrites(member)
	assert.Contains(t, member.ReadLog(), key+" does not match its checksum")
	testassert.WaitUntil(f.t, "the damaged object is deleted", func() bool {
		f.putNewKey(t.Context(), member.NewClient())
		return len(f.listObjects(key)) == 0
	})
}

func TestMemberWaitsWhileEveryCheckpointIsDamaged(t *testing.T) {
	f := startFixture(t, 2, nil, "--checkpoint-interval", "2s")
	f.writeUntilTruncated(f.Members...)
	survivor, wiped := f.Members[0], f.Members[1]
	wiped.Wipe()
	survivor.Pause()
	for _, object := range f.listObjects("checkpoints/data/") {
		if strings.HasSuffix(object.Key, ".sst.0") {
			require.NoError(t, f.bucket.Put(t.Context(), object.Key, []byte("damaged")))
		}
	}
	wiped.Start()
	testassert.WaitUntil(f.t, "the member reports the damage", func() bool { return strings.Contains(wiped.ReadLog(), "no usable checkpoint") })
	assert.False(t, wiped.IsReady())

	survivor.Resume()
	wiped.WaitReady()
	f.requireWrites(wiped)
}

func TestDamagedLogObjectStopsMember(t *testing.T) {
	f := startFixture(t, 1, nil, "--checkpoint-interval", "1h")
	member := f.Members[0]
	stop := f.startWriters(member)
	f.waitForWrites(20)
	stop()
	member.Wipe()
	key := logformat.FormatKey(3)
	repair := f.corruptObject(key)
	requireExit := func() {
		previousLength := len(member.ReadLog())
		member.Start()
		require.Error(t, member.WaitExit())
		assert.Contains(t, member.ReadLog()[previousLength:], key)
	}
	requireExit()
	require.NoError(t, f.bucket.Put(t.Context(), key, nil)) // Outside a retired segment this is no tombstone.
	requireExit()

	repair()
	member.Restart()
	f.requireWrites(member)
}

func TestDamagedLocalDiskCostsNoAnswer(t *testing.T) {
	flipEveryBlock := func(content []byte) []byte {
		for offset := 20; offset < len(content)*3/4; offset += 500 {
			content[offset] ^= 1
		}
		return content
	}
	for name, damage := range map[string]struct {
		pattern string
		modify  func(content []byte) []byte
	}{
		"corrupt tables":                  {"*.sst", flipEveryBlock},
		"truncated tables":                {"*.sst", func(content []byte) []byte { return content[:len(content)/2] }},
		"corrupt manifest":                {"MANIFEST-*", flipEveryBlock},
		"truncated manifest":              {"MANIFEST-*", func(content []byte) []byte { return content[:len(content)/2] }},
		"manifest without a whole record": {"MANIFEST-*", func(content []byte) []byte { return content[:10] }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 1, nil)
			member := f.Members[0]
			f.writeUntilTruncated(member)
			member.Stop()
			paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "state", damage.pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, damage.modify(content), 0o600))
			}
			member.Restart()
			f.requireWrites(member)
			// Half of a manifest is an earlier state, from which the member replays if no compaction has deleted its files.
			if name != "truncated manifest" {
				assert.Contains(t, member.ReadLog(), restoredMessage)
			}
		})
	}
}

func TestStaleLocalDiskCostsNoAnswer(t *testing.T) {
	f := startFixture(t, 1, nil)
	member := f.Members[0]
	f.writeUntilTruncated(member)
	member.Kill()
	oldDirectory := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(member.DataDirectory)))
	member.Restart()
	f.writeUntilTruncated(member)

	member.Wipe()
	require.NoError(t, os.CopyFS(member.DataDirectory, os.DirFS(oldDirectory)))
	member.Restart()
	f.requireWrites(member)
	assert.Contains(t, member.ReadLog(), restoredMessage)
}
