package watch

import (
	"context"
	"errors"

	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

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
	for _, d := range s.deliveries {
		if d.watcher.isStopped {
			continue
		}
		rest, err := s.deliver(ctx, d.watcher, d.span)
		if err != nil {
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

// deliver sends w's events in a prefix of span, and returns the rest of span.
func (s *stream) deliver(ctx context.Context, w *watcher, span revisionSpan) (rest revisionSpan, err error) {
	// A client that does not read must not be given more, on any of its streams.
	if account := &s.client.Responses; !account.IsWithinShare() {
		if err := account.Reserve(ctx, 1); err != nil {
			return revisionSpan{}, err
		}
		account.Release(1)
	}
	c := &s.collector
	defer c.reset()
	err = c.collect(ctx, w, span)
	if errors.Is(err, mvcc.ErrCompacted) {
		return revisionSpan{}, s.stopCompactedWatcher(w)
	}
	if err != nil {
		return revisionSpan{}, err
	}
	rest = revisionSpan{first: c.span.last + 1, last: span.last}
	release := func() {}
	if c.hasRead {
		release = s.holdEvents(c.events)
	}
	err = s.sendEvents(w, c.events, c.span.last, false)
	if release(); err == nil && c.isBeforeLargeRevision {
		err = s.deliverLargeRevision(ctx, w, rest.first)
		if rest.first++; w.isStopped {
			rest = revisionSpan{}
		}
	}
	return rest, err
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
