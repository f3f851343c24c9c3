package watch

import "cmp"

// unboundedEnd is the range end that selects every key from the start of the range.
const unboundedEnd = "\x00"

// keyRange is a set of keys in etcd's notation: one key if end is empty, otherwise [start, end).
type keyRange struct {
	start, end string
}

func newKeyRange(key, rangeEnd []byte) keyRange {
	if len(key) == 0 {
		key = []byte{0}
	}
	return keyRange{start: string(key), end: string(rangeEnd)}
}

func (r keyRange) isSingleKey() bool { return r.end == "" }

func (r keyRange) isEmpty() bool {
	return !r.isSingleKey() && r.end != unboundedEnd && r.start >= r.end
}

func (r keyRange) contains(key string) bool {
	if r.isSingleKey() {
		return key == r.start
	}
	return key >= r.start && isBeforeEnd(key, r.end)
}

func (r keyRange) overlaps(other keyRange) bool {
	return r.contains(other.start) || other.contains(r.start)
}

func (r keyRange) compare(other keyRange) int {
	return cmp.Or(cmp.Compare(r.start, other.start), cmp.Compare(r.end, other.end))
}

func isBeforeEnd(key, end string) bool {
	return end == unboundedEnd || key < end
}

func maxEnd(left, right string) string {
	if left == unboundedEnd || right == unboundedEnd {
		return unboundedEnd
	}
	return max(left, right)
}
