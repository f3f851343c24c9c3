// Package watch delivers the store's events to watchers, with the semantics of etcd's Watch service.
//
// The apply goroutine passes each committed batch to the Hub and returns at once. One dispatcher
// goroutine matches the batch against an index of key ranges, records in each affected watcher the
// revisions that it has yet to receive, and appends the batch to a window of recent events. A round
// of each stream then reads its watchers' events from that window or, if they are older, from
// the store's history. Live, resuming and slow watchers therefore all take the same path.
package watch

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Options tunes a Hub. A zero field selects its default.
type Options struct {
	// WindowBytes is the amount of recent events kept in memory. The default is 64 MiB.
	WindowBytes int
	// ResponseBytes is the size from which a response takes no further revision. A blocked stream
	// holds one response. The default is 256 KiB.
	ResponseBytes int
	// MaxWholeBytes is the size above which a revision's events are not held in memory at once.
	// The default is 4 MiB.
	MaxWholeBytes int
	// MaxHistoryReads limits concurrent reads of the store, so that many resuming watchers leave
	// CPU time for other requests. The default is a quarter of GOMAXPROCS, and at least 2.
	MaxHistoryReads int
}

// Statistics describes the load on a Hub.
type Statistics struct {
	StreamCount, WatcherCount int64
	// SentEventCount and HistoryReadCount are totals since the Hub was created.
	SentEventCount, HistoryReadCount int64
}

// Hub connects the events of one store to its watchers. It is safe for concurrent use.
type Hub struct {
	store   *mvcc.Store
	options Options

	backlogMutex sync.Mutex
	backlog      []mvcc.Event // published, but not yet dispatched
	backlogBytes int
	backlogReady chan struct{}

	// indexMutex guards index, and is held while window is replaced. A new watcher thus gets the
	// revisions of the current window as its pending span, and all later ones from the dispatcher.
	indexMutex sync.Mutex
	index      index
	window     atomic.Pointer[window]

	// keyPeriod is nil before TrackTokenKey.
	keyPeriod atomic.Pointer[tokenKeyPeriod]

	compactionPeriod atomic.Pointer[compactionPeriod]

	historyReadSlots chan struct{}
	history          historyCache

	largeMutex     sync.Mutex
	largeRevisions map[largeRevisionKey]*largeRevision

	streamCount, watcherCount, sentEventCount, historyReadCount atomic.Int64

	lifetime   context.Context
	cancel     context.CancelFunc
	dispatcher sync.WaitGroup
}

// NewHub starts a Hub at the current revision of store. Every later commit must reach Publish.
func NewHub(store *mvcc.Store, options Options) *Hub {
	options.WindowBytes = cmp.Or(options.WindowBytes, 64<<20)
	options.ResponseBytes = cmp.Or(options.ResponseBytes, 256<<10)
	options.MaxWholeBytes = cmp.Or(options.MaxWholeBytes, 4<<20)
	options.MaxHistoryReads = cmp.Or(options.MaxHistoryReads, max(2, runtime.GOMAXPROCS(0)/4))
	h := &Hub{
		store:            store,
		options:          options,
		backlogReady:     make(chan struct{}, 1),
		index:            newIndex(),
		history:          historyCache{lists: map[historyKey][]pageReference{}},
		largeRevisions:   map[largeRevisionKey]*largeRevision{},
		historyReadSlots: make(chan struct{}, options.MaxHistoryReads),
	}
	h.window.Store(newEmptyWindow(store.Revision()))
	h.startCompactionPeriod(time.Time{})
	h.lifetime, h.cancel = context.WithCancel(context.Background())
	h.dispatcher.Go(h.runDispatcher)
	return h
}

// Close stops the Hub. Calls of Serve and WaitForEvents then return rpctypes.ErrGRPCStopped.
func (h *Hub) Close() {
	h.cancel()
	h.dispatcher.Wait()
}

// GetStatistics returns the current counters.
func (h *Hub) GetStatistics() Statistics {
	return Statistics{
		StreamCount:      h.streamCount.Load(),
		WatcherCount:     h.watcherCount.Load(),
		SentEventCount:   h.sentEventCount.Load(),
		HistoryReadCount: h.historyReadCount.Load(),
	}
}

