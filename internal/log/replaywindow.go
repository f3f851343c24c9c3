package log

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
)

const (
	minReplayWindow, initialReplayWindow = 2, 16
	// targetReplayLatency keeps the downloads of a replay far below requestTimeout.
	targetReplayLatency = 2 * time.Second
	// A download is hedged if its remainder takes slowDownloadFactor times as long as a new GET should.
	slowDownloadFactor = 2
	// Downloads whose total rate is idleLinkFactor times below the peak rate are limited by their connections, not by the link.
	idleLinkFactor = 4
	// rateSampleTime is how long a body arrives before its rate counts as that of the link.
	rateSampleTime = time.Second
)

// replayWindow adapts the downloads of entries that the group did not race for to the link. On a slow
// one, concurrent downloads delay each other until all are hedged, and then until all time out.
type replayWindow struct {
	// size is how far above the committed prefix such entries are fetched.
	size uint64
	// The last download took latency. answeredSentAt is the latest send time of a finished one.
	latency, answeredSentAt time.Duration
	// bytesPerSecond is the rate of the last large download, or 0.
	bytesPerSecond float64
	// peakBytesPerSecond is the highest such rate. Each slower download that blocked the prefix lowers it, at most by half.
	peakBytesPerSecond float64
	// Until slowUntil, the link limits the downloads, although GETs of the first bytes are fast.
	slowUntil time.Duration
	// receivedBytes is the total of all responses.
	receivedBytes int64
}

// observeRate takes the response to any GET of an undecided position.
func (w *replayWindow) observeRate(result fetchResult, isBlocking bool) {
	w.receivedBytes += int64(len(result.body))
	if len(result.body) >= flow.BulkBytes {
		w.bytesPerSecond = float64(len(result.body)) / result.latency.Seconds()
		if isBlocking {
			w.peakBytesPerSecond /= 2
		}
		w.peakBytesPerSecond = max(w.peakBytesPerSecond, w.bytesPerSecond)
	}
}

func (w *replayWindow) observeResult(result fetchResult) {
	switch {
	case errors.Is(result.err, context.DeadlineExceeded), len(result.body) >= flow.BulkBytes && result.latency > requestTimeout:
		w.size = max(w.size/2, minReplayWindow)
	case result.err != nil, result.latency > requestTimeout: // The process was paused.
	case result.isPrefixOnly && result.SentAt < w.slowUntil:
	default:
		w.latency, w.answeredSentAt = result.latency, max(w.answeredSentAt, result.SentAt)
		if result.latency > targetReplayLatency {
			w.size = max(w.size-1, minReplayWindow)
		} else {
			w.size = min(w.size+1, fetchWindow)
		}
	}
}

// observeBlockingDownload takes the progress of the entry that blocks the prefix. Small entries grow the window, and large ones
// after them can then share the link for minutes. Those far ahead are cancelled early, while little of them has arrived.
func (p *protocol) observeBlockingDownload(blocking download) {
	w := &p.tailReader.replay
	if blocking.receivedAt-blocking.startedAt < rateSampleTime {
		return
	}
	w.slowUntil = blocking.receivedAt + targetReplayLatency
	if w.size == minReplayWindow || blocking.estimateRemainingSeconds() < requestTimeout.Seconds() {
		return
	}
	w.size, p.tailReader.readAhead = minReplayWindow, min(p.tailReader.readAhead, minReplayWindow)
	for position := p.committed + w.size + 1; position <= p.committed+fetchWindow; position++ {
		if s := p.slots[position]; s != nil && !s.isOpen {
			for index, d := range s.downloads {
				s.downloads[index].isAbandoned = d.hasBytes() && d.receivedBytes < d.totalBytes/2
			}
		}
	}
}

func (p *protocol) isReplayLimitedByLink() bool {
	return p.frontier > p.committed+minReplayWindow && !p.isDue(p.tailReader.replay.slowUntil)
}

// isHeldByReplayWindow reports whether a GET of s would only compete with the downloads in flight.
func (p *protocol) isHeldByReplayWindow(s *slot) bool {
	w := &p.tailReader.replay
	switch {
	case s.isOccupied && p.tailReader.turn.isPaused:
		return true
	case p.isReceiving(s):
		return true
	case s.isOpen, !s.isOccupied:
		return false
	case s.fetches.inFlightCount == 0:
		return s.position > p.committed+w.size
	case s.position > p.committed+1 && w.answeredSentAt < s.fetches.lastSentAt:
		return true // No download has overtaken this one.
	default:
		return !p.isDue(s.fetches.lastSentAt + w.latency*3/2)
	}
}

// isReceiving reports whether a download of s is under way that another GET is unlikely to overtake. Only the entry
// that blocks the prefix gets one: if its bytes have stopped, or arrive much more slowly than those of a new GET should.
func (p *protocol) isReceiving(s *slot) bool {
	if s.position > p.committed+1 {
		return slices.ContainsFunc(s.downloads, download.hasBytes)
	}
	return slices.ContainsFunc(s.downloads, func(d download) bool {
		return p.isProgressing(d) && d.estimateRemainingSeconds() <= slowDownloadFactor*float64(d.estimateTotalBytes())/p.estimateDownloadRate()
	})
}

// isProgressing reports whether bytes of d have arrived recently, and d is not being cancelled.
func (p *protocol) isProgressing(d download) bool {
	return d.hasBytes() && !d.isAbandoned && !p.isDue(d.receivedAt+max(p.health.getLatency.getHedgeDelay(), (d.receivedAt-d.startedAt)/2))
}

// estimateDownloadRate returns the bytes per second that a new GET should receive.
func (p *protocol) estimateDownloadRate() float64 {
	w, totalRate := &p.tailReader.replay, 0.0
	for position := p.committed + 1; position <= p.committed+fetchWindow; position++ {
		if s := p.slots[position]; s != nil {
			for _, d := range s.downloads {
				if d.hasBytes() && p.now > d.sentAt {
					totalRate += float64(d.receivedBytes) / (p.now - d.sentAt).Seconds()
				}
			}
		}
	}
	if totalRate*idleLinkFactor < w.peakBytesPerSecond {
		return w.peakBytesPerSecond
	}
	return cmp.Or(w.bytesPerSecond, slowTransferRate)
}

// abandonSlowHedges precedes a further GET of s. Of the progressing downloads, it retains only the one with the most bytes.
// So repeated hedges take no more of a slow link than one does, and cannot keep the entry from arriving.
func (p *protocol) abandonSlowHedges(s *slot) {
	var retained *download
	for index := range s.downloads {
		if d := &s.downloads[index]; p.isProgressing(*d) && (retained == nil || d.receivedBytes > retained.receivedBytes) {
			retained = d
		}
	}
	for index := range s.downloads {
		d := &s.downloads[index]
		d.isRetained = d == retained
		d.isAbandoned = d.isAbandoned || !d.isRetained && p.isProgressing(*d)
	}
}
