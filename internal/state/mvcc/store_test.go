package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
)

func openTestStore(t *testing.T, options Options) *Store {
	if options.Directory = "store"; options.FS == nil {
		options.FS = vfs.NewMem()
	}
	store, err := openWithLimits(options, &deterministicLimits)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func openTestView(t *testing.T, store *Store) *View {
	view, err := store.NewView()
	require.NoError(t, err)
	t.Cleanup(view.Close)
	return view
}

func formatTestKey(index int) []byte { return fmt.Appendf(nil, "key/%06d", index) }

// putKeys writes keys [start, end), each in its own revision.
func putKeys(t *testing.T, store *Store, start, end int) {
	commitBatch(t, store, func(batch *Batch) {
		for index := start; index < end; index++ {
			_, err := batch.Put(formatTestKey(index), bytes.Repeat(formatTestKey(index), 10), 0, false)
			require.NoError(t, err)
			batch.EndTransaction()
		}
	})
}

func deleteKeys(t *testing.T, store *Store, start, end int) []Event {
	return commitBatch(t, store, func(batch *Batch) {
		_, err := batch.DeleteRange(formatTestKey(start), formatTestKey(end), false, nil)
		require.NoError(t, err)
	})
}

func compactStore(t *testing.T, store *Store, revision int64) {
	commitBatch(t, store, func(batch *Batch) { require.NoError(t, batch.Compact(revision)) })
}

func countRows(store *Store) (count int) {
	_ = scanRows(store.newWaitingSource(store.database), keyRange{}, func(cursor *indexCursor) (bool, error) {
		count++
		return cursor.iterator.Next(), nil
	})
	return count
}

func TestCollectorResumesAfterReopenAndKeepsHash(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := openTestStore(t, Options{FS: fileSystem, Deterministic: true})
	for range 5 {
		putKeys(t, store, 0, 400)
	}
	deleteKeys(t, store, 100, 400)
	putKeys(t, store, 0, 1)
	compactStore(t, store, store.Revision())
	hashKV := func() uint32 {
		view := openTestView(t, store)
		defer view.Close()
		hash, err := view.HashKV(t.Context(), 0)
		require.NoError(t, err)
		return hash
	}
	hashBefore := hashKV()
	require.Greater(t, countRows(store), 2000)
	require.NoError(t, store.Close())

	store = openTestStore(t, Options{FS: fileSystem})
	// The event at the compacted revision keeps the version that it superseded.
	require.Eventually(t, func() bool { return countRows(store) == 101 }, time.Minute, time.Millisecond)
	require.Equal(t, hashBefore, hashKV())
	putKeys(t, store, 0, 1)
	require.NotEqual(t, hashBefore, hashKV())
}

func TestHashKVAtOldRevisionIgnoresLaterWrites(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 50)
	compactStore(t, store, 20)
	revision := store.Revision()
	expected, err := openTestView(t, store).HashKV(t.Context(), 0)
	require.NoError(t, err)
	putKeys(t, store, 25, 75)
	deleteKeys(t, store, 0, 30)
	view := openTestView(t, store)
	actual, err := view.HashKV(t.Context(), revision)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = view.HashKV(t.Context(), 19)
	require.ErrorIs(t, err, ErrCompacted)
}

func TestBucketSplitsBeforeItsRowsAreSpilled(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 1, 8)
	commitBatch(t, store, func(batch *Batch) {
		_, putErr := batch.Put(formatTestKey(0), nil, 0, false)
		_, deleteErr := batch.DeleteRange(formatTestKey(7), nil, false, nil)
		require.NoError(t, errors.Join(putErr, deleteErr))
		require.Len(t, store.counter.oversized, 1)
		require.NoError(t, store.counter.splitBeforeSpill(&batch.reader))
		require.Empty(t, store.counter.oversized)
		require.Len(t, batch.pending, 2)
	})
	buckets := store.counter.root.appendBuckets(nil)
	require.Len(t, buckets, 2)
	require.Equal(t, [...]int64{5, 5, 2, 3}, [...]int64{buckets[0].count, buckets[0].weight, buckets[1].count, buckets[1].weight})
}

