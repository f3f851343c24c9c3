package watch

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// finalDispatchTimeout bounds the wait of an ending stream for the events that precede a rotation.
const finalDispatchTimeout = time.Second

// AccessChecker belongs to a Connection whose Send fails once its caller has lost access.
type AccessChecker interface {
	// CheckTokenKey returns the error that ends the stream if the key of its token was replaced.
	CheckTokenKey() error
	// GetRotationRevision returns the last revision before the key of its token was replaced, or 0 if none is known.
	GetRotationRevision() int64
	// MayResume reports whether cause is a loss of access after which the caller may still watch [key, rangeEnd).
	MayResume(cause error, key, rangeEnd []byte) bool
	// MayBeResuming reports whether a change of the token key has just ended streams. Their watches then resume without resumedFilter.
	MayBeResuming() bool
}

// tokenKeyPeriod covers the revisions that were published under one token key.
type tokenKeyPeriod struct {
	keyID        uint32
	getKeyID     func() uint32
	lastRevision atomic.Int64
	// ctx ends with the first batch under another key.
	ctx    context.Context
	cancel context.CancelFunc
}

// TrackTokenKey must precede any stream with an AccessChecker. The result of getKeyID must change before later events are published.
func (h *Hub) TrackTokenKey(getKeyID func() uint32) {
	h.startKeyPeriod(getKeyID, h.window.Load().revision)
}

func (h *Hub) startKeyPeriod(getKeyID func() uint32, revision int64) {
	period := &tokenKeyPeriod{keyID: getKeyID(), getKeyID: getKeyID}
	period.lastRevision.Store(revision)
	period.ctx, period.cancel = context.WithCancel(context.Background())
	h.keyPeriod.Store(period)
}

func (h *Hub) advanceKeyPeriod(revision int64) {
	switch period := h.keyPeriod.Load(); {
	case period == nil:
	case period.keyID == period.getKeyID():
		period.lastRevision.Store(revision)
	default:
		h.startKeyPeriod(period.getKeyID, revision)
		period.cancel()
	}
}

// followKeyPeriod ends an idle stream at the first write after a rotation, before a compaction can pass its final progress.
func (s *stream) followKeyPeriod() error {
	period := s.hub.keyPeriod.Load()
	if s.connection.Access == nil || period == s.keyPeriod {
		return nil
	}
	if err := s.connection.Access.CheckTokenKey(); err != nil {
		if s.connection.TracksPositions {
			return nil // Its next progress request ends the stream, and resumedFilter passes a later compaction.
		}
		return err
	}
	s.keyPeriod, s.stopKeyWakeup = period, context.AfterFunc(period.ctx, func() { wakeup.Notify(s.wakeup) })
	return nil
}

// sendFinalProgress notifies only the watchers that would otherwise resume at a compacted revision, because they have
// not requested it. It covers no revision after the replacement of the token's key, and no key that the caller may no longer read.
func (s *stream) sendFinalProgress(ctx context.Context, cause error) {
	// clientv3 would take the notification for the last fragment of an incomplete response.
	if s.keyPeriod == nil || s.hasIncompleteResponse {
		return
	}
	// A member that catches up publishes the writes before and after a rotation in one batch, which keyPeriod excludes.
	rotationRevision := s.connection.Access.GetRotationRevision()
	s.hub.waitForWindow(ctx, rotationRevision)
	permittedRevision := max(s.keyPeriod.lastRevision.Load(), rotationRevision)
	revision, compactedRevision := min(s.hub.window.Load().revision, permittedRevision), s.hub.store.CompactedRevision()
	if revision < s.sentRevision {
		return // The client would get events twice.
	}
	for _, unsent := range s.deliveries {
		s.markPending(unsent.watcher, unsent.span)
	}
	for _, w := range s.watchers {
		if w.isStopped || w.minResumeRevision >= compactedRevision {
			continue
		}
		progress := s.limitToDelivered(w, revision)
		if progress+1 < compactedRevision || !s.connection.Access.MayResume(cause, []byte(w.group.keys.start), []byte(w.group.keys.end)) {
			continue
		}
		if s.send(Response{Revision: progress, IsFinalProgress: true, watchID: w.id}) != nil {
			return
		}
	}
}

// waitForWindow waits up to finalDispatchTimeout until the window includes revision.
func (h *Hub) waitForWindow(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, finalDispatchTimeout)
	defer cancel()
	for current := h.window.Load(); current.revision < revision; current = h.window.Load() {
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return
		}
	}
}

func (s *stream) limitToDelivered(w *watcher, revision int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.pending.isEmpty() {
		return revision
	}
	return min(revision, w.pending.first-1)
}
