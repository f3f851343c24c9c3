package watch

import (
	"slices"
	"sort"
	"sync"
)

const (
	// maxScanEvents is the number of events up to which a scan is cheaper than a search by key.
	maxScanEvents = 32
	// Trailing segments merge when they reach either limit, which keeps the number of segments
	// that a resuming watcher searches independent of the size of the applied batches.
	mergeSegmentCount = 64
	mergeEventCount   = 2048
)

// segment holds the events of consecutive whole revisions, in order. It is immutable.
type segment struct {
	events    []entry
	revisions revisionSpan
	size      int
	// rangeIndexes holds the indexes of the range events.
	rangeIndexes []int32
	// getKeyOrder returns the other events, sorted by key and then by index.
	getKeyOrder func() []keyedEvent
}

func newSegment(events []entry, size int) *segment {
	var rangeIndexes []int32
	for index := range events {
		if events[index].isRange {
			rangeIndexes = append(rangeIndexes, int32(index))
		}
	}
	return &segment{
		events:       events,
		rangeIndexes: rangeIndexes,
		revisions:    revisionSpan{first: events[0].revision, last: events[len(events)-1].revision},
		size:         size,
		getKeyOrder:  sync.OnceValue(func() []keyedEvent { return sortByKey(events) }),
	}
}

// findRevision returns the index of the first event at or after revision.
func (s *segment) findRevision(revision int64) int {
	switch {
	case revision <= s.revisions.first:
		return 0
	case revision > s.revisions.last:
		return len(s.events)
	}
	// Most revisions have one event.
	if index := int(revision - s.revisions.first); index < len(s.events) && s.events[index].revision >= revision && s.events[index-1].revision < revision {
		return index
	}
	return sort.Search(len(s.events), func(index int) bool { return s.events[index].revision >= revision })
}

// collect passes the events within keys and c.span to c, in order. It returns false once c is full.
func (s *segment) collect(keys keyRange, c *collector) bool {
	begin, end := s.findRevision(c.span.first), s.findRevision(c.span.last+1)
	if end-begin > maxScanEvents {
		// Sorting the matches back into revision order is faster only if they are sparse.
		if matches := s.findKeys(keys); len(matches) < (end-begin)/4 {
			c.indexes = append(c.indexes[:0], s.rangeIndexes...)
			for _, match := range matches {
				c.indexes = append(c.indexes, match.index)
			}
			slices.Sort(c.indexes)
			for _, index := range c.indexes {
				if int(index) >= begin && int(index) < end && !c.add(s.events[index], keys) {
					return false
				}
			}
			return true
		}
	}
	for _, event := range s.events[begin:end] {
		if (event.isRange || keys.contains(event.key)) && !c.add(event, keys) {
			return false
		}
	}
	return true
}

// findKeys returns the events within keys, in key order.
func (s *segment) findKeys(keys keyRange) []keyedEvent {
	order := s.getKeyOrder()
	order = order[countBelow(order, keys.start):]
	// Most ranges have few events, so the search doubles its bound from the start.
	bound := 1
	for bound < len(order) && keys.contains(order[bound-1].key) {
		bound *= 2
	}
	return order[:sort.Search(min(bound, len(order)), func(index int) bool { return !keys.contains(order[index].key) })]
}

// window is an immutable snapshot of the most recent events, which streams read without a lock.
type window struct {
	// The window holds every event from firstRevision through revision, the last one dispatched.
	firstRevision, revision int64
	segments                []*segment
	size                    int
	// unmergedCount is the number of trailing segments that are still one batch each.
	unmergedCount int
	// superseded is closed once a later window is current.
	superseded chan struct{}
}

func newEmptyWindow(revision int64) *window {
	return &window{firstRevision: revision + 1, revision: revision, superseded: make(chan struct{})}
}

// extend returns a window that ends with added. It evicts a segment only if the later ones hold
// maxBytes, so that the watchers of one very large revision have time to share it.
func (w *window) extend(added *segment, maxBytes int) *window {
	next := newEmptyWindow(added.revisions.last)
	next.segments = append(slices.Clip(w.segments), added)
	next.size = w.size + added.size
	for next.size-next.segments[0].size >= maxBytes {
		next.size -= next.segments[0].size
		next.segments[0] = nil
		next.segments = next.segments[1:]
	}
	next.firstRevision = next.segments[0].revisions.first
	next.unmergedCount = min(w.unmergedCount+1, len(next.segments))
	next.mergeTrailingSegments(maxBytes)
	return next
}

func (w *window) mergeTrailingSegments(maxBytes int) {
	mergedCount := len(w.segments) - w.unmergedCount
	trailing := w.segments[mergedCount:]
	var eventCount, size int
	for _, s := range trailing {
		eventCount += len(s.events)
		size += s.size
	}
	// Eviction is by whole segments, so the size limit keeps its granularity fine.
	if len(trailing) < mergeSegmentCount && eventCount < mergeEventCount && size < maxBytes/8 {
		return
	}
	if w.unmergedCount = 0; len(trailing) == 1 {
		return
	}
	events := make([]entry, 0, eventCount)
	for _, s := range trailing {
		events = append(events, s.events...)
	}
	clear(trailing)
	w.segments = append(w.segments[:mergedCount], newSegment(events, size))
}

// collect passes the events within keys and c.span to c, in order, until c is full.
func (w *window) collect(keys keyRange, c *collector) {
	begin := sort.Search(len(w.segments), func(index int) bool { return w.segments[index].revisions.last >= c.span.first })
	for _, s := range w.segments[begin:] {
		if s.revisions.first > c.span.last || !s.collect(keys, c) {
			return
		}
	}
}
