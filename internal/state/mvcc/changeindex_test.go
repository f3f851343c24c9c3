package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func readEventRevisions(t *testing.T, store *Store, startIndex, endIndex int, from, to int64) (revisions []int64) {
	for query := (EventQuery{Key: formatTestKey(startIndex), End: formatTestKey(endIndex), FromRevision: from, ToRevision: to}); query.FromRevision <= to; {
		result, err := store.ReadEvents(query)
		require.NoError(t, err)
		for _, event := range result.Events {
			revisions = append(revisions, event.Kv.ModRevision)
		}
		query.FromRevision = result.NextRevision
	}
	return revisions
}

// repeatEmptyReads returns the index that they have built, or nil.
func repeatEmptyReads(t *testing.T, store *Store, from int64) *changeIndex {
	for range store.limits.maxChangeIndexRevisions {
		require.Empty(t, readEventRevisions(t, store, 0, 10, from, store.Revision()))
	}
	return store.changeIndexes.getIndex()
}

func TestChangeIndexHidesNoEvent(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 50)
	first := store.Revision() + 1
	putKeys(t, store, 20, 22)
	commitBatch(t, store, func(batch *Batch) {
		count, err := batch.DeleteRangeDeferred(formatTestKey(30), formatTestKey(40), 1)
		require.NoError(t, err)
		require.EqualValues(t, 10, count)
	})
	last := store.Revision()
	index := repeatEmptyReads(t, store, first)
	require.True(t, index.coversRevisions(first, last))

	// The deletion enters the event log only after the index was built.
	commitBatch(t, store, func(batch *Batch) {
		require.NoError(t, batch.AdvanceDeletions(100, func(*mvccpb.KeyValue) error { return nil }))
	})
	putKeys(t, store, 45, 46)
	require.Equal(t, []int64{first}, readEventRevisions(t, store, 20, 21, first, first))
	require.Equal(t, []int64{first + 1}, readEventRevisions(t, store, 20, 30, first+1, last))
	require.Equal(t, []int64{last}, readEventRevisions(t, store, 39, 50, first, last))
	require.Equal(t, []int64{last + 1}, readEventRevisions(t, store, 45, 46, first, last+1))
	require.Equal(t, []int64{first - 1}, readEventRevisions(t, store, 49, 50, first-1, last))
	require.False(t, index.hasEvent(newKeyRange(formatTestKey(0), formatTestKey(20)), first, last))
	require.False(t, index.hasEvent(newKeyRange(formatTestKey(20), nil), first+1, last))
}

func TestChangeIndexIsBoundedInSize(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 10)
	commitBatch(t, store, func(batch *Batch) {
		_, err := batch.Put(fmt.Appendf(nil, "long/%0*d", store.limits.maxChangeIndexBytes, 0), nil, 0, false)
		require.NoError(t, err)
	})
	require.Nil(t, repeatEmptyReads(t, store, store.Revision()))
}
