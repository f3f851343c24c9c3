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
	// maxSpeculationTime applies to the frequent polls of a schedule, whose copies can themselves lengthen the hedge delay.
	maxSpeculationTime = 150 * time.Millisecond
)

// downloads holds the send times of a position's unanswered GETs for the whole object, the oldest first.
type downloads []time.Duration

func (d *downloads) remove(sentAt time.Duration) {
	if index := slices.Index(*d, sentAt); index >= 0 {
		*d = slices.Delete(*d, index, index+1)
	}
}

// mayDownloadSpeculatively reports whether a GET of s, which is not known to be occupied, may ask for the whole
// object. Otherwise it asks for the first bytes, and an entry that it finds costs a further round trip.
func (p *protocol) mayDownloadSpeculatively(s *slot) bool {
	maxAge := p.health.getLatency.getHedgeDelay()
	if p.schedule.IsActive() {
		maxAge = min(maxAge, max(maxSpeculationTime, 2*p.health.putLatency.p5))
	}
	return p.now >= p.flow.downloadsLimitedUntil && (len(s.downloads) < maxDownloadCount || p.now-s.downloads[maxDownloadCount-1] <= maxAge)
}

// measureDownloadDelay returns the queue delay of the link from the store. One overdue GET may be lost, so it takes two of an occupied position.
func (p *protocol) measureDownloadDelay() time.Duration {
	sentAt := distantFuture
	for position := p.committed + 1; position <= min(p.frontier, p.committed+logformat.ClaimWindow); position++ {
		if s := p.slots[position]; s != nil && s.isOccupied && s.entry == nil && len(s.downloads) >= maxDownloadCount {
			sentAt = min(sentAt, max(s.downloads[maxDownloadCount-1], p.health.resumedAt))
		}
	}
	delay := p.flow.store.GetOverdueTime(sentAt + p.health.getLatency.getHedgeDelay())
	if delay >= flow.CongestionDelay {
		p.flow.downloadsLimitedUntil = p.now + flow.MemoryPeriod
	}
	return delay
}

// isSurplusDownload reports whether the GET of s that was sent at sentAt is neither the oldest nor the newest for an entry that exists.
func (s *slot) isSurplusDownload(sentAt time.Duration) bool {
	return s.isOccupied && len(s.downloads) > maxDownloadCount && sentAt > s.downloads[0] && sentAt < s.downloads[len(s.downloads)-1]
}
