package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"unsafe"
	"weak"
)

// changeIndex is a part of the event log in key order, without values. It shows with one search that a range has no event,
// for which the store's index needs a step for each key. Many watchers ask that at once after a move or a restart.
//
// It is immutable. Each event from firstRevision through lastRevision is in changes or belongs to one of deletions.
type changeIndex struct {
	firstRevision, lastRevision int64
	keyBytes                    []byte
	// changes is sorted by key and then by revision.
	changes   []indexedChange
	deletions deletionList
}

// indexedChange has no pointer, so that the garbage collector skips it.
type indexedChange struct {
	keyStart, keyEnd uint32
	revision         int64
}

func (x *changeIndex) getKey(change indexedChange) []byte {
	return x.keyBytes[change.keyStart:change.keyEnd]
}

// buildChangeIndex returns nil if the events from firstRevision on would take more than maxBytes.
func buildChangeIndex(r *reader, firstRevision int64, maxBytes int) (*changeIndex, error) {
	x := &changeIndex{firstRevision: firstRevision, lastRevision: r.stats.Revision, deletions: r.deletions}
	isTooLarge := false
	err := scanLogFrom(r.source, eventID{revision: firstRevision}, x.lastRevision, func(entry *logEntry) (bool, error) {
		keyStart := len(x.keyBytes)
		x.keyBytes = append(x.keyBytes, entry.key...)
		x.changes = append(x.changes, indexedChange{uint32(keyStart), uint32(len(x.keyBytes)), entry.current.revision()})
		isTooLarge = len(x.keyBytes)+len(x.changes)*int(unsafe.Sizeof(indexedChange{})) > maxBytes
		return !isTooLarge, nil
	})
	if err != nil || isTooLarge {
		return nil, err
	}
	slices.SortFunc(x.changes, func(a, b indexedChange) int {
		return cmp.Or(bytes.Compare(x.getKey(a), x.getKey(b)), cmp.Compare(a.revision, b.revision))
	})
	return x, nil
}

func (x *changeIndex) coversRevisions(from, to int64) bool {
	return x != nil && x.firstRevision <= from && to <= x.lastRevision
}

// hasEvent requires coversRevisions. A deletion counts for all keys of its range.
func (x *changeIndex) hasEvent(keys keyRange, from, to int64) bool {
	start := sort.Search(len(x.changes), func(index int) bool { return bytes.Compare(x.getKey(x.changes[index]), keys.start) >= 0 })
	for _, change := range x.changes[start:] {
		if !keys.endsAfter(x.getKey(change)) {
			break
		}
		if from <= change.revision && change.revision <= to {
			return true
		}
	}
	return len(x.deletions.selectOverlapping(keys, from, to)) > 0
}

// changeIndexCache builds a changeIndex once the reads that it would have saved have cost as much.
// It refers to it weakly, so the index takes memory only while it is in use.
type changeIndexCache struct {
	// mutex is held during a build. Readers wait for that, because they would otherwise compete with it for the CPU.
	mutex sync.Mutex
	index weak.Pointer[changeIndex]
	// retainedIndex keeps a deterministic store independent of the garbage collector.
	retainedIndex *changeIndex
	// stepCount sums the empty reads since the last build, and minRevision is their lowest start.
	stepCount, minRevision int64
}

func (c *changeIndexCache) getIndex() *changeIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.index.Value()
}

// recordEmptyRead counts a read from revision from that has found no event in stepCount steps.
func (c *changeIndexCache) recordEmptyRead(r *reader, from, stepCount int64) error {
	limits := r.store.limits
	minRevision := max(r.stats.CompactedRevision, r.stats.Revision-limits.maxChangeIndexRevisions)
	// A read of a partial store may wait for a download, which must not delay other reads.
	if from < minRevision || r.store.IsPartial() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minRevision = max(minRevision, min(from, cmp.Or(c.minRevision, from)))
	if c.stepCount += stepCount; c.stepCount < limits.maxChangeIndexRevisions {
		return nil
	}
	index, err := buildChangeIndex(r, c.minRevision, limits.maxChangeIndexBytes)
	if c.index, c.stepCount, c.minRevision = weak.Make(index), 0, 0; r.store.options.Deterministic {
		c.retainedIndex = index
	}
	return err
}
