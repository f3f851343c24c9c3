package keyrange

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCoversMatchesEnumeration(t *testing.T) {
	// allKeys has a key in every gap between the bounds.
	bounds := []string{"a", "a\x00", "b", "c", "d"}
	var allKeys [][]byte
	for _, bound := range bounds {
		allKeys = append(allKeys, []byte(bound), []byte(bound+"\x00"), []byte(bound+"z"))
	}
	contains := func(r Range, key []byte) bool {
		if len(r.End) == 0 {
			return bytes.Equal(r.Key, key)
		}
		return bytes.Compare(r.Key, key) <= 0 && (r.IsUnbounded() || bytes.Compare(key, r.End) < 0)
	}
	generator := rapid.Custom(func(t *rapid.T) Range {
		return Range{
			Key: []byte(rapid.SampledFrom(bounds).Draw(t, "key")),
			End: []byte(rapid.SampledFrom(append([]string{"", "\x00"}, bounds...)).Draw(t, "end")),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		first, second := rapid.SliceOfN(generator, 0, 3).Draw(t, "first"), rapid.SliceOfN(generator, 0, 3).Draw(t, "second")
		set := MergeSets([]Set{NewSet(first), NewSet(second)})
		for _, query := range rapid.SliceOfN(generator, 20, 20).Draw(t, "queries") {
			expected := true
			for _, key := range allKeys {
				if contains(query, key) || bytes.Equal(key, query.Key) {
					expected = expected && slices.ContainsFunc(slices.Concat(first, second), func(r Range) bool { return contains(r, key) })
				}
			}
			require.Equal(t, expected, set.Covers(query), "query %q", query)
		}
	})
}
