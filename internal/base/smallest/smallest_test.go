package smallest

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectorMatchesFullSort(t *testing.T) {
	type row struct{ key, count int }
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		limit, keyCount, counts := 1+random.IntN(8), 1+random.IntN(30), map[int]int{}
		selector := NewSelector(limit, func(a, b row) int { return cmp.Compare(a.key, b.key) }, func(kept *row, added row) { kept.count += added.count })
		for range random.IntN(100) {
			key := random.IntN(keyCount)
			counts[key]++
			selector.Add(row{key, 1})
		}
		var expected []row
		for _, key := range slices.Sorted(maps.Keys(counts))[:min(limit, len(counts))] {
			expected = append(expected, row{key, counts[key]})
		}
		rows, hasMore := selector.ListItems()
		require.Equal(t, expected, rows)
		require.Equal(t, len(counts) > limit, hasMore)
	}
}
