// Package keyrange implements sets of etcd key ranges.
package keyrange

import (
	"bytes"
	"slices"
	"sort"
)

// Range is the interval [Key, End) in etcd's notation: an empty End selects
// Key alone, and an End of one zero byte selects every key from Key on.
type Range struct {
	Key, End []byte
}

// NewPrefixRange returns the keys that start with prefix.
func NewPrefixRange(prefix []byte) Range {
	keys := Range{Key: prefix, End: []byte{0}}
	if len(prefix) == 0 {
		keys.Key = []byte{0}
	}
	for index, last := range slices.Backward(prefix) {
		if last != 0xff {
			keys.End = slices.Concat(prefix[:index], []byte{last + 1})
			break
		}
	}
	return keys
}

// IsUnbounded reports whether the range has no upper bound.
func (r Range) IsUnbounded() bool { return len(r.End) == 1 && r.End[0] == 0 }

// IsEmpty reports whether no key can lie in the range.
func (r Range) IsEmpty() bool {
	return len(r.End) != 0 && !r.IsUnbounded() && bytes.Compare(r.Key, r.End) >= 0
}

// Contains reports whether key lies in the range.
func (r Range) Contains(key []byte) bool {
	if len(r.End) == 0 {
		return bytes.Equal(key, r.Key)
	}
	return bytes.Compare(key, r.Key) >= 0 && (r.IsUnbounded() || bytes.Compare(key, r.End) < 0)
}

// Overlaps reports whether a key lies in both ranges.
func (r Range) Overlaps(other Range) bool {
	return !r.IsEmpty() && !other.IsEmpty() && (r.Contains(other.Key) || other.Contains(r.Key))
}

// Set is an immutable union of ranges.
type Set struct {
	// ranges are sorted, have a non-empty End, and neither overlap nor touch.
	ranges []Range
}

// NewSet returns the union of ranges.
func NewSet(ranges []Range) Set {
	sorted := slices.DeleteFunc(slices.Clone(ranges), Range.IsEmpty)
	slices.SortFunc(sorted, func(a, b Range) int { return bytes.Compare(a.Key, b.Key) })
	var merged []Range
	for _, next := range sorted {
		if len(next.End) == 0 {
			next.End = slices.Concat(next.Key, []byte{0})
		}
		if len(merged) == 0 {
			merged = append(merged, next)
			continue
		}
		switch last := &merged[len(merged)-1]; {
		case last.IsUnbounded():
		case bytes.Compare(last.End, next.Key) < 0:
			merged = append(merged, next)
		case next.IsUnbounded() || bytes.Compare(last.End, next.End) < 0:
			last.End = next.End
		}
	}
	return Set{ranges: merged}
}

// Covers reports whether the set holds query.Key and every other key of query.
func (s Set) Covers(query Range) bool {
	index := sort.Search(len(s.ranges), func(i int) bool { return bytes.Compare(s.ranges[i].Key, query.Key) > 0 })
	if index == 0 {
		return false
	}
	candidate := s.ranges[index-1]
	if candidate.IsUnbounded() {
		return true
	}
	return !query.IsUnbounded() &&
		bytes.Compare(query.Key, candidate.End) < 0 && bytes.Compare(query.End, candidate.End) <= 0
}

// MergeSets returns the union of sets.
func MergeSets(sets []Set) Set {
	var ranges []Range
	for _, set := range sets {
		ranges = append(ranges, set.ranges...)
	}
	return NewSet(ranges)
}

// CoversSet reports whether s holds every key of other.
func (s Set) CoversSet(other Set) bool {
	for _, keys := range other.ranges {
		if !s.Covers(keys) {
			return false
		}
	}
	return true
}
