package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type sizedFS struct {
	vfs.FS
	totalBytes uint64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: f.totalBytes}, nil
}

func TestOnlyALargeMemberKeepsADeepLevel0(t *testing.T) {
	getMergedFlushCount := func(cacheSize int64, diskBytes uint64) int {
		store := &Store{limits: &productionLimits, options: Options{CacheSize: cacheSize, FS: sizedFS{vfs.NewMem(), diskBytes}}}
		return store.selectMemtableLimits().mergedFlushCount
	}
	require.Equal(t, 16, getMergedFlushCount(DefaultCacheSize, minDeepDiskBytes))
	require.Equal(t, 8, getMergedFlushCount(DefaultCacheSize, minDeepDiskBytes-1))
	require.Equal(t, 8, getMergedFlushCount(DefaultCacheSize/4, minDeepDiskBytes))
}
