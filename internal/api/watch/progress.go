package watch

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// progressState tracks the progress responses that are due on a stream. Progress at revision R promises
// that every event through R was sent, and clients resume at R+1, so no later event may precede it
// either. Both hold at the end of a round of delivery, which is the only time that it is sent.
type progressState struct {
	// requestCount is the number of progress requests that await an answer.
	requestCount int
	// minRevision is the store's revision at the latest progress or create request.
	minRevision int64
	// maxStartRevision bounds the explicit start revisions, which saves a scan of the watchers.
	maxStartRevision int64
	// nextWindow is set while an answer waits for the dispatcher to reach minRevision.
	nextWindow <-chan struct{}

	// ticks is nil until a watcher asks for periodic notifications.
	ticks           <-chan time.Time
	isPeriodElapsed bool
}

// reportProgress ends a round of delivery through revision. etcd drops a progress request while a
// watcher is behind; here the answer waits until the watcher has caught up.
func (s *stream) reportProgress(revision int64, isComplete bool) error {
	s.progress.nextWindow = nil
	if s.progress.isPeriodElapsed {
		s.progress.isPeriodElapsed = false
		if err := s.sendPeriodicProgress(revision); err != nil {
			return err
		}
	}
	if s.progress.requestCount == 0 || !isComplete {
		return nil
	}
	if revision < s.progress.minRevision {
		if current := s.hub.window.Load(); current.revision == revision {
			s.progress.nextWindow = current.superseded
		} else {
			wakeup.Notify(s.wakeup)
		}
		return nil
	}
	return s.answerProgressRequests(revision)
}

// answerProgressRequests drops the requests, as etcd does, if a watcher starts after the next revision.
func (s *stream) answerProgressRequests(revision int64) error {
	requestCount := s.progress.requestCount
	s.progress.requestCount = 0
	if revision < s.progress.maxStartRevision && !s.connection.TracksPositions {
		for _, w := range s.watchers {
			if !w.acceptsProgress(revision) {
				return nil
			}
		}
	}
	response := Response{Revision: revision, watchID: invalidWatchID}
	if s.connection.ReportsCompaction {
		response.compactRevision = s.hub.store.CompactedRevision()
	}
	for range requestCount {
		if err := s.send(response); err != nil {
			return err
		}
	}
	return nil
}

// sendPeriodicProgress notifies the watchers that had no event during the last period.
func (s *stream) sendPeriodicProgress(revision int64) error {
	for _, w := range s.watchers {
		isIdle := !w.hasSentEvents
		w.hasSentEvents = false
		if w.options.progressNotify && isIdle && !w.isStopped && w.acceptsProgress(revision) && s.isCaughtUp(w, revision) {
			if err := s.send(Response{Revision: revision, watchID: w.id}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stream) isCaughtUp(w *watcher, revision int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return w.pending.isEmpty() || w.pending.first > revision
}
