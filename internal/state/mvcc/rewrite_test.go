package mvcc

import (
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestReadErrorDuringBlobRewriteFailsTheStore(t *testing.T) {
	var failedReadCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, tableSuffix) && isReadingLiveness() {
			failedReadCount.Add(1)
			return syscall.EIO
		}
		return nil
	}))
	store := openTestStore(t, Options{FS: fileSystem})
	// Pebble repeats a failed rewrite, and each attempt leaves an open output file.
	_, err := overwriteUntil(store, func() bool { return failedReadCount.Load() > 20 })
	require.ErrorIs(t, err, ErrStorage)
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorIs(t, store.Close(), ErrStorage)
}

// isReadingLiveness reports whether the caller reads a table's list of live values, as only a blob rewrite does.
func isReadingLiveness() bool {
	return strings.Contains(string(debug.Stack()), "ReadBlobRefIndexBlock")
}
