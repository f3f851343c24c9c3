package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestGroupMatchesItsKeyRange(t *testing.T) {
	keys := keyspace{"/data/"}
	rapid.Check(t, func(t *rapid.T) {
		group := newKeyGroup(rapid.Uint32().Draw(t, "group"), rapid.IntRange(0, keyDigitCount).Draw(t, "digitCount"))
		rank := group.rank + rapid.Uint32Range(0, 16).Draw(t, "multiple")<<rapid.IntRange(0, 31).Draw(t, "shift")
		key, end := keys.formatRange(group)
		require.Equal(t, group.contains(rank), isInRange(keys.formatKey(rank), key, end))
	})
}

func FuzzParseKeyAndValue(f *testing.F) {
	keys := keyspace{"/data/"}
	f.Add(keys.formatKey(0xabc), []byte("short"))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if rank, ok := keys.parseKey(key); ok {
			require.Equal(t, key, keys.formatKey(rank))
		}
		_, ok := decodeValue(key, value)
		require.False(t, ok)
	})
}

func TestValuesHaveMeanSizeAndCompressByHalf(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var values []byte
	for range 5000 {
		values = append(values, encodeValue(random, []byte("key"), drawValueSize(random, 1000), 1, 0)...)
	}
	assert.InEpsilon(t, 5000*1000, len(values), 0.05)
	assert.InDelta(t, 2, float64(len(values))/float64(len(s2.EncodeSnappyBetter(nil, values))), 0.3)
}

func TestWatchPlanProducesFanOut(t *testing.T) {
	const drawCount, fanOut = 100_000, 13
	for _, skew := range []float64{0, 0.5, 0.99, 1, 1.3} {
		random, ranks := rand.New(rand.NewPCG(1, 1)), newZipf(20_000_000, skew)
		watchCounts := map[keyGroup]int{}
		for _, group := range planWatches(random, ranks, 20_000, fanOut) {
			watchCounts[group]++
		}
		eventCount := 0
		for range drawCount {
			rank := ranks.drawRank(random)
			for digitCount := range keyDigitCount + 1 {
				eventCount += watchCounts[newKeyGroup(rank, digitCount)]
			}
		}
		assert.InEpsilon(t, fanOut*drawCount, eventCount, 0.1, "skew %v", skew)
	}
}