// Publish queues the events of a committed batch: whole revisions in order. It does not wait for
// any watcher. The events must not be modified afterwards.
func (h *Hub) Publish(events []mvcc.Event) {
	if len(events) == 0 {
		return
	}
	h.advanceKeyPeriod(events[len(events)-1].Kv.ModRevision)
	size := estimateSize(events)
	h.backlogMutex.Lock()
	if h.backlogBytes > h.options.WindowBytes {
		// The dispatcher is far behind. It will notice the gap and refer watchers to the history.
		h.backlog, h.backlogBytes = nil, 0
	}
	h.backlog = append(h.backlog, events...)
	h.backlogBytes += size
	h.backlogMutex.Unlock()
	wakeup.Notify(h.backlogReady)
}

func (h *Hub) runDispatcher() {
	for {
		select {
		case <-h.lifetime.Done():
			return
		case <-h.backlogReady:
		}
		h.backlogMutex.Lock()
		changes := h.backlog
		h.backlog, h.backlogBytes = nil, 0
		h.backlogMutex.Unlock()

		// A batch that was committed before NewHub may be published after it.
		dispatchedRevision := h.window.Load().revision
		changes = slices.DeleteFunc(changes, func(change mvcc.Event) bool {
			return change.Kv.ModRevision <= dispatchedRevision
		})
		if changes = h.skipGap(changes); len(changes) > 0 {
			startFanOut(h.dispatch(newSegment(newEntries(changes), estimateSize(changes))))
		}
	}
}

// dispatch marks the watchers of batch, publishes the next window and returns the streams that need a round.
func (h *Hub) dispatch(batch *segment) (streams []*stream) {
	keyOrder := batch.getKeyOrder()
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	previous := h.window.Load()

	var groups []*group
	var span revisionSpan
	matchGroup := func(g *group) {
		if g.matched.isEmpty() {
			groups = append(groups, g)
		}
		g.matched = g.matched.extend(span)
	}
	base := previous
	if span = (revisionSpan{first: previous.revision + 1, last: batch.revisions.first - 1}); !span.isEmpty() {
		h.index.visitAll(matchGroup)
		base = newEmptyWindow(span.last)
	}
	for _, index := range batch.rangeIndexes {
		event := batch.events[index]
		span = revisionSpan{first: event.revision, last: event.revision}
		h.index.visitOverlapping(event.event.deletion.keys, matchGroup)
	}
	h.index.visitMatching(keyOrder, func(g *group, matches []keyedEvent) {
		first, last := matches[0].index, matches[0].index
		if len(matches) > maxScanEvents { // A span may be too wide, and overlapping ranges must not cost their number times that of the events.
			first, last, matches = 0, int32(len(batch.events)-1), matches[:1]
		}
		for _, match := range matches[1:] {
			first, last = min(first, match.index), max(last, match.index)
		}
		span = revisionSpan{first: batch.events[first].revision, last: batch.events[last].revision}
		matchGroup(g)
	})

	for _, g := range groups {
		for _, w := range g.watchers {
			if w.stream.markPending(w, g.matched) && w.stream.wakeupRevision != batch.revisions.last {
				w.stream.wakeupRevision = batch.revisions.last
				streams = append(streams, w.stream)
			}
		}
		g.lastRevision, g.matched = g.matched.last, revisionSpan{}
	}
	h.window.Store(base.extend(batch, h.options.WindowBytes))
	close(previous.superseded)
	return streams
}

func (h *Hub) addWatcher(w *watcher, keys keyRange) {
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	h.index.add(w, keys)
	if len(w.group.watchers) == 1 {
		w.group.lastRevision = h.window.Load().revision
	}
	w.stream.markPending(w, revisionSpan{first: w.startRevision, last: w.group.lastRevision})
	h.watcherCount.Add(1)
}

func (h *Hub) removeWatcher(w *watcher) {
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	h.index.remove(w)
	h.watcherCount.Add(-1)
}
