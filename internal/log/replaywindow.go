package log

import (
	"context"
	"errors"
	"time"
)

const (
	minReplayWindow, initialReplayWindow = 2, 16
	// targetReplayLatency keeps the downloads of a replay far below requestTimeout.
	targetReplayLatency = 2 * time.Second
)

// replayWindow adapts the downloads of entries that the group did not race for to the link. On a slow
// one, concurrent downloads delay each other until all are hedged, and then until all time out.
type replayWindow struct {
	// size is how far above the committed prefix such entries are fetched.
	size uint64
	// The last download took latency. answeredSentAt is the latest send time of a finished one.
	latency, answeredSentAt time.Duration
}

func (w *replayWindow) observeResult(result fetchResult) {
	switch {
	case errors.Is(result.err, context.DeadlineExceeded):
		w.size = max(w.size/2, minReplayWindow)
	case result.err != nil, result.latency > requestTimeout: // The process was paused.
	default:
		w.latency, w.answeredSentAt = result.latency, max(w.answeredSentAt, result.SentAt)
		if result.latency > targetReplayLatency {
			w.size = max(w.size-1, minReplayWindow)
		} else {
			w.size = min(w.size+1, fetchWindow)
		}
	}
}

// isHeldByReplayWindow reports whether a GET of s would only compete with the downloads in flight.
func (p *protocol) isHeldByReplayWindow(s *slot) bool {
	w := &p.tailReader.replay
	switch {
	case s.isOccupied && p.tailReader.turn.isSuspended:
		return true
	case s.isOpen || !s.isOccupied:
		return false
	case s.fetches.inFlightCount == 0:
		return s.position > p.committed+w.size
	case s.position > p.committed+1 && w.answeredSentAt < s.fetches.lastSentAt:
		return true // No download has overtaken this one.
	default:
		return !p.isDue(s.fetches.lastSentAt + w.latency*3/2)
	}
}
