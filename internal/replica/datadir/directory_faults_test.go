package datadir

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// failingStatFS fails the Stat of failingPath, which exists.
type failingStatFS struct {
	vfs.FS
	failingPath string
}

func (f failingStatFS) Stat(path string) (vfs.FileInfo, error) {
	if path == f.failingPath {
		return nil, syscall.ENOMEM
	}
	return f.FS.Stat(path)
}

// MkdirAll returns what os.MkdirAll does if it cannot see that an existing path is a directory.
func (f failingStatFS) MkdirAll(path string, mode os.FileMode) error {
	if path == f.failingPath {
		return syscall.EEXIST
	}
	return f.FS.MkdirAll(path, mode)
}

func newDirectoryWithEntries(t *testing.T, failingPath string, names ...string) *Directory {
	fs := vfs.NewMem()
	for _, name := range names {
		require.NoError(t, fs.MkdirAll("data/"+name, 0o700))
	}
	return &Directory{fs: failingStatFS{fs, failingPath}, path: "data", verdicts: map[string]Verdict{}}
}

func TestFailedStatDoesNotRefuseExistingDirectory(t *testing.T) {
	directory := newDirectoryWithEntries(t, "data", "other")
	require.NoError(t, CheckDirectory(directory.fs, directory.path))
}

func TestFailedStatDeletesNoDatabase(t *testing.T) {
	directory := newDirectoryWithEntries(t, "data/"+ReplacedName, StateName, string(Diverged))
	assert.ErrorIs(t, directory.setStateAside(), syscall.ENOMEM)
	assert.True(t, directory.Contains(StateName))
	assert.ErrorIs(t, directory.ReleaseReplaced(), syscall.ENOMEM)
	assert.True(t, directory.Contains(string(Diverged)))
}

func TestLaterTruncationsKeepUnconfirmedDatabase(t *testing.T) {
	directory := newDirectoryWithEntries(t, "")
	for _, content := range []string{"first", "second", "third"} {
		require.NoError(t, directory.fs.MkdirAll("data/state/"+content, 0o700))
		directory.MarkState(Unconfirmed)
		require.NoError(t, directory.setStateAside())
		require.NoError(t, directory.ReleaseReplaced())
	}
	for _, name := range []string{"unconfirmed/third", "unconfirmed/earlier/second", "unconfirmed/earlier/earlier/first"} {
		assert.True(t, directory.Contains(name), name)
	}
}
