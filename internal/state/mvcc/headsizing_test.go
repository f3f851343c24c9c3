package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
)

func TestDefaultCacheOf16GiBMemberFits50MillionKeys(t *testing.T) {
	const keyCount = 50_000_000
	// Without a cgroup, the budget is three quarters of the machine's memory.
	for _, totalBytes := range []int64{12 << 30, 16 << 30} {
		cacheBytes := budget.DivideMemory(totalBytes, 0).CacheBytes
		sizing, slotCount := newHeadSizing(cacheBytes*headCachePercent/100, cacheBytes*valueCachePercent/100), 0
		for index := range sizing.shardCount {
			setCount := sizing.selectInitialSetCount(index, keyCount)
			require.LessOrEqual(t, int64(setCount)*headSetSize+int64(sizing.getValueUnitCount(setCount))*ringUnit, sizing.headBytes+sizing.valueBytes)
			slotCount += setCount * slotsPerSet
		}
		require.Greater(t, slotCount*maxLoadPercent/100, keyCount)
	}
}

func TestFewShardsGrowForOneEntry(t *testing.T) {
	const keysPerEntry = 20_000
	sizing := newHeadSizing(3<<30, 2<<30)
	for keyCount := int64(30_000_000); keyCount < 60_000_000; keyCount += keysPerEntry {
		grownCount := 0
		for index := range sizing.shardCount {
			if sizing.selectInitialSetCount(index, keyCount+keysPerEntry) > sizing.selectInitialSetCount(index, keyCount) {
				grownCount++
			}
		}
		require.Less(t, grownCount, 16)
	}
}

func TestHeadsTakeMemoryFromValuesAsKeysAreCreated(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true, CacheSize: 1 << 20})
	keyCount := store.heads.sizing.getBaseSetCount() * slotsPerSet * 5 / 4
	requireValue := func(index int) {
		loaded, err := store.loadHead(formatTestKey(index), false, nil)
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat(formatTestKey(index), 10), loaded.value)
	}
	for start := 0; start < keyCount; start += 100 {
		putKeys(t, store, start, start+100)
		for index := range 100 { // These values are cached whenever the ring shrinks.
			requireValue(index)
			requireValue(start + index)
		}
	}
	missCount := 0
	for index := range keyCount {
		if !isCached(store.heads, store.heads.computeFingerprint(formatTestKey(index))) {
			missCount++
		}
	}
	require.Less(t, missCount, keyCount/200)
}

func TestReadsOfAbsentKeysTakeNoMemoryFromValues(t *testing.T) {
	cache := newHeadCache(1<<20, 1<<20, 0)
	for index := range 2 * cache.getMaxHeadCount() {
		cache.fill(cache.computeFingerprint(formatTestKey(index)), &head{}, cache.takeTicket())
	}
	require.EqualValues(t, 1<<20, cache.shards[0].values.unitCount*ringUnit)
}
