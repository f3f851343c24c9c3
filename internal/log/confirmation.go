package log

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/log/pacing"
)

// confirmation is a check of the store that must pass before a response decides a position.
type confirmation struct {
	position         uint64
	checksRetirement bool
	// The prefix must have belonged to this cluster at or after identitySince, unless that is distantPast.
	identitySince time.Duration
	// accept uses the response. Its slot is undecided and pinned.
	accept func(s *slot)
}

// mayFollowTruncation reports whether the group has raced for s, and a response for it may
// follow the position's commit by more than tailTimeout. If the collector has missed this member's
// pin, the response may then describe an object that a late PUT created after the truncation.
func (p *protocol) mayFollowTruncation(s *slot) bool {
	return s.isOpen && p.tail.hasExpiredSince(s.openedAt)
}

// findLastWriteTime returns a time by which the writes of this group in batches had begun, or distantPast if there are none.
// A deleted prefix accepts every claim, so they may be acknowledged only after a later check of the identity.
func (p *protocol) findLastWriteTime(batches []Batch) time.Duration {
	lastTime := distantPast
	for _, batch := range batches {
		if pooled := p.pool.byID[batch.ID]; pooled != nil && !pooled.isDecided && len(batch.Payload) > 0 {
			lastTime = max(lastTime, pooled.createdAt, pooled.cutAt)
		}
	}
	return lastTime
}

// acceptResponse calls accept, after a confirmation if the store's response for s needs one.
// It leaves s occupied meanwhile, so that it is fetched again if the confirmation gets no answer.
func (p *protocol) acceptResponse(s *slot, identitySince time.Duration, accept func(s *slot)) {
	if !p.checksIdentity {
		identitySince = distantPast
	}
	request := confirmation{position: s.position, checksRetirement: p.mayFollowTruncation(s), identitySince: identitySince, accept: accept}
	if !request.checksRetirement && identitySince == distantPast {
		accept(s)
		return
	}
	s.isOccupied, s.fetchAt = true, p.now+2*pacing.ComputeBackoff(p.health.getLatency.getHedgeDelay(), max(s.fetches.count, 1))
	s.isConfirming = true
	p.effects.confirmations = append(p.effects.confirmations, request)
}

// runConfirmation reads the retirement marker after the response. No object is removed before its segment has one.
func (l *Log) runConfirmation(ctx context.Context, request confirmation) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	segment := request.position / l.config.SegmentSize
	var isRetired bool
	var err error
	if request.checksRetirement {
		isRetired, err = l.config.Pins.ConfirmRetirement(ctx, segment, l.config.SegmentSize)
	}
	if err == nil && request.identitySince != distantPast {
		err = l.config.WaitForIdentity(ctx, request.identitySince)
	}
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
