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

// compactionBlockingFS blocks the writes of compactions until released is closed.
type compactionBlockingFS struct {
	vfs.FS
	released chan struct{}
}

type blockedFile struct {
	vfs.File
	released chan struct{}
}

func (f compactionBlockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && category == compactionCategory && strings.HasSuffix(name, tableSuffix) {
		return blockedFile{file, f.released}, nil
	}
	return file, err
}

func (f blockedFile) Write(data []byte) (int, error) {
	<-f.released
	return f.File.Write(data)
}

func TestOpenWaitsForNoCompaction(t *testing.T) {
	disk := &compactionDelayingFS{FS: vfs.NewMem()}
	store := openTestStore(t, Options{FS: disk})
	disk.store.Store(store)
	for disk.delayedPath.Load() == nil {
		require.NoError(t, writeUntilFailure(store, 1))
	}
	expected := computeDigest(t, store)
	require.NoError(t, store.Close())

	blocking := compactionBlockingFS{disk.FS, make(chan struct{})}
	timeout := time.AfterFunc(time.Minute, func() { close(blocking.released) })
	reopened := openTestStore(t, Options{FS: blocking})
	require.True(t, timeout.Stop(), "Open has waited for a compaction")
	close(blocking.released)
	require.Equal(t, expected, computeDigest(t, reopened))
	require.NoError(t, reopened.Close())
	require.NoError(t, reopened.Err())
}
