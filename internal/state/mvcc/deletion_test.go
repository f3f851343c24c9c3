package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const deferredKeyCount = 100

// openStoreForDeletion returns a store with deferredKeyCount keys.
func openStoreForDeletion(t *testing.T) *Store {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, deferredKeyCount)
	return store
}

func deferDeletionOfAllKeys(t *testing.T, store *Store) Event {
	return commitBatch(t, store, func(batch *Batch) {
		count, err := batch.DeleteRangeDeferredV2([]byte{0}, []byte{0}, 1)
		require.NoError(t, err)
		require.EqualValues(t, deferredKeyCount, count)
	})[0]
}

func TestCollectorWaitsForDeferredDeletion(t *testing.T) {
	store := openStoreForDeletion(t)
	event := deferDeletionOfAllKeys(t, store)
	putKeys(t, store, deferredKeyCount, deferredKeyCount+1)
	compactStore(t, store, store.Revision())
	for store.HasPendingDeletions() {
		count := 0
		require.NoError(t, store.ScanDeletedKeys(event, Query{End: []byte{0}}, func(*mvccpb.KeyValue) bool {
			count++
			return true
		}))
		require.Equal(t, deferredKeyCount, count)
		commitBatch(t, store, func(batch *Batch) { require.NoError(t, batch.AdvanceDeletions(7, ignoreKey)) })
	}
	_, err := store.collectGarbage(10 * deferredKeyCount)
	require.NoError(t, err)
	require.Equal(t, 1, countRows(store))
}

func TestFormatVersionRisesAtFirstDeferredDeletion(t *testing.T) {
	store := openStoreForDeletion(t)
	readVersion := func() byte {
		data, _, err := readRow(store.newWaitingSource(store.database), []byte{tableState})
		require.NoError(t, err)
		return data[0]
	}
	require.EqualValues(t, baseFormatVersion, readVersion())
	deferDeletionOfAllKeys(t, store)
	require.EqualValues(t, rangeFormatVersion, readVersion())
}
