package mvcc

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// newDiskWithPendingCompaction returns a closed store whose next Open starts a compaction.
func newDiskWithPendingCompaction(t *testing.T) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	disk := &compactionDelayingFS{FS: memory}
	store := openTestStore(t, Options{FS: disk})
	disk.store.Store(store)
	for disk.delayedPath.Load() == nil {
		require.NoError(t, writeUntilFailure(store, 1))
	}
	require.NoError(t, store.Close())
	return memory
}

// A database that Pebble abandons in Open keeps its compactions, which then use its freed caches and panic.
func TestShortageDuringOpenClosesTheDatabase(t *testing.T) {
	original := newDiskWithPendingCompaction(t)
	synctest.Test(t, func(t *testing.T) { // It fails if a goroutine outlives the test.
		for _, shortage := range []error{syscall.ENOSPC, syscall.EMFILE} {
			for failingIndex, hasOpened := int64(1), false; !hasOpened; failingIndex++ {
				var operationCount atomic.Int64
				var hasCreatedFile atomic.Bool
				disk := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
				failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpCreate {
						hasCreatedFile.Store(true)
					}
					canFail := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpRename || operation.Kind == errorfs.OpFileWrite
					if errors.Is(shortage, syscall.EMFILE) {
						canFail = operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpList
					}
					if canFail && hasCreatedFile.Load() && operationCount.Add(1) >= failingIndex {
						return shortage
					}
					return nil
				}))
				store, err := openWithLimits(Options{Directory: "store", FS: failing}, &deterministicLimits)
				if hasOpened = err == nil; hasOpened {
					_ = store.Close() // The shortage may have begun by now.
					continue
				}
				require.True(t, IsShortage(err), "%v", err)
				reopened := openTestStore(t, Options{FS: disk, Deterministic: true})
				computeDigest(t, reopened)
				require.NoError(t, reopened.Close())
			}
		}
	})
}
