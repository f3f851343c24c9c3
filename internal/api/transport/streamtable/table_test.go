package streamtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAgreesWithAMap(t *testing.T) {
	var table Table[uint32]
	random, expected := rand.New(rand.NewPCG(1, 2)), map[uint32]*uint32{}
	for round := range 5000 {
		id := uint32(random.IntN(3 * inlineCount))
		require.True(t, expected[id] == table.Get(id))
		if expected[id] == nil && id != 0 && random.IntN(3) > 0 {
			expected[id] = &id
			table.Add(id, expected[id])
		} else {
			delete(expected, id)
			table.Remove(id)
		}
		require.ElementsMatch(t, slices.Collect(maps.Values(expected)), slices.Collect(table.All))
		if round%100 == 0 {
			for stream := range table.All {
				table.Remove(*stream)
			}
			clear(expected)
		}
		require.Equal(t, len(expected), table.Len())
	}
}
