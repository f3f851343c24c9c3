package log

import (
	"errors"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// This file tells a lost race from a failing store, on stores that reject or delay the losers.
// It affects only health and pacing: a rejected claim says nothing of its position.

// observeClaimResponse reports whether the response to a claim shows that the store works.
func (p *protocol) observeClaimResponse(result claimResult) (isAnswer bool) {
	health, position := &p.health, result.entry.Position
	switch s := p.slots[position]; {
	case errors.Is(result.err, objectstore.ErrExists):
		isLockWait := pacing.IsLockWait(result.latency, health.raceTime.p95)
		if isLockWait && (s != nil && s.entry == nil || p.now-result.latency < health.slowRaceEndedAt) {
			break // The winner was late too, as in a stall of the store.
		}
		if health.losses.ObserveLoss(isLockWait); isLockWait && health.losses.IsOftenObstructed() {
			health.unansweredCount = 0
			return true // Its latency would postpone every hedge.
		}
	case !errors.Is(result.err, objectstore.ErrConflict):
	case position <= p.committed || s != nil && s.entry != nil:
		p.observeRejectedLoser()
		return true
	case s != nil && len(s.claimedBatchIDs) > 1:
		// Another claim may be the cause, which observeRace will know.
		s.isRejected = true
		return false
	}
	if isAnswer = health.observeResponse(&health.putLatency, result.latency, result.err, p.now); isAnswer && p.now-result.latency >= health.resumedAt {
		p.flow.store.ObserveUpload(logformat.EstimateEncodedBytes(result.entry.Batches), result.latency, p.now)
	}
	return isAnswer
}

// observeRace takes s, which has just been decided.
func (p *protocol) observeRace(s *slot) {
	if !s.isOpen || p.isForeign(s.entry.ClaimantID) {
		return
	}
	if pacing.IsLockWait(p.now-s.openedAt, p.health.raceTime.p95) {
		p.health.slowRaceEndedAt = p.now
	}
	p.health.raceTime.observe(p.now - s.openedAt)
	if s.isRejected {
		p.observeRejectedLoser()
		p.writes.observeClaimResult(true, nil)
	}
}

func (p *protocol) observeRejectedLoser() {
	p.health.losses.ObserveLoss(true)
	p.health.unansweredCount = 0
}
