package watch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"weak"

	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxMessageBytes is gRPC's limit.
const maxMessageBytes = math.MaxInt32 - envelopeBytes

// errPageChanged ends a stream whose response has a length that no longer
// holds, because a compaction removed previous values. The client resumes.
var errPageChanged = errors.New("watch: a compaction changed a large revision while it was being sent")

// largeRevision is a revision whose events exceed Options.MaxWholeBytes for a
// watcher. It is sent a page at a time: as fragments if the watcher allows
// them, and otherwise as the parts of one response, because a client that
// resumes after the first of two responses would miss the second.
//
// Watchers with the same key share it, and so the reads and the encodings.
type largeRevision struct {
	hub *Hub
	key largeRevisionKey
	// userCount is guarded by Hub.largeMutex.
	userCount int

	// mutex guards pages, which grows until its last element has no next.
	mutex sync.Mutex
	pages []pageRecord
}

type largeRevisionKey struct {
	revision int64
	keys     keyRange
	options  watcherOptions
}

// pageRecord holds what is needed to read a page again after it is collected.
type pageRecord struct {
	next      *mvcc.EventCursor
	byteCount int
	cached    weak.Pointer[expansion]
}

func (h *Hub) acquireLargeRevision(w *watcher, revision int64) *largeRevision {
	key := largeRevisionKey{revision, w.group.keys, watcherOptions{
		noPut: w.options.noPut, noDelete: w.options.noDelete, withPrevKV: w.options.includesPrevKV(revision),
	}}
	h.largeMutex.Lock()
	defer h.largeMutex.Unlock()
	if h.largeRevisions[key] == nil {
		h.largeRevisions[key] = &largeRevision{hub: h, key: key}
	}
	h.largeRevisions[key].userCount++
	return h.largeRevisions[key]
}

func (r *largeRevision) release() {
	r.hub.largeMutex.Lock()
	defer r.hub.largeMutex.Unlock()
	if r.userCount--; r.userCount == 0 {
		delete(r.hub.largeRevisions, r.key)
	}
}

// loadPage returns a page whose predecessors have been loaded. The page is nil
// if needsEvents is false and its record is known.
func (r *largeRevision) loadPage(ctx context.Context, index int, needsEvents bool) (page *expansion, record pageRecord, err error) {
	for mustRepeat := true; mustRepeat; mustRepeat = waitAfterFailedFetch(ctx, err) {
		page, record, err = r.tryLoadPage(ctx, index, needsEvents)
	}
	return page, record, err
}

func (r *largeRevision) tryLoadPage(ctx context.Context, index int, needsEvents bool) (page *expansion, record pageRecord, err error) {
	// The wait for memory is outside mutex, so that one connection delays no other.
	release, err := r.hub.reserveRead(ctx)
	if err != nil {
		return nil, record, err
	}
	defer release()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isKnown := index < len(r.pages)
	if isKnown {
		record = r.pages[index]
		if page = record.cached.Value(); page != nil || !needsEvents {
			return page, record, nil
		}
	}
	query := mvcc.EventQuery{FromRevision: r.key.revision, ToRevision: r.key.revision, SplitBytes: r.hub.options.MaxWholeBytes / 4}
	if index > 0 {
		query.After = r.pages[index-1].next
	}
	result, events, err := r.hub.readHistory(query, r.key.keys, r.key.options)
	if err != nil {
		return nil, record, err
	}
	page = &expansion{events: events}
	loaded := pageRecord{next: result.Cursor, byteCount: events.Len(), cached: weak.Make(page)}
	switch {
	case !isKnown:
		r.pages = append(r.pages, loaded)
	case loaded.byteCount != record.byteCount || (loaded.next == nil) != (record.next == nil):
		return nil, record, errPageChanged
	default:
		r.pages[index].cached = loaded.cached
	}
	return page, r.pages[index], nil
}

// measure returns the encoded size of the events and the number of pages. It stops above limit.
func (r *largeRevision) measure(ctx context.Context, limit int) (byteCount, pageCount int, err error) {
	for isLast := false; !isLast && byteCount <= limit; pageCount++ {
		_, record, err := r.loadPage(ctx, pageCount, false)
		if err != nil {
			return 0, 0, err
		}
		byteCount, isLast = byteCount+record.byteCount, record.next == nil
	}
	return byteCount, pageCount, nil
}

// deliverLargeRevision sends w's events at revision.
func (s *stream) deliverLargeRevision(ctx context.Context, w *watcher, revision int64) error {
	if s.connection.refusesLargeRevisions {
		return LargeRevisionError{revision}
	}
	large := s.hub.acquireLargeRevision(w, revision)
	defer large.release()
	limit := maxMessageBytes
	if w.options.fragment {
		limit = math.MaxInt
	}
	totalBytes, pageCount, err := large.measure(ctx, limit)
	if errors.Is(err, mvcc.ErrCompacted) {
		return s.stopCompactedWatcher(w)
	}
	if err != nil {
		return err
	}
	if totalBytes > limit {
		// No gRPC message can hold it. After a compaction error, clients list again.
		s.stopWatcher(w)
		return s.send(Response{
			watchID: w.id, canceled: true, compactRevision: revision + 1,
			cancelReason: fmt.Sprintf("tailrace: the events of revision %d exceed 2 GiB; watch with fragment or without prev_kv", revision),
		})
	}
	for index, sentBytes := 0, 0; index < pageCount && sentBytes < totalBytes; index++ {
		page, record, err := large.loadPage(ctx, index, true)
		if errors.Is(err, mvcc.ErrCompacted) {
			err = errPageChanged
		}
		if err != nil {
			return err
		}
		isFirst := sentBytes == 0
		sentBytes += record.byteCount
		release := s.holdEvents(page.events)
		if w.options.fragment {
			err = s.sendEvents(w, page.events, revision, sentBytes < totalBytes)
		} else if len(page.events) > 0 {
			err = s.sendPart(w, page.events, revision, responsePart{totalEventBytes: totalBytes, continues: !isFirst, hasNext: sentBytes < totalBytes})
		}
		if release(); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) sendPart(w *watcher, events mem.BufferSlice, revision int64, part responsePart) error {
	w.hasSentEvents = true
	s.hub.sentEventCount.Add(int64(len(events)))
	return s.send(Response{Revision: revision, watchID: w.id, events: events, part: part})
}
