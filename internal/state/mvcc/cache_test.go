package mvcc

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestIntactRingAllocationsHoldTheirValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ring := valueRing{unitCount: rapid.Uint64Range(0, 40).Draw(t, "unitCount")}
		var allocations [8]ringAllocation
		var values [8][]byte
		for step := range 100 {
			index, size := rapid.IntRange(0, 7).Draw(t, "index"), rapid.IntRange(0, 12*ringUnit).Draw(t, "size")
			values[index] = bytes.Repeat([]byte{byte(step)}, size)
			if rapid.Bool().Draw(t, "isMiss") {
				allocations[index] = ring.admitValue(allocations[index], values[index])
			} else if allocations[index] = ring.storeValue(allocations[index], values[index]); size > 0 && uint64(size) <= ring.unitCount/2*ringUnit {
				require.True(t, ring.isIntact(allocations[index]))
			}
			for index, allocation := range allocations {
				if ring.isIntact(allocation) {
					require.Equal(t, values[index], ring.getBytes(allocation, len(values[index])))
				}
			}
		}
		require.LessOrEqual(t, uint64(len(ring.data)), ring.unitCount*ringUnit)
	})
}

func TestFullRingAdmitsValueAtItsSecondMiss(t *testing.T) {
	ring, value := valueRing{unitCount: 8}, make([]byte, ringUnit)
	for range ring.unitCount {
		require.True(t, ring.isIntact(ring.admitValue(0, value)))
	}
	declined := ring.admitValue(0, value)
	require.False(t, ring.isIntact(declined))
	require.True(t, ring.isIntact(ring.admitValue(declined, value)))
	for range ring.unitCount / 2 {
		ring.storeValue(0, value)
	}
	require.False(t, ring.isIntact(ring.admitValue(declined, value)), "the first miss is too old")
}

func isCached(cache *headCache, key fingerprint) bool {
	isCached, _ := cache.classifyKey(key)
	return isCached
}

func TestHeadCacheCallsNoWrittenKeyAbsent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The shard grows by uneven steps, and then evicts.
		cache := newHeadCache(rapid.Int64Range(1, 23).Draw(t, "setCount")*int64(unsafe.Sizeof(headSet{})), 1<<10, rapid.Int64Range(0, 30).Draw(t, "keyCount"))
		cache.isPreloaded.Store(true)
		random, written := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), map[fingerprint]bool{}
		for revision := range rapid.Int64Range(1, 400).Draw(t, "writeCount") {
			key, ticket := cache.computeFingerprint(formatTestKey(random.IntN(500))), cache.takeTicket()
			switch stored := (version{revision: revision + 2, number: 1}); random.IntN(40) {
			case 0:
				cache.update(key, &version{revision: stored.revision})
			case 1:
				cache.update(key, &version{revision: stored.revision, number: math.MaxUint32 + 1})
			case 2:
				cache.fill(key, &head{version: stored}, ticket-min(ticket, 50))
			default:
				cache.update(key, &stored)
			}
			written[key] = true
		}
		for key := range written {
			require.False(t, cache.isAbsent(key))
		}
	})
}

func TestCreationsSearchNoTableAfterPreload(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 1000)
	require.NoError(t, store.Close())
	store = openTestStore(t, store.options)
	before := store.database.Metrics().Filter
	view, absentCount := openTestView(t, store), 0
	for index := range 1000 {
		// These keys lie between the stored ones.
		key := append(formatTestKey(index), 'x')
		if store.heads.isAbsent(store.heads.computeFingerprint(key)) {
			absentCount++
			store.Prefetch(key)
			found, err := view.Get(key, false)
			require.NoError(t, err)
			require.Nil(t, found)
		}
	}
	require.Greater(t, absentCount, 990)
	require.Equal(t, before, store.database.Metrics().Filter)
}

func TestHeadCacheEvictsFewKeysBelowItsCapacity(t *testing.T) {
	cache := newHeadCache(4<<20, 1<<20, 0)
	keyCount, evictedCount := cache.getMaxHeadCount()*4/5, 0
	cache.keyCount.Store(int64(keyCount))
	for index := range keyCount {
		cache.update(cache.computeFingerprint(formatTestKey(index)), &version{revision: 2, number: 1})
	}
	for index := range keyCount {
		if !isCached(cache, cache.computeFingerprint(formatTestKey(index))) {
			evictedCount++
		}
	}
	require.Less(t, evictedCount, keyCount/200)
}

func TestHeadCacheOmitsVersionNumberAbove32Bits(t *testing.T) {
	cache := newHeadCache(1<<20, 1<<20, 0)
	key, large := cache.computeFingerprint([]byte("key")), version{revision: 3, number: math.MaxUint32 + 1}
	cache.update(key, &version{revision: 2, number: math.MaxUint32})
	require.True(t, isCached(cache, key))
	cache.update(key, &large)
	cache.update(key, &large)
	cache.fill(key, &head{version: large}, cache.takeTicket())
	require.False(t, isCached(cache, key))
}

