package mvcc

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
)

func TestReadsOfLargeValuesWaitForCollections(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	commitBatch(t, store, func(batch *Batch) {
		_, err := batch.Put(formatTestKey(0), make([]byte, 1<<20), 0, false)
		require.NoError(t, err)
	})
	require.NoError(t, store.Flush())
	budget.SetHeapCeiling(1)
	defer budget.SetHeapCeiling(0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 20 {
		_, err := store.ReadEvents(EventQuery{Key: formatTestKey(0), FromRevision: 1})
		require.NoError(t, err)
	}
	runtime.ReadMemStats(&after)
	require.Greater(t, after.NumForcedGC, before.NumForcedGC)
}
