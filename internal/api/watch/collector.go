package watch

import (
	"context"

	"google.golang.org/grpc/mem"
)

// maxReusedCapacity keeps one burst from enlarging a stream's buffers permanently.
const maxReusedCapacity = 256

// collector gathers the encoded events of one response: whole revisions, up to Options.ResponseBytes.
type collector struct {
	hub *Hub
	// ctx is that of the stream, from collect until reset.
	ctx     context.Context
	options watcherOptions
	// span starts as the revisions to read, and ends as the prefix of them that events covers.
	span revisionSpan

	events            mem.BufferSlice
	size              int
	lastEventRevision int64
	// wholeCount is the number of events below lastEventRevision.
	wholeCount int
	// isBeforeLargeRevision is set if span ends because the next revision exceeds Options.MaxWholeBytes.
	isBeforeLargeRevision bool
	// hasRead is set once collect has read the store, and not only what other streams hold.
	hasRead bool
	err     error
	// expansions and page keep their events shared until the response is sent.
	expansions []*expansion
	page       *historyPage
	// scratch is set from collect until reset.
	scratch *eventScratch
	// indexes is scratch space for segment.collect.
	indexes []int32
}

// collect reads w's events in a prefix of span, from the window if possible.
func (c *collector) collect(ctx context.Context, w *watcher, span revisionSpan) error {
	c.options, c.span, c.scratch = w.options, span, scratchPool.Get().(*eventScratch)
	c.ctx = ctx
	recent := c.hub.window.Load()
	// Revision 1 has no events, and the watches of a new cluster resume there.
	if max(span.first, 2) >= recent.firstRevision {
		recent.collect(w.group.keys, c)
		return c.err
	}
	c.span.last = min(span.last, recent.firstRevision-1)
	return c.collectHistory(ctx, newHistoryKey(w, span.first))
}

// add takes from the window an event within keys or any range event, and reports false once the response is complete.
func (c *collector) add(e entry, keys keyRange) bool {
	if c.options.excludes(e.event.change.Type) || e.isRange && !e.event.deletion.keys.overlaps(keys) {
		return true
	}
	if c.size >= c.hub.options.ResponseBytes && e.revision != c.lastEventRevision {
		c.span.last = e.revision - 1
		return false
	}
	if e.revision != c.lastEventRevision {
		c.wholeCount = len(c.events)
	} else if c.size >= c.hub.options.MaxWholeBytes {
		return c.endBeforeLargeRevision(e.revision)
	}
	if e.isRange {
		return c.addDeletion(e, keys)
	}
	encoded, err := c.encodeRecent(e)
	if err != nil {
		c.err = err
		return false
	}
	c.events = append(c.events, encoded)
	c.size += encoded.Len()
	c.lastEventRevision = e.revision
	return true
}

// endBeforeLargeRevision drops the events of revision, and reports false.
func (c *collector) endBeforeLargeRevision(revision int64) bool {
	clear(c.events[c.wholeCount:])
	c.events, c.span.last, c.isBeforeLargeRevision = c.events[:c.wholeCount], revision-1, true
	return false
}

func (c *collector) encodeRecent(e entry) (mem.Buffer, error) {
	withPrevKV := c.options.includesPrevKV(e.revision)
	if change := &e.event.change; !withPrevKV && c.scratch.canHold(change.Kv) {
		return c.scratch.encode(change.Type, change.Kv), nil
	}
	return e.event.encode(c.hub.store, withPrevKV)
}

func (c *collector) addDeletion(e entry, keys keyRange) bool {
	if !keys.isSingleKey() {
		release, err := c.hub.reserveRead(c.ctx)
		if c.err = err; err != nil {
			return false
		}
		defer release()
		c.hasRead = true
	}
	expanded, err := e.event.deletion.expand(c.hub, expansionKey{keys, c.options.includesPrevKV(e.revision)})
	if err != nil {
		c.err = err
		return false
	}
	if expanded.isTooLarge {
		return c.endBeforeLargeRevision(e.revision)
	}
	if len(expanded.events) > 0 {
		c.expansions, c.events = append(c.expansions, expanded), append(c.events, expanded.events...)
		c.size += expanded.events.Len()
		c.lastEventRevision = e.revision
	}
	return true
}

func (c *collector) collectHistory(ctx context.Context, key historyKey) (err error) {
	// Most resumed watchers have missed nothing, and need neither a slot nor memory to learn that.
	if store := c.hub.store; store.IsKnownUnchanged([]byte(key.keys.start), []byte(key.keys.end), c.span.first, c.span.last) && c.span.first >= store.CompactedRevision() {
		return nil
	}
	if c.page, c.hasRead, err = c.hub.loadHistoryPage(ctx, key, c.span); err != nil {
		return err
	}
	c.events = append(c.events, c.page.selectEvents(c.span)...)
	if c.page.span.last < c.span.last {
		c.span.last, c.isBeforeLargeRevision = c.page.span.last, c.page.isBeforeLargeRevision
	}
	return nil
}

func (c *collector) reset() {
	c.scratch.release()
	*c = collector{hub: c.hub, events: clearForReuse(c.events), indexes: clearForReuse(c.indexes)}
}

func clearForReuse[Element any](buffer []Element) []Element {
	if cap(buffer) > maxReusedCapacity {
		return nil
	}
	clear(buffer)
	return buffer[:0]
}
