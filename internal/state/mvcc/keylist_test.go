package mvcc

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// countingSource counts the iterators that a reader opens.
type countingSource struct {
	rowSource
	iteratorCount int
}

func (s *countingSource) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	s.iteratorCount++
	return s.rowSource.NewIter(options)
}

// scanKeys returns the keys of a small range, and the number of iterators that it took.
func scanKeys(t *testing.T, view *View) (keys []string, iteratorCount int) {
	counted, source := view.reader, &countingSource{rowSource: view.source}
	counted.source = source
	count, err := counted.ScanAndCount(Query{Key: formatTestKey(0), End: formatTestKey(9)}, func(keyValue *mvccpb.KeyValue) bool {
		keys = append(keys, string(keyValue.Key))
		return true
	})
	require.NoError(t, err)
	require.Len(t, keys, int(count))
	return keys, source.iteratorCount
}

func deleteKey(t require.TestingT, batch *Batch, index int) {
	_, err := batch.DeleteRange(formatTestKey(index), nil, false, nil)
	require.NoError(t, err)
	batch.EndTransaction()
}

func TestSmallRangeOpensNoIteratorOnceListed(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 2)
	_, iteratorCount := scanKeys(t, openTestView(t, store))
	require.Equal(t, 1, iteratorCount)

	putKeys(t, store, 1, 4)
	commitBatch(t, store, func(batch *Batch) { deleteKey(t, batch, 0) })
	keys, iteratorCount := scanKeys(t, openTestView(t, store))
	require.Equal(t, []string{"key/000001", "key/000002", "key/000003"}, keys)
	require.Zero(t, iteratorCount)
}

func TestKeyListServesOnlyTheRevisionsThatItCovers(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 2)
	oldView := openTestView(t, store)
	putKeys(t, store, 2, 3)
	commitBatch(t, store, func(batch *Batch) { deleteKey(t, batch, 0) })
	newView := openTestView(t, store)
	// The old view's list lacks a created key, and the new view's lacks a deleted one.
	for range 2 {
		keys, _ := scanKeys(t, oldView)
		require.Equal(t, []string{"key/000000", "key/000001"}, keys)
		keys, _ = scanKeys(t, newView)
		require.Equal(t, []string{"key/000001", "key/000002"}, keys)
	}
}

func TestBucketWithLongKeysIsScanned(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 1)
	for index := 1; index <= 3; index++ {
		commitBatch(t, store, func(batch *Batch) {
			_, err := batch.Put(append(formatTestKey(index), make([]byte, 30<<10)...), nil, 0, false)
			require.NoError(t, err)
		})
		for range 2 {
			keys, _ := scanKeys(t, openTestView(t, store))
			require.Len(t, keys, index+1)
		}
	}
}

func TestListedRangesEqualScansDuringWrites(t *testing.T) {
	const keyCount, readerCount = 200, 3
	for _, cacheSize := range []int64{64 << 10, 4 << 20} {
		store := openTestStore(t, Options{CacheSize: cacheSize})
		var isDone atomic.Bool
		var readers sync.WaitGroup
		for seed := range uint64(readerCount) {
			readers.Go(func() {
				for random := rand.New(rand.NewPCG(seed, 0)); !isDone.Load() && !t.Failed(); {
					start := random.IntN(keyCount)
					if err := compareListWithScan(store, keyRange{formatTestKey(start), formatTestKey(start + 1 + random.IntN(6))}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		random := rand.New(rand.NewPCG(readerCount, 0))
		for round := range 1000 {
			commitBatch(t, store, func(batch *Batch) {
				_, err := batch.Put(formatTestKey(random.IntN(keyCount)), fmt.Append(nil, round), 0, false)
				require.NoError(t, err)
				batch.EndTransaction()
				deleteKey(t, batch, random.IntN(keyCount))
				if round%100 == 0 {
					require.NoError(t, batch.Compact(batch.Stats().Revision))
				}
			})
		}
		isDone.Store(true)
		readers.Wait()
		require.LessOrEqual(t, store.keyLists.usedBytes.Load(), store.keyLists.maxBytes+keyListOverhead)
	}
}

func compareListWithScan(store *Store, keys keyRange) error {
	view, err := store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	var listed, scanned string
	newFormatter := func(text *string) func([]byte, version) (bool, error) {
		return func(key []byte, v version) (bool, error) {
			*text += fmt.Sprintf("%s@%d=%s ", key, v.revision, v.value)
			return true, nil
		}
	}
	if err := view.scanRange(keys, view.stats.Revision, false, newFormatter(&listed)); err != nil {
		return err
	}
	if err := view.scanLive(keys, view.stats.Revision, view.newVersionVisitor(false, newFormatter(&scanned))); err != nil {
		return err
	}
	if listed != scanned {
		return fmt.Errorf("range at revision %d has %q, expected %q", view.stats.Revision, listed, scanned)
	}
	return nil
}
