package watch

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxCreationEventBytes limits what package client holds for each idle watch.
const maxCreationEventBytes = 16 << 10

// maxUncheckedEventBytes is the size up to which each stream of a connection may exceed its share.
const maxUncheckedEventBytes = 16 << 10

// delivery is a span of revisions that has left a watcher's pending span, to be sent now.
type delivery struct {
	watcher *watcher
	span    revisionSpan
}

// markPending adds to w's pending span the part of span from w's start, and reports whether there is any.
func (s *stream) markPending(w *watcher, span revisionSpan) bool {
	span.first = max(span.first, w.startRevision)
	if span.isEmpty() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.pending.isEmpty() {
		s.ready = append(s.ready, w)
	}
	w.pending = w.pending.extend(span)
	return true
}

// takeDeliveries moves everything that is pending through revision into s.deliveries. Later
// revisions stay pending; the dispatcher wakes the stream when it has published them.
func (s *stream) takeDeliveries(revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := s.ready[:0]
	for _, w := range s.ready {
		if w.pending.first <= revision {
			s.deliveries = append(s.deliveries, delivery{w, revisionSpan{w.pending.first, min(w.pending.last, revision)}})
			w.pending.first = revision + 1
		}
		if !w.pending.isEmpty() {
			remaining = append(remaining, w)
		}
	}
	clear(s.ready[len(remaining):])
	s.ready = remaining
}

// deliverRound sends at most one response of events to each watcher, so that one with a long
// backlog takes turns with the others. A round covers revisions up to that of the window at its
// start and no later one; if nothing is left over, that revision is the stream's exact progress.
func (s *stream) deliverRound(ctx context.Context) error {
	revision := s.hub.window.Load().revision
	s.takeDeliveries(revision)
	isComplete := true
	for index, d := range s.deliveries {
		if d.watcher.isStopped {
			continue
		}
		rest, err := s.deliver(ctx, d.watcher, d.span)
		if err != nil {
			s.deliveries = s.deliveries[index:] // sendFinalProgress must not cover these.
			return err
		}
		if !rest.isEmpty() {
			s.markPending(d.watcher, rest)
			isComplete = false
		}
	}
	s.deliveries = clearForReuse(s.deliveries)
	if !isComplete {
		wakeup.Notify(s.wakeup)
	}
	return s.reportProgress(revision, isComplete)
}

// waitAfterFailedFetch reports whether to repeat a read of a partial state. The watcher
// then falls behind, whereas an error would make the client create all watchers of the stream again.
func waitAfterFailedFetch(ctx context.Context, err error) (mustRepeat bool) {
	const retryDelay = 10 * time.Millisecond
	if remote, isRemote := errors.AsType[*mvcc.RemoteValuesError](err); isRemote && remote.Fetch() == nil {
		return ctx.Err() == nil
	}
	return errors.Is(err, mvcc.ErrValueUnavailable) && scheduler.System{}.Sleep(ctx, retryDelay) == nil
}

// deliver sends w's events in a prefix of span, and returns the rest of span.
func (s *stream) deliver(ctx context.Context, w *watcher, span revisionSpan) (rest revisionSpan, err error) {
	// A client that does not read must not be given more, on any of its streams.
	if account := &s.client.Responses; s.needsMemory || !account.IsWithinShare() {
		byteCount := int64(1)
		if s.needsMemory {
			byteCount += maxUncheckedEventBytes // The connection's allowance does not cover it.
		}
		if err := account.Reserve(ctx, byteCount); err != nil {
			return revisionSpan{}, err
		}
		account.Release(byteCount)
		s.needsMemory = false
	}
	c := &s.collector
	defer c.reset()
	if w.options.startsAtCreation && span.first == w.startRevision {
		if err = s.deliverCreationRevision(ctx, w); waitAfterFailedFetch(ctx, err) {
			return span, nil
		}
		return revisionSpan{first: span.first + 1, last: span.last}, err
	}
	collected, isCompacted := span, span.first < w.options.compactedRevision
	if isCompacted {
		collected.last = min(span.last, w.options.compactedRevision-1)
	}
	err = c.collect(ctx, w, collected)
	if errors.Is(err, mvcc.ErrCompacted) || isCompacted && (len(c.events) > 0 || c.isBeforeLargeRevision) {
		return revisionSpan{}, s.stopCompactedWatcher(w)
	}
	if waitAfterFailedFetch(ctx, err) {
		return span, nil
	}
	if err != nil {
		return revisionSpan{}, err
	}
	rest = revisionSpan{first: c.span.last + 1, last: span.last}
	release := func() {}
	isLarge := c.events.Len() > maxUncheckedEventBytes
	// Many streams that one revision wakes would otherwise overdraw the pool, and the transport would reset calls.
	if s.needsMemory = isLarge && s.client.Responses.IsPoolFull(); s.needsMemory {
		return span, nil
	}
	if c.hasRead || isLarge {
		release = s.holdEvents(c.events)
	}
	// The streams that one event wakes have all passed the check above. The next round waits there.
	if isLarge && s.client.Responses.IsFarBeyondShare(int64(c.events.Len())) {
		release()
		return span, nil
	}
	err = s.sendEvents(w, c.events, c.span.last, false)
	if err == nil && len(c.events) > 0 {
		w.minResumeRevision = max(span.first, c.lastEventRevision) + 1
	}
	if release(); err == nil && c.isBeforeLargeRevision {
		if err = s.deliverLargeRevision(ctx, w, rest.first); err == nil {
			w.minResumeRevision = rest.first
		}
		if rest.first++; w.isStopped {
			rest = revisionSpan{}
		}
	}
	return rest, err
}

// deliverCreationRevision serves Connection.TracksPositions.
func (s *stream) deliverCreationRevision(ctx context.Context, w *watcher) error {
	c := &s.collector
	switch err := c.collect(ctx, w, revisionSpan{first: w.startRevision, last: w.startRevision}); {
	case errors.Is(err, mvcc.ErrCompacted), c.isBeforeLargeRevision, c.events.Len() > maxCreationEventBytes:
		c.events, c.expansions, c.page = nil, nil, nil // Send can block.
		return s.send(Response{watchID: w.id})
	case err != nil || len(c.events) == 0:
		return err
	}
	return s.send(Response{Revision: w.startRevision, watchID: w.id, events: c.events})
}

// sendEvents marks the last response as a fragment too if hasMore is set.
func (s *stream) sendEvents(w *watcher, events mem.BufferSlice, revision int64, hasMore bool) error {
	for len(events) > 0 {
		count := len(events)
		if w.options.fragment {
			count = countFragmentEvents(events, s.connection.FragmentBytes)
		}
		err := s.send(Response{Revision: revision, watchID: w.id, fragment: count < len(events) || hasMore, events: events[:count]})
		if err != nil {
			return err
		}
		w.hasSentEvents = true
		s.hub.sentEventCount.Add(int64(count))
		events = events[count:]
	}
	return nil
}
