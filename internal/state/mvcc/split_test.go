package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSortedRunIsSplitWithoutSpill(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 2)
	putKeys(t, store, 500, 502)
	commitBatch(t, store, func(batch *Batch) {
		for index := 2; index < 60; index++ {
			_, err := batch.Put(formatTestKey(index), nil, 0, false)
			require.NoError(t, err)
		}
		require.NoError(t, batch.splitEarly())
		require.Empty(t, store.counter.oversized)
		require.Len(t, batch.pending, 58)
	})
	for _, b := range store.counter.root.appendBuckets(nil) {
		require.LessOrEqual(t, b.weight, deterministicLimits.bucketWeight)
	}
	require.EqualValues(t, 62, store.counter.root.subtree.count)
}

// The count starts the flush that spares later splits those rows.
func TestEarlyScanCountsRemovedRows(t *testing.T) {
	const removedCount = 8000
	f := newGapFixture(t, productionLimits, 64<<20)
	rows := f.newRowBatch()
	for index := range removedCount {
		require.NoError(t, rows.Delete(appendHeader(appendRowPrefix(nil, formatGapKey(1000+index)), &version{revision: 1}), nil))
	}
	require.NoError(t, f.applyRows(rows))
	for _, keys := range [][2]int{{0, 500}, {500, 520}} {
		f.commit(func(batch *Batch) {
			for index := keys[0]; index < keys[1]; index++ {
				f.writeKey(batch, index, true)
			}
		})
	}
	require.GreaterOrEqual(t, f.GetWriterWork().HiddenRowCount, int64(removedCount/2))
}

// Each batch spills several times, and gives the helpers splits, copies and heads.
func TestLargeBatchesKeepCountsEventsAndHeads(t *testing.T) {
	const keyCount, batchPutCount = 6000, 1500
	store, random := openTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	values := map[int][]byte{}
	for round := range 6 {
		var indexes []int
		var inputs [][]byte
		events := commitBatch(t, store, func(batch *Batch) {
			for index := 0; len(indexes) < batchPutCount; index = (index + 1) % keyCount {
				if random.IntN(1+10*round) == 0 {
					index = random.IntN(keyCount)
				}
				value := bytes.Repeat(formatTestKey(round*batchPutCount+len(indexes)), 1+index%9)
				indexes, inputs, values[index] = append(indexes, index), append(inputs, value), bytes.Clone(value)
				_, err := batch.Put(formatTestKey(index), value, 0, false)
				require.NoError(t, err)
			}
		})
		require.Len(t, events, batchPutCount)
		for index, event := range events {
			require.Equal(t, formatTestKey(indexes[index]), event.Kv.Key)
			require.Equal(t, inputs[index], event.Kv.Value)
			require.NotSame(t, &inputs[index][0], &event.Kv.Value[0])
		}
		view := openTestView(t, store)
		for index, expectedCount := 0, int64(0); index < keyCount; index++ {
			keyValue, err := view.Get(formatTestKey(index), false)
			require.NoError(t, err)
			require.Equal(t, values[index], keyValue.GetValue())
			if keyValue != nil {
				expectedCount++
			}
			if index%7 == 0 {
				count, err := view.Count(Query{Key: formatTestKey(0), End: formatTestKey(index + 1)})
				require.NoError(t, err)
				require.Equal(t, expectedCount, count)
			}
		}
	}
}
