package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const testRecordCount = 1000

func countMetadata(t *testing.T, reader Reader) (count int) {
	require.NoError(t, reader.ScanMetadata(nil, nil, func(_, _ []byte) bool {
		count++
		return true
	}))
	return count
}

// startMetadataDeletion returns a batch that has deleted, during a scan, more
// records than limits.maxMetadataBytes holds.
func startMetadataDeletion(t *testing.T) (*Store, *Batch) {
	limits := deterministicLimits
	limits.maxMetadataBytes = 1 << 10
	store, err := openWithLimits(Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true}, &limits)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	commitBatch(t, store, func(batch *Batch) {
		for index := range testRecordCount {
			batch.SetMetadata(formatTestKey(index), nil)
		}
	})
	batch, err := store.NewBatch()
	require.NoError(t, err)
	t.Cleanup(batch.Close)
	batch.SetMetadata(formatTestKey(testRecordCount), nil)
	require.NoError(t, batch.ScanMetadata(formatTestKey(1), nil, func(key, _ []byte) bool {
		batch.DeleteMetadata(key)
		return true
	}))
	require.Less(t, batch.metadata.Len(), limits.maxMetadataBytes)
	require.Equal(t, 1, countMetadata(t, batch))
	return store, batch
}

func TestSpilledMetadataIsInvisibleUntilCommit(t *testing.T) {
	store, batch := startMetadataDeletion(t)
	openCheckpoint := func(directory string) (*Store, error) {
		require.NoError(t, store.Checkpoint(directory))
		return Open(Options{Directory: directory, FS: store.options.FS, Deterministic: true})
	}
	require.Equal(t, testRecordCount, countMetadata(t, openTestView(t, store)))
	_, err := openCheckpoint("before")
	require.ErrorIs(t, err, ErrStorage)

	_, err = batch.Commit()
	require.NoError(t, err)
	require.Equal(t, 1, countMetadata(t, openTestView(t, store)))
	reopened, err := openCheckpoint("after")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reopened.Close()) })
	require.Equal(t, 1, countMetadata(t, openTestView(t, reopened)))
}

func TestAbandonedSpillOfMetadataFailsTheStore(t *testing.T) {
	store, batch := startMetadataDeletion(t)
	batch.Close()
	require.ErrorIs(t, store.Err(), errAbandonedBatch)
}

func TestSpillOfMetadataKeepsRowsOfDeferredDeletion(t *testing.T) {
	store, batch := startMetadataDeletion(t)
	_, err := batch.Commit()
	require.NoError(t, err)
	putKeys(t, store, 0, 100)
	query := Query{Key: formatTestKey(0), End: formatTestKey(100), Revision: store.Revision()}
	commitBatch(t, store, func(batch *Batch) {
		_, err := batch.DeleteRangeDeferredV2(query.Key, query.End, 1)
		require.NoError(t, err)
		batch.EndTransaction()
		require.NoError(t, batch.AdvanceDeletions(100, func(*mvccpb.KeyValue) error { return nil }))
		batch.SetMetadata([]byte("large"), make([]byte, store.limits.maxMetadataBytes))
		count, err := batch.Count(query)
		require.NoError(t, err)
		require.EqualValues(t, 100, count)
	})
	count, err := openTestView(t, store).Count(Query{Key: query.Key, End: query.End})
	require.NoError(t, err)
	require.Zero(t, count)
}
