package mvcc

import (
	"os"
	"os/exec"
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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestDamagedTableFailsTheStoreInsteadOfItsCompaction(t *testing.T) {
	compactDamagedTable(t, 1, false)
}

func TestDamageBeforeFirstSurvivingKeyDoesNotPanic(t *testing.T) {
	compactDamagedTable(t, 0, false)
}

// Pebble panics on its own goroutine, so the compaction runs in a child process.
func TestDamageAfterCachedFirstBlockDoesNotPanic(t *testing.T) {
	const childVariable = "TAILRACE_TEST_DAMAGED_COMPACTION"
	if os.Getenv(childVariable) != "" {
		compactDamagedTable(t, 0, true)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err != nil {
		require.Regexp(t, `(?s)panic: .*pebble/v2/internal/compact`, string(output))
	}
	assert.NoError(knownbug.ExpectFailure(t, "1.11"), err)
}

// compactDamagedTable damages the middle of a table, and compacts it with tombstones for its rows from firstDeletedIndex on.
func compactDamagedTable(t *testing.T, firstDeletedIndex int, cachesFirstBlocks bool) {
	store := openTestStore(t, Options{Deterministic: true, CacheSize: 256 << 20})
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
	writeRows(firstDeletedIndex, func(key []byte) error { return store.database.SingleDelete(key, pebble.NoSync) })

	if cachesFirstBlocks {
		iterator, err := store.database.NewIter(&pebble.IterOptions{UpperBound: formatChunkKey(1, 0)})
		require.NoError(t, err)
		iterator.First()
		require.NoError(t, iterator.Close())
	}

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
