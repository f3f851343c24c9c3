package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// Every probe or poll that is in flight when an entry appears downloads it. This file bounds those copies.

const (
	// maxDownloadCount GETs of a whole entry may be in flight on congested links: the oldest, and one hedge.
	maxDownloadCount = 2
	// More than maxOverdueCount overdue GETs are not all lost.
	maxOverdueCount = 4
	// maxSpeculationTime applies to the frequent polls of a schedule, whose copies can themselves lengthen the hedge delay.
	maxSpeculationTime = 150 * time.Millisecond
)

// download is an unanswered GET for a whole object.
type download struct {
	sentAt time.Duration
	// Its first bytes arrived at startedAt. At receivedAt it had receivedBytes of totalBytes, as for objectstore.ProgressFunc.
	startedAt, receivedAt     time.Duration
	receivedBytes, totalBytes int64
	// isAbandoned has the request cancelled. isRetained keeps it from being cancelled as surplus.
	isAbandoned, isRetained bool
}

// downloads are those of one position, the oldest first.
type downloads []download

func (d *downloads) find(sentAt time.Duration) int {
	return slices.IndexFunc(*d, func(other download) bool { return other.sentAt == sentAt })
}

func (d *downloads) remove(sentAt time.Duration) {
	if index := d.find(sentAt); index >= 0 {
		*d = slices.Delete(*d, index, index+1)
	}
}

func (d download) hasBytes() bool { return d.receivedBytes > 0 }

// estimateTotalBytes assumes that half of a body of unknown size has arrived, so that only its rate decides on a hedge.
func (d download) estimateTotalBytes() int64 {
	if d.totalBytes < 0 {
		return 2 * d.receivedBytes
	}
	return d.totalBytes
}

// estimateRemainingSeconds requires hasBytes.
func (d download) estimateRemainingSeconds() float64 {
	return (d.receivedAt - d.startedAt).Seconds() * float64(d.estimateTotalBytes()-d.receivedBytes) / float64(d.receivedBytes)
}

func (p *protocol) handleDownloadProgress(request fetchRequest, receivedAt time.Duration, receivedBytes, totalBytes int64) {
	s := p.slots[request.Position]
	if s == nil {
		return
	}
	// GETs of one step share their send time, and a mirror may read two copies.
	if index := s.downloads.find(request.SentAt); index >= 0 && receivedBytes > s.downloads[index].receivedBytes {
		d := &s.downloads[index]
		if !d.hasBytes() {
			d.startedAt = receivedAt
		}
		d.receivedAt, d.receivedBytes, d.totalBytes = receivedAt, receivedBytes, totalBytes
		// A hedge that is behind another download, or outlasts one, does not determine when the entry arrives.
		isBehind := slices.ContainsFunc(s.downloads, func(other download) bool { return other.isRetained && other.receivedBytes > receivedBytes })
		if s.position == p.committed+1 && !s.isOpen && s.entry == nil && !s.isConfirming && !isBehind {
			p.observeBlockingDownload(*d)
		}
	}
}

// mayDownloadSpeculatively reports whether a GET of s, which is not known to be occupied, may ask for the whole
// object. Otherwise it asks for the first bytes, and an entry that it finds costs a further round trip.
func (p *protocol) mayDownloadSpeculatively(s *slot) bool {
	if p.tree.isRegionCatchingUp() || slices.ContainsFunc(s.downloads, download.hasBytes) {
		return false
	}
	maxAge := p.health.getLatency.getHedgeDelay()
	if p.schedule.IsActive() {
		maxAge = min(maxAge, max(maxSpeculationTime, 2*p.health.putLatency.p5))
	}
	return !p.flow.downloads.IsLimited(p.now) && (len(s.downloads) < maxDownloadCount || p.now-s.downloads[maxDownloadCount-1].sentAt <= maxAge)
}

// measureDownloadDelay returns the queue delay of the link from the store. One overdue GET may be lost, so it takes two
// of an occupied position. Once downloads are limited to one of each foreign entry, any two count.
func (p *protocol) measureDownloadDelay() time.Duration {
	isContended, dueAfter := p.hasForeignClaimants(), p.health.getLatency.getHedgeDelay()
	// The two oldest downloads of different positions, and the oldest hedge.
	firstSentAt, secondSentAt, hedgeSentAt, overdueCount := distantFuture, distantFuture, distantFuture, 0
	for position := p.committed + 1; position <= p.committed+logformat.ClaimWindow; position++ {
		s := p.slots[position]
		if s == nil || s.entry != nil || len(s.downloads) == 0 {
			continue
		}
		for _, d := range s.downloads {
			if p.flow.store.GetOverdueTime(max(d.sentAt, p.health.resumedAt)+dueAfter) > 0 {
				overdueCount++
			}
		}
		if s.isOccupied {
			firstSentAt, secondSentAt = min(firstSentAt, s.downloads[0].sentAt), min(secondSentAt, max(firstSentAt, s.downloads[0].sentAt))
		}
		if s.isOccupied && len(s.downloads) >= maxDownloadCount {
			hedgeSentAt = min(hedgeSentAt, s.downloads[maxDownloadCount-1].sentAt)
		}
	}
	if isContended && p.flow.downloads.IsLimited(p.now) {
		hedgeSentAt = min(hedgeSentAt, secondSentAt)
	}
	delay := p.flow.store.GetOverdueTime(max(hedgeSentAt, p.health.resumedAt) + dueAfter)
	// Polls can fill the link before any of them has shown that a position is occupied.
	if delay >= flow.CongestionDelay || isContended && overdueCount > maxOverdueCount {
		p.flow.downloads.ObserveQueue(p.now)
	}
	return delay
}

func (s *slot) isAbandonedDownload(sentAt time.Duration) bool {
	index := s.downloads.find(sentAt)
	return index >= 0 && s.downloads[index].isAbandoned
}

// isSurplusDownload reports whether the GET of s that was sent at sentAt is not the oldest, the newest or a retained one.
func (s *slot) isSurplusDownload(sentAt time.Duration) bool {
	if index := s.downloads.find(sentAt); index >= 0 && s.downloads[index].isRetained {
		return false
	}
	return len(s.downloads) > maxDownloadCount && sentAt > s.downloads[0].sentAt && sentAt < s.downloads[len(s.downloads)-1].sentAt
}
