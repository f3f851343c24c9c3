package log

import (
	"context"

	"github.com/nilvane/tailrace/internal/log/pacing"
)

// confirmation is a check of the store that must pass before a response decides a position.
type confirmation struct {
	position uint64
	// accept uses the response. Its slot is undecided and pinned.
	accept func(s *slot)
}

// mayFollowTruncation reports whether the group has raced for s, and a response for it may
// follow the position's commit by more than tailTimeout. If the collector has missed this member's
// pin, the response may then describe an object that a late PUT created after the truncation.
func (p *protocol) mayFollowTruncation(s *slot) bool {
	return s.isOpen && (!p.tail.isVerified || p.tail.expiredAt > s.openedAt)
}

// confirm leaves s occupied, so that it is fetched again if the check gets no answer.
func (p *protocol) confirm(s *slot, request confirmation) {
	request.position = s.position
	s.isOccupied, s.fetchAt = true, p.now+2*pacing.ComputeBackoff(p.health.getLatency.getHedgeDelay(), max(s.fetches.count, 1))
	p.effects.confirmations = append(p.effects.confirmations, request)
}

// runConfirmation reads the retirement marker after the response. No object is removed before its segment has one.
func (l *Log) runConfirmation(ctx context.Context, request confirmation) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	segment := request.position / l.config.SegmentSize
	isRetired, err := l.config.Pins.HasRetirementMarker(ctx, segment)
	if err != nil {
		return
	}
	l.enqueueInput(func(p *protocol) {
		if isRetired {
			p.handlePinResult(segment, false)
		}
		if s := p.slots[request.position]; s != nil && s.entry == nil && p.pins.isPinned(s.position) {
			request.accept(s)
		}
	})
}
