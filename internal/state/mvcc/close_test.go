package mvcc

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// compactionDelayingFS delays the output tables of compactions until the store closes.
type compactionDelayingFS struct {
	vfs.FS
	store       atomic.Pointer[Store]
	delayedPath atomic.Pointer[string]
}

func (f *compactionDelayingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && strings.HasSuffix(name, tableSuffix) {
		f.delayedPath.Store(&name)
		for !f.store.Load().cancelsCompactions.Load() {
			time.Sleep(time.Millisecond)
		}
	}
	return f.FS.Create(name, category)
}

func TestCloseCancelsCompactions(t *testing.T) {
	disk := &compactionDelayingFS{FS: vfs.NewMem()}
	store := openTestStore(t, Options{FS: disk})
	disk.store.Store(store)
	for disk.delayedPath.Load() == nil {
		require.NoError(t, writeUntilFailure(store, 1))
	}
	expected := computeDigest(t, store)
	require.NoError(t, store.Close())
	require.NoError(t, store.Err())

	reopened := openTestStore(t, Options{FS: disk.FS, Deterministic: true})
	_, err := disk.Stat(*disk.delayedPath.Load())
	require.ErrorIs(t, err, os.ErrNotExist)
	require.Equal(t, expected, computeDigest(t, reopened))
	require.NoError(t, reopened.Close())
}