func TestCountTreeShrinksAfterDeletion(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 2000)
	require.Greater(t, len(store.counter.root.appendBuckets(nil)), 400)
	require.Len(t, deleteKeys(t, store, 1, 1999), 1998)

	result, err := readPage(openTestView(t, store), Query{Key: []byte("key/"), End: []byte{0}, KeysOnly: true}, 0)
	require.NoError(t, err)
	require.Len(t, result.keyValues, 2)
	require.Equal(t, formatTestKey(1999), result.keyValues[1].Key)

	putKeys(t, store, 0, 2)
	compactStore(t, store, store.Revision())
	putKeys(t, store, 0, 1)
	require.Greater(t, len(store.counter.root.appendBuckets(nil)), 400, "a merged bucket would hold all rows that the collector has yet to remove")
	_, err = store.collectGarbage(10_000)
	require.NoError(t, err)
	bucketCount, stepCount := len(store.counter.root.appendBuckets(nil)), store.limits.mergeStepBuckets
	for range bucketCount/(stepCount-1) + 1 {
		putKeys(t, store, 0, 1)
		previousCount := bucketCount
		bucketCount = len(store.counter.root.appendBuckets(nil))
		require.Less(t, previousCount-bucketCount, stepCount, "buckets merged by one Commit")
	}
	require.Less(t, bucketCount, 5)
}

func TestPagingAtFixedRevisionDuringWrites(t *testing.T) {
	const keyCount, pageSize = 3000, 70
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, keyCount)
	query := Query{Key: formatTestKey(0), End: formatTestKey(2 * keyCount), Revision: store.Revision()}
	random := rand.New(rand.NewPCG(1, 2))
	for offset := 0; offset < keyCount; offset += pageSize {
		start := random.IntN(2 * keyCount)
		putKeys(t, store, start, start+50)
		deleteKeys(t, store, start/2, start/2+150)
		result, err := readPage(openTestView(t, store), query, pageSize)
		require.NoError(t, err)
		require.EqualValues(t, keyCount-offset, result.count)
		require.Len(t, result.keyValues, min(pageSize, keyCount-offset))
		for index, keyValue := range result.keyValues {
			require.Equal(t, formatTestKey(offset+index), keyValue.Key)
		}
		query.Key = getSuccessor(result.keyValues[len(result.keyValues)-1].Key)
	}
}

// In the rotation workload, revision R writes its own number to key R mod
// rotationSize and deletes the key half a rotation ahead, so a reader can
// compute the right answer for any revision.
const rotationSize = 64

func getRotationRevision(index int, revision int64) int64 {
	age := (revision - int64(index)%rotationSize + rotationSize) % rotationSize
	if age >= rotationSize/2 || revision-age < 2 {
		return 0
	}
	return revision - age
}

func checkRotation(store *Store, random *rand.Rand) error {
	view, err := store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	stats := view.Stats()
	revision := max(stats.Revision-random.Int64N(3)*random.Int64N(20), stats.CompactedRevision, 1)
	var expected, fromPoints, fromRange []int64
	for index := range rotationSize {
		if written := getRotationRevision(index, revision); written > 0 {
			expected = append(expected, written)
		}
		err := view.Scan(Query{Key: formatTestKey(index), Revision: revision}, func(keyValue *mvccpb.KeyValue) bool {
			fromPoints = append(fromPoints, int64(binary.BigEndian.Uint64(keyValue.Value)))
			return true
		})
		if err != nil {
			return err
		}
	}
	result, err := readPage(view, Query{Key: formatTestKey(0), End: []byte{0}, Revision: revision}, 3)
	if err != nil {
		return err
	}
	for _, keyValue := range result.keyValues {
		fromRange = append(fromRange, keyValue.ModRevision)
	}
	if !slices.Equal(expected, fromPoints) || int(result.count) != len(expected) || !slices.Equal(expected[:min(3, len(expected))], fromRange) {
		return fmt.Errorf("revision %d: expected %v, got %v by key and %v with count %d by range", revision, expected, fromPoints, fromRange, result.count)
	}
	return nil
}

