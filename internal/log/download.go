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
	if p.tree.isRegionCatchingUp() {
		return false
	}
	maxAge := p.health.getLatency.getHedgeDelay()
	if p.schedule.IsActive() {
		maxAge = min(maxAge, max(maxSpeculationTime, 2*p.health.putLatency.p5))
	}
	return !p.flow.downloads.IsLimited(p.now) && (len(s.downloads) < maxDownloadCount || p.now-s.downloads[maxDownloadCount-1] <= maxAge)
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
		for _, sentAt := range s.downloads {
			if p.flow.store.GetOverdueTime(max(sentAt, p.health.resumedAt)+dueAfter) > 0 {
				overdueCount++
			}
		}
		if s.isOccupied {
			firstSentAt, secondSentAt = min(firstSentAt, s.downloads[0]), min(secondSentAt, max(firstSentAt, s.downloads[0]))
		}
		if s.isOccupied && len(s.downloads) >= maxDownloadCount {
			hedgeSentAt = min(hedgeSentAt, s.downloads[maxDownloadCount-1])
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

// isSurplusDownload reports whether the GET of s that was sent at sentAt is neither the oldest nor the newest.
func (s *slot) isSurplusDownload(sentAt time.Duration) bool {
	return len(s.downloads) > maxDownloadCount && sentAt > s.downloads[0] && sentAt < s.downloads[len(s.downloads)-1]
}
