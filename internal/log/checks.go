package log

import (
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// This file joins the protocol to its integrity.Checker: it translates between slots, peers
// and messages on one side, and positions and times on the other.

func (p *protocol) newChecker(config Config) *integrity.Checker {
	return integrity.NewChecker(integrity.Config{
		Position: config.Position, SegmentSize: config.SegmentSize,
		PutBudget: p.tuning.PutBudget, Logger: p.logger, Random: p.random,
		Now:              func() time.Duration { return p.now },
		IsDue:            p.isDue,
		RequestPeerCheck: func(position uint64, isConflict bool) { p.group.sendToAll(checkRequest{position, isConflict}) },
		Stop: func(c integrity.Contradiction) {
			p.failure = &objectstore.ContradictionError{Key: logformat.FormatName(c.Position), Evidence: c.Evidence, IsUnreadable: !c.IsConflict}
			p.finalMessages = []message{checkRequest{c.Position, c.IsConflict}}
		},
	})
}

// runChecks starts the checks of the store that are due, and acts on their conclusions.
func (p *protocol) runChecks() {
	// Scans and audits read whole entries, so they wait for the end of a replay that fills the link. A scan would be too old by then.
	isLinkFull := p.isReplayLimitedByLink()
	if p.checker.CheckTail(p.health.isSilent(p.now) || isLinkFull) {
		// The probes so far prove nothing, and must be repeated.
		p.barriers.repeatProbes()
		p.tailReader.lastPollAt = distantPast
	}
	if p.checker.IsNextEntryMissing() && p.checker.ResolveMissingEntry(p.group.countWitnesses(p.committed+1)) {
		p.refuteWitnesses()
	}
	p.checker.ScheduleAudits(p.tree.countGroupMembers(), p.health.isFailing(p.now) || isLinkFull)
	if p.checker.UpdatePins(); p.checker.IsTruncated() {
		p.failure = ErrTruncated
	}
}

// refuteWitnesses discards every statement that an undecided position is occupied. A true one costs a 412 to learn again.
func (p *protocol) refuteWitnesses() {
	p.logger.Error("ignoring a report of a committed log position, because nothing in the store confirms it",
		"key", logformat.FormatName(p.committed+1), "reported_position", p.occupiedThrough)
	p.group.refuteWitnesses(p.committed + 1)
	p.occupiedThrough, p.frontier = p.committed, p.committed
	for position, s := range p.slots {
		if s.entry == nil {
			s.isOccupied, s.announcement, s.hasObjectPrefix = false, nil, false
		}
		if s.isOpen {
			p.frontier = max(p.frontier, position)
		}
	}
	p.opener.highestOpen = min(p.opener.highestOpen, p.frontier)
	p.barriers.repeatProbes()
}

// handleSelfTestResult takes only an overwritten object as evidence. Any other lasting error makes the member try a write of the log.
func (p *protocol) handleSelfTestResult(err error) {
	var contradiction *objectstore.ContradictionError
	switch {
	case errors.As(err, &contradiction):
		p.failure, p.finalMessages = contradiction, []message{checkRequest{isConflict: true}}
	case p.checker.HandleSelfTestResult(err == nil):
		p.logger.Warn("cannot test the object store's create-only PUTs", "error", err)
		p.writes.startWaiting(p.now)
	case err == nil:
		p.writes.unansweredCount = 0
	}
}

func (p *protocol) handleScanResult(result integrity.ScanResult) {
	p.observeOccupied(p.checker.HandleScanResult(result, time.UnixMilli(p.storeTime)))
}

// compareAnnouncement notices a peer that knows another winner than this member, or than an earlier announcement.
func (p *protocol) compareAnnouncement(m announcement) {
	if s := p.slots[m.position]; s == nil || s.announcement == nil {
		p.checker.CompareAnnouncement(m.position, m.checksum)
	} else if s.announcement.checksum != 0 && s.announcement.checksum != m.checksum {
		p.checker.SuspectConflict(m.position)
	}
}

// findLastWriteTime returns a time by which the writes of this group in batches had begun, or integrity.NoWrites if there are none.
func (p *protocol) findLastWriteTime(batches []logformat.Batch) time.Duration {
	lastTime := integrity.NoWrites
	for _, batch := range batches {
		switch pooled := p.pool.byID[batch.ID]; {
		case len(batch.Payload) == 0:
		case pooled == nil && p.tree.countGroupMembers() > 1:
			// The proposal may have been lost. Its sender acknowledges the batch once this member passes the entry on.
			return p.now
		case pooled != nil && !pooled.isDecided:
			lastTime = max(lastTime, pooled.createdAt, pooled.cutAt)
		}
	}
	return lastTime
}

// observeFetchedBatches notes unknown writes. A member without linked peers accepts them with no new check of the identity.
func (p *protocol) observeFetchedBatches(batches []logformat.Batch) {
	isUnknownWrite := func(batch logformat.Batch) bool { return len(batch.Payload) > 0 && p.pool.byID[batch.ID] == nil }
	if p.tree.countGroupMembers() == 1 && slices.ContainsFunc(batches, isUnknownWrite) {
		p.checker.ObserveUncheckedWrites()
	}
}

// acceptResponse calls accept while s is undecided, after a confirmation if the store's response needs one.
// It leaves s occupied meanwhile, so that it is fetched again if the confirmation gets no answer.
func (p *protocol) acceptResponse(s *slot, batches []logformat.Batch, lastWriteAt time.Duration, accept func(s *slot)) {
	acceptIfUndecided := func() {
		if s.entry == nil {
			accept(s)
		}
	}
	if !p.checker.HoldResponse(s.position, batches, lastWriteAt, acceptIfUndecided) {
		accept(s)
		return
	}
	s.isOccupied, s.fetchAt = true, p.now+2*pacing.ComputeBackoff(p.health.getLatency.getHedgeDelay(), max(s.fetches.count, 1))
	s.isConfirming = true
}
