package watch

import (
	"context"
	"runtime"
	"slices"
	"sort"
	"sync"
	"weak"

	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// historyPage holds the encoded events of whole revisions for one historyKey. It is immutable.
type historyPage struct {
	span   revisionSpan
	events mem.BufferSlice
	// revisions has the revision of each event.
	revisions []int64
	// isBeforeLargeRevision is as in collector.
	isBeforeLargeRevision bool
}

// selectEvents returns the events in span.
func (p *historyPage) selectEvents(span revisionSpan) mem.BufferSlice {
	begin, _ := slices.BinarySearch(p.revisions, span.first)
	end, _ := slices.BinarySearch(p.revisions, span.last+1)
	return p.events[begin:end]
}

// historyKey is equal for watchers that receive the same bytes for a revision.
type historyKey struct {
	keys    keyRange
	options watcherOptions
}

func newHistoryKey(w *watcher, firstRevision int64) historyKey {
	options := watcherOptions{noPut: w.options.noPut, noDelete: w.options.noDelete, withPrevKV: w.options.withPrevKV}
	if options.withPrevKV && !w.options.includesPrevKV(firstRevision) {
		options.compactedRevision = w.options.compactedRevision
	}
	return historyKey{w.group.keys, options}
}

// historyCache lets the watchers that need the same history share one read and one
// encoding of it. It refers to its pages weakly, so it needs no part of the memory budget.
//
// A page starts where its first reader needs it, and ends before the next one that is
// cached or being read, so watchers with different start revisions converge on the same pages.
type historyCache struct {
	mutex sync.Mutex
	// lists has no empty list. Each is sorted, and its spans are disjoint.
	lists map[historyKey][]pageReference
}

// pageReference is a cached page, or a read of a prefix of span.
type pageReference struct {
	span revisionSpan
	page weak.Pointer[historyPage]
	// loaded is set during the read, and is closed at its end.
	loaded chan struct{}
}

// findReference returns the index of the first page that ends at or after revision.
func findReference(list []pageReference, revision int64) int {
	return sort.Search(len(list), func(index int) bool { return list[index].span.last >= revision })
}

// findPage returns the page that holds span.first, or the channel of a read that may. Without
// either, and if claims is set, the caller must read a prefix of missing and call finishRead.
func (c *historyCache) findPage(key historyKey, span revisionSpan, claims bool) (page *historyPage, loaded <-chan struct{}, missing revisionSpan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := c.lists[key]
	index := findReference(list, span.first)
	if index < len(list) && list[index].span.first <= span.first {
		if page, loaded = list[index].page.Value(), list[index].loaded; page != nil || loaded != nil {
			return page, loaded, missing
		}
		list = c.deleteReference(key, index)
	}
	if !claims {
		return nil, nil, missing
	}
	if index < len(list) {
		span.last = min(span.last, list[index].span.first-1)
	}
	c.lists[key] = slices.Insert(list, index, pageReference{span: span, loaded: make(chan struct{})})
	return nil, nil, span
}

// deleteReference requires c.mutex, and returns the remaining list.
func (c *historyCache) deleteReference(key historyKey, index int) []pageReference {
	list := slices.Delete(c.lists[key], index, index+1)
	if c.lists[key] = list; len(list) == 0 {
		delete(c.lists, key)
	}
	return list
}

// finishRead wakes the watchers that wait for the read from firstRevision. page is nil if it failed.
func (c *historyCache) finishRead(key historyKey, firstRevision int64, page *historyPage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := c.lists[key]
	index := findReference(list, firstRevision)
	close(list[index].loaded)
	if page == nil || page.span.isEmpty() {
		c.deleteReference(key, index)
		return
	}
	list[index] = pageReference{span: page.span, page: weak.Make(page)}
	runtime.AddCleanup(page, func(reference pageReference) { c.forgetPage(key, reference) }, list[index])
}

func (c *historyCache) forgetPage(key historyKey, reference pageReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	list := c.lists[key]
	if index := findReference(list, reference.span.first); index < len(list) && list[index] == reference {
		c.deleteReference(key, index)
	}
}

// loadHistoryPage returns a page that starts at or before span.first. It holds that
// revision too, unless that is a large one.
func (h *Hub) loadHistoryPage(ctx context.Context, key historyKey, span revisionSpan) (_ *historyPage, hasRead bool, _ error) {
	for {
		// The outcome must not depend on what is cached.
		if span.first < h.store.CompactedRevision() {
			return nil, false, mvcc.ErrCompacted
		}
		page, loaded, _ := h.history.findPage(key, span, false)
		if page == nil && loaded == nil {
			var err error
			if page, loaded, err = h.readHistoryPage(ctx, key, span); err != nil {
				return nil, false, err
			}
			hasRead = page != nil
		}
		if page != nil {
			return page, hasRead, nil
		}
		select {
		case <-loaded:
		case <-ctx.Done():
			return nil, false, context.Cause(ctx)
		}
	}
}

// readHistoryPage returns loaded instead of a page if another watcher has begun a read meanwhile.
func (h *Hub) readHistoryPage(ctx context.Context, key historyKey, span revisionSpan) (page *historyPage, loaded <-chan struct{}, err error) {
	// The wait for memory precedes the claim, so that one connection delays no other.
	release, err := h.reserveRead(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	if page, loaded, span = h.history.findPage(key, span, true); page != nil || loaded != nil {
		return page, loaded, nil
	}
	defer func() { h.history.finishRead(key, span.first, page) }()
	result, events, err := h.readHistory(mvcc.EventQuery{
		FromRevision: span.first, ToRevision: span.last, ByteLimit: h.options.ResponseBytes, SplitBytes: h.options.MaxWholeBytes,
	}, key.keys, key.options)
	if err != nil {
		return nil, nil, err
	}
	page = &historyPage{
		span: revisionSpan{span.first, result.NextRevision - 1}, events: events,
		revisions: make([]int64, len(events)), isBeforeLargeRevision: result.Cursor != nil,
	}
	for index, message := range result.Events {
		page.revisions[index] = message.Kv.ModRevision
	}
	return page, nil, nil
}
