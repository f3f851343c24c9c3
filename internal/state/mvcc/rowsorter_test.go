package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func listOperations(t require.TestingT, rows *pebble.Batch) (operations []rowOperation) {
	for reader := rows.Reader(); ; {
		kind, key, value, hasRow, err := reader.Next()
		require.NoError(t, err)
		if !hasRow {
			return operations
		}
		operations = append(operations, rowOperation{kind, key, value})
	}
}

func TestSortedRowsKeepTheOrderWithinEachKey(t *testing.T) {
	var sorter rowSorter
	rapid.Check(t, func(t *rapid.T) {
		var rows, sorted pebble.Batch
		for index := range rapid.IntRange(0, 30).Draw(t, "rowCount") {
			table := rapid.SampledFrom([]byte{tableEvents, tableIndex, tableMetadata}).Draw(t, "table")
			key := slices.Concat([]byte{table}, make([]byte, rapid.SampledFrom([]int{0, 9}).Draw(t, "padding")), keyGenerator.Draw(t, "key"))
			switch rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				require.NoError(t, rows.Set(key, []byte{byte(index)}, nil))
			case 1:
				require.NoError(t, rows.Delete(key, nil))
			default:
				require.NoError(t, rows.SingleDelete(key, nil))
			}
		}
		require.NoError(t, sorter.sortRows(&rows, &sorted))
		expected := listOperations(t, &rows)
		slices.SortStableFunc(expected, func(left, right rowOperation) int { return bytes.Compare(left.key, right.key) })
		require.Equal(t, expected, listOperations(t, &sorted))
	})
}