func TestReadersAreConsistentDuringWritesAndCompaction(t *testing.T) {
	store := openTestStore(t, Options{CacheSize: 8 << 10})
	var isDone atomic.Bool
	var readers errgroup.Group
	for seed := range uint64(3) {
		readers.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(seed, 0)); err == nil && !isDone.Load(); {
				store.Prefetch(formatTestKey(random.IntN(rotationSize)))
				err = checkRotation(store, random)
			}
			return err
		})
	}
	for batchIndex := range 1500 {
		commitBatch(t, store, func(batch *Batch) {
			for range 1 + batchIndex%5 {
				revision := batch.Stats().Revision + 1
				_, err := batch.Put(formatTestKey(int(revision%rotationSize)), binary.BigEndian.AppendUint64(nil, uint64(revision)), 0, false)
				require.NoError(t, err)
				deleted := formatTestKey(int((revision + rotationSize/2) % rotationSize))
				_, err = batch.DeleteRange(deleted, getSuccessor(deleted), false, nil)
				require.NoError(t, err)
				batch.EndTransaction()
			}
			if batchIndex%7 == 0 {
				require.NoError(t, batch.Compact(batch.Stats().Revision))
			}
		})
		if batchIndex%100 == 0 {
			require.NoError(t, store.Flush())
		}
	}
	isDone.Store(true)
	require.NoError(t, readers.Wait())
}

func TestHeadCacheRefusesFillAfterUpdate(t *testing.T) {
	cache := newHeadCache(1<<20, 1<<20, 0)
	key := cache.computeFingerprint([]byte("key"))
	ticket := cache.takeTicket()
	cache.update(key, &version{revision: 3})
	cache.fill(key, &head{version: version{revision: 2, number: 1}}, ticket)
	_, found := cache.lookup(key, false, nil)
	require.False(t, found)

	tombstone := head{version: version{revision: 3}, validFrom: 3}
	cache.fill(key, &tombstone, cache.takeTicket())
	cached, _ := cache.lookup(key, false, nil)
	require.Equal(t, tombstone, cached)
}

func TestDeterministicStoreWritesTheSameFiles(t *testing.T) {
	listFiles := func() (names []string) {
		fileSystem := vfs.NewMem()
		store := openTestStore(t, Options{FS: fileSystem, Deterministic: true})
		for round := range 40 {
			putKeys(t, store, round*20, round*20+300)
			compactStore(t, store, store.Revision()-100)
			current, err := fileSystem.List("store")
			require.NoError(t, err)
			names = append(names, slices.Sorted(slices.Values(current))...)
		}
		require.Positive(t, store.database.Metrics().Compact.Count)
		return names
	}
	require.Equal(t, listFiles(), listFiles())
}

func TestOpenRefusesUnknownFormat(t *testing.T) {
	store := openTestStore(t, Options{})
	require.NoError(t, store.database.Set([]byte{tableState}, []byte{formatVersion + 1}, pebble.NoSync))
	require.NoError(t, store.Close())
	_, err := Open(store.options)
	require.ErrorIs(t, err, ErrUnknownFormat)
	require.NotErrorIs(t, err, ErrStorage)
}

func TestClosedStoreReturnsErrClosed(t *testing.T) {
	store := openTestStore(t, Options{})
	require.NoError(t, store.Close())
	_, viewErr := store.NewView()
	_, batchErr := store.NewBatch()
	_, eventsErr := store.ReadEvents(EventQuery{Key: []byte("key")})
	for _, err := range []error{viewErr, batchErr, eventsErr, store.Flush(), store.Checkpoint("checkpoint"), store.Close()} {
		require.ErrorIs(t, err, ErrClosed)
	}
}

// The deletion spans many spills, and the reads that follow it use cached heads.
func TestLargeDeletionIsVisibleInItsOwnBatch(t *testing.T) {
	const keyCount = 5000
	store := openTestStore(t, Options{})
	putKeys(t, store, 0, keyCount)
	events := commitBatch(t, store, func(batch *Batch) {
		deletedCount, err := batch.DeleteRange(formatTestKey(1), formatTestKey(keyCount), false, nil)
		require.NoError(t, err)
		require.EqualValues(t, keyCount-1, deletedCount)
		for index := keyCount - 1; index >= 0; index-- {
			found, err := batch.Get(formatTestKey(index), true)
			require.NoError(t, err)
			require.Equal(t, index == 0, found != nil, "key %d", index)
		}
	})
	require.Len(t, events, keyCount-1)
	require.Equal(t, 2*keyCount-1, countRows(store))
}
