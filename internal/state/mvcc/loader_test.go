package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func TestLoadedStoreCountsChangesAndCompacts(t *testing.T) {
	const keyCount, revision = 500, 1 << 50
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "key%03d", index) }
	options := Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true}
	require.NoError(t, Load(options, revision, func(loader *Loader) error {
		for index := range keyCount {
			require.NoError(t, loader.AddKey(&mvccpb.KeyValue{Key: formatKey(index), Value: formatKey(index), CreateRevision: 2, ModRevision: 5, Version: 3}))
		}
		require.ErrorContains(t, loader.AddKey(&mvccpb.KeyValue{Key: formatKey(0), CreateRevision: 2, ModRevision: 2, Version: 1}), "predecessor")
		require.ErrorContains(t, loader.AddKey(&mvccpb.KeyValue{Key: []byte("z"), CreateRevision: 2, ModRevision: revision, Version: 1}), "invalid")
		return nil
	}))
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()

	batch, err := store.NewBatch()
	require.NoError(t, err)
	_, err = batch.DeleteRange(formatKey(100), formatKey(300), false, nil)
	require.NoError(t, err)
	batch.EndTransaction()
	previous, err := batch.Put(formatKey(7), nil, 0, true)
	require.NoError(t, err)
	require.Equal(t, formatKey(7), previous.Value)
	for queryRevision, expected := range map[int64]int64{revision: 400, revision + 1: 200} {
		count, err := batch.Count(Query{Key: formatKey(50), End: formatKey(450), Revision: queryRevision})
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
	require.ErrorIs(t, batch.CheckRevision(revision-1), ErrCompacted)
	require.NoError(t, batch.Compact(revision+2))
	_, err = batch.Commit()
	require.NoError(t, err)

	view, err := store.NewView()
	require.NoError(t, err)
	defer view.Close()
	_, err = view.computeDigest()
	require.NoError(t, err)
	require.Zero(t, view.Stats().HistoryBytes)
	overwritten, err := view.Get(formatKey(7), false)
	require.NoError(t, err)
	require.Equal(t, []int64{2, revision + 2, 4}, []int64{overwritten.CreateRevision, overwritten.ModRevision, overwritten.Version})
}