func TestHeadCacheIgnoresValueOfSupersededVersion(t *testing.T) {
	cache := newHeadCache(1<<20, 1<<20, 0)
	key, newest := cache.computeFingerprint([]byte("key")), version{revision: 3, subrevision: 1, number: 2, valueSize: 3}
	cache.update(key, &newest)
	cache.complete(key, &version{revision: 3, number: 1, valueSize: 3, value: []byte("old"), location: 1})
	cached, _ := cache.lookup(key, true, nil)
	require.Equal(t, newest, cached.version)
}

func getCachedVersion(store *Store, key []byte) version {
	cached, _ := store.heads.lookup(store.heads.computeFingerprint(key), false, nil)
	return cached.version
}

func TestFlushAndOpenCacheLocations(t *testing.T) {
	const keyCount = 100
	for _, isDeterministic := range []bool{false, true} {
		store := openTestStore(t, Options{Deterministic: isDeterministic, CacheSize: 1 << 20})
		// A set can overflow while its shard grows, so a few keys may be absent.
		requireLocations := func() {
			require.Eventually(t, func() bool {
				loadedCount := 0
				for index := range keyCount {
					cached := getCachedVersion(store, formatTestKey(index))
					if store.blobs.loadValue(&cached) && bytes.Equal(cached.value, bytes.Repeat(formatTestKey(index), 10)) {
						loadedCount++
					}
				}
				return loadedCount >= keyCount*8/10
			}, time.Minute, time.Millisecond)
		}
		putKeys(t, store, 0, keyCount)
		require.NoError(t, store.Flush())
		requireLocations()
		require.NoError(t, store.Close())
		store = openTestStore(t, store.options)
		requireLocations()
	}
}

// All values have one size, so that the size check cannot hide a wrong row.
func TestLocationYieldsItsValueOrNothingAfterRewrites(t *testing.T) {
	store, random := openTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	located, heads := map[valueLocation]version{}, map[int]version{}
	for round := 0; store.database.Metrics().Compact.BlobFileRewriteCount < 10; round++ {
		var written []int
		commitBatch(t, store, func(batch *Batch) {
			for index := range 300 {
				if round == 0 || random.IntN(3) == 0 {
					_, err := batch.Put(formatTestKey(index), fmt.Appendf(nil, "%0300d%0300d", index, round), 0, false)
					require.NoError(t, err)
					written = append(written, index)
				}
			}
			require.NoError(t, batch.Compact(batch.Stats().Revision))
		})
		require.NoError(t, store.Flush())
		for _, index := range written {
			found, err := store.findVersion(store.database, formatTestKey(index), math.MaxInt64, true)
			require.NoError(t, err)
			found.value = fmt.Appendf(nil, "%0300d%0300d", index, round)
			located[found.location], heads[index] = found, found
		}
		require.Eventually(t, func() bool { return store.database.Metrics().Compact.NumInProgress == 0 }, time.Minute, time.Millisecond)
	}
	store.database.TestOnlyWaitForCleaning()
	droppedCount := 0
	for _, expected := range located {
		if actual := expected; store.blobs.loadValue(&actual) {
			require.Equal(t, expected.value, actual.value)
		} else {
			droppedCount++
		}
	}
	require.Positive(t, droppedCount)
	for _, live := range heads {
		// A rewrite that ends during the read closes the file.
		if !store.blobs.loadValue(&live) {
			require.True(t, store.blobs.loadValue(&live))
		}
	}
}

func TestDeletedBlobFilesAreClosed(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 2)
	require.NoError(t, store.Flush())
	cached := getCachedVersion(store, formatTestKey(0))
	require.True(t, store.blobs.loadValue(&cached))
	deleteKeys(t, store, 0, 2)
	for index := range 3 * maxDeterministicSublevels {
		putKeys(t, store, 2+index, 3+index)
		compactStore(t, store, store.Revision())
		require.NoError(t, store.Flush())
	}
	require.Zero(t, store.blobs.fileCount.Load())
}

func TestCancelledHashKVLeavesStoreIntact(t *testing.T) {
	store := openTestStore(t, Options{})
	putKeys(t, store, 0, 50)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := openTestView(t, store).HashKV(ctx, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, store.Err())
}

func TestHeadCacheKeepsOnlySmallValuesThatWereNeverRead(t *testing.T) {
	cache := newHeadCache(1<<20, 1<<20, 0)
	for _, size := range []int{1, ringUnit, ringUnit + 1} {
		key := cache.computeFingerprint(formatTestKey(size))
		for number := range int64(2) {
			value := bytes.Repeat([]byte{byte(number)}, size)
			cache.update(key, &version{revision: 2 + number, number: 1 + number, value: value, valueSize: uint32(size)})
			cached, _ := cache.lookup(key, true, nil)
			require.Equal(t, size <= ringUnit, bytes.Equal(value, cached.value), "size %d", size)
		}
	}
}
