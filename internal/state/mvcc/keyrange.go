package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// keyRange is the interval [start, end). A nil end is unbounded.
type keyRange struct{ start, end []byte }

// newKeyRange converts etcd's key and range_end.
func newKeyRange(key, end []byte) keyRange {
	switch {
	case len(end) == 0:
		return keyRange{key, getSuccessor(key)}
	case len(end) == 1 && end[0] == 0:
		return keyRange{key, nil}
	default:
		return keyRange{key, end}
	}
}

// getSuccessor returns the smallest key above key.
func getSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0x00) }

// getCommonLength returns the length of the longest common prefix of two keys.
func getCommonLength(left, right []byte) (length int) {
	for length < min(len(left), len(right)) && left[length] == right[length] {
		length++
	}
	return length
}

func (r keyRange) endsAfter(key []byte) bool { return r.end == nil || bytes.Compare(key, r.end) < 0 }

func (r keyRange) isEmpty() bool { return !r.endsAfter(r.start) }

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(key, r.start) >= 0 && r.endsAfter(key)
}

func (r keyRange) intersect(other keyRange) keyRange {
	if bytes.Compare(other.start, r.start) > 0 {
		r.start = other.start
	}
	if other.end != nil && r.endsAfter(other.end) {
		r.end = other.end
	}
	return r
}

// getIndexBounds returns iterator options for the index rows of a non-empty range.
func (r keyRange) getIndexBounds() *pebble.IterOptions {
	bounds := &pebble.IterOptions{LowerBound: appendRowPrefix(nil, r.start), UpperBound: []byte{tableIndex + 1}}
	if r.end != nil {
		bounds.UpperBound = appendRowPrefix(nil, r.end)
	}
	return bounds
}
