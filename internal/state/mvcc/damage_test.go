package mvcc

import (
	"regexp"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestDamagedTableFailsTheStoreInsteadOfItsCompaction(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	const rowCount = 4000
	writeRows := func(firstIndex int, write func(key []byte) error) {
		for index := firstIndex; index < rowCount; index++ {
			require.NoError(t, write(formatChunkKey(int64(index), 0)))
		}
		require.NoError(t, store.database.Flush())
	}
	writeRows(0, func(key []byte) error { return store.database.Set(key, make([]byte, 32), pebble.NoSync) })
	tables, err := store.database.SSTables()
	require.NoError(t, err)
	writeRows(1, func(key []byte) error { return store.database.SingleDelete(key, pebble.NoSync) })

	table := tables[0][0]
	file, err := store.options.FS.OpenReadWrite(store.formatTablePath(table.FileNum), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(table.Size/2))
	require.NoError(t, err)
	require.NoError(t, file.Close())

	require.Error(t, store.database.Compact(t.Context(), []byte{0x00}, []byte{0xFF}, false))
	require.ErrorIs(t, store.Close(), ErrUnreadableFile)
}

func TestFailedReadDuringBlobRewriteFailsTheStore(t *testing.T) {
	var hasFailed atomic.Bool
	rewriteRead := regexp.MustCompile(`(?s)ReadValueBlock.*FileRewriter\)\.CopyBlock`)
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, blobSuffix) && rewriteRead.Match(debug.Stack()) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	}))
	store := openTestStore(t, Options{FS: fileSystem})
	_, err := overwriteUntil(store, func() bool {
		// The injector slows the collector, whose deletions make rewrites due.
		for store.Err() == nil && store.collectedRevision.Load() < store.CompactedRevision() {
			time.Sleep(time.Millisecond)
		}
		return false
	})
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorIs(t, store.Close(), ErrUnreadableFile)
}
