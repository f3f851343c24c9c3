package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallBlobFilesAreMerged(t *testing.T) {
	const flushCount = 300
	store := openTestStore(t, Options{Deterministic: true})
	for index := range flushCount {
		putKeys(t, store, index, index+1)
		require.NoError(t, store.Flush())
		require.Less(t, int(store.database.Metrics().BlobFiles.LiveCount), 2*blobFilesPerMergeDepth*store.limits.blobMergeDepth)
	}
	// The cached heads still have locations in the files that were merged.
	for index := range flushCount {
		loaded, err := store.loadHead(formatTestKey(index), false, nil)
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat(formatTestKey(index), 10), loaded.value)
	}
}
