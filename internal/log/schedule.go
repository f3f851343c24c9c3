package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// This file applies a pacing.Schedule. It changes only when a position is opened,
// polled or taken for a hole. Any member may still claim any position.

func (p *protocol) writesScheduleHints() bool {
	return p.budget.snapshot.ForeignCount > 0
}

func (p *protocol) createScheduleHint() []logformat.Batch {
	hint := pacing.ScheduleHint{GroupID: p.group.getGroupID(), Lag: p.schedule.GetLag()}
	if p.schedule.IsActive() {
		hint.Interval = p.budget.plan.ScheduleInterval
	}
	if p.flow.own.IsCongested() && p.pool.undecidedBytes >= flow.BulkBytes {
		hint.UploadMargin = p.flow.getMargin()
	}
	return encodeScheduleHint(hint)
}

// observeScheduleHint takes the entry of s, which has just been decided.
func (p *protocol) observeScheduleHint(s *slot, isForeign bool) {
	hint, hasHint := decodeScheduleHint(s.entry)
	switch {
	case !hasHint && isForeign:
		p.schedule.ObserveEntryWithoutHint(p.now)
	// The group's entries from before a replay do not show that it can win a position now.
	case hasHint && (isForeign || s.isOpen):
		if isForeign {
			p.contention.groupSeenAt[hint.GroupID] = p.now
			p.schedule.Synchronize(s.position, hint, p.health.putLatency.p5, p.now)
		}
		hasRecords := slices.ContainsFunc(s.entry.Batches, func(batch logformat.Batch) bool { return len(batch.Payload) > 0 })
		p.schedule.ObserveScheduleHint(hint, hasRecords || hint.UploadMargin > 0, p.now)
	}
}

func (p *protocol) updateSchedule() {
	wasActive := p.schedule.IsActive()
	p.schedule.Update(pacing.View{
		GroupID:      p.group.getGroupID(),
		CanFollow:    p.writesScheduleHints() && p.checker.IsTailVerified() && p.occupiedThrough < p.committed+logformat.ClaimWindow && !p.health.isFailing(p.now),
		Interval:     p.budget.plan.ScheduleInterval,
		NextPosition: p.occupiedThrough + 1,
		ResolveDelay: p.health.putLatency.getHedgeDelay(),
		Margin:       p.flow.getMargin(),
		IsForeign:    func(memberID uint64) bool { return p.group.isForeign(memberID) },
	}, p.now)
	if p.schedule.IsActive() != wasActive {
		p.logger.Debug("changed whether this member's group takes turns with foreign groups", "group_count", p.schedule.CountGroups())
		p.updatePlan()
	}
}

// openScheduledPosition opens the next position of the group's class once it is due.
func (p *protocol) openScheduledPosition(requestedEpoch uint64) {
	for target := p.occupiedThrough; ; {
		target = p.schedule.FindNextPosition(target, p.now)
		if target > p.committed+logformat.ClaimWindow {
			p.schedule.Postpone(target, p.now)
			return
		}
		switch s := p.getSlot(target); {
		case s.isOpen || s.isOccupied:
		case !p.isDue(p.schedule.ComputeDueTime(target)):
			return
		case target < p.opener.highestOpen:
			// The group's claim offset has skipped it, and its members have proposed for a later position.
			p.markOpen(s)
		default:
			p.counters.ScheduledCount++
			p.observeOpening(target)
			p.propose(target, requestedEpoch)
		}
	}
}

// isPolled reports whether pollForeignPositions looks for the entry of s.
func (p *protocol) isPolled(s *slot) bool {
	return p.schedule.IsActive() && !s.isOpen && !s.isOccupied
}

// computeHoleTime returns from when a 404 shows that nobody is about to fill s, which has been passed.
func (p *protocol) computeHoleTime(s *slot) time.Duration {
	if p.schedule.IsActive() {
		return max(s.passedAt, p.schedule.ComputeDueTime(s.position)+p.schedule.GetUploadMargin(s.position)+p.getResolveDelay(s)+pacing.MaxGatherDelay)
	}
	return s.passedAt + p.flow.getMargin()/2
}

// pollForeignPositions spends this member's share of the GET budget on the other
// groups' positions. It replaces the probes, since each 404 also confirms reads.
func (p *protocol) pollForeignPositions() {
	p.tailReader.readAhead = 0
	if !p.isDue(p.budget.polledUntil) {
		return
	}
	// An earlier GET would reach the store before a fast PUT.
	get := &p.health.getLatency
	minAge := max(p.health.putLatency.p5-(get.p5+get.p95)/2, 0)
	var target *slot
	var bestScore float64
	for position := p.occupiedThrough + 1; position <= min(p.computeFetchLimit(), p.committed+logformat.ClaimWindow); position++ {
		pollAt := p.schedule.ComputeDueTime(position) + minAge
		if !p.checker.IsPinned(position) || !p.isDue(pollAt) {
			break
		}
		s := p.getSlot(position)
		if score := pacing.ComputePollScore(s.pollCount, p.now-pollAt); p.isPolled(s) && (target == nil || score < bestScore) {
			target, bestScore = s, score
		}
	}
	if target != nil {
		target.pollCount++
		p.sendFetch(target, fetchRequest{barrierEpoch: p.barriers.sealEpoch(), isUncounted: true})
		// The random part keeps the members of a group from polling at the same moments.
		p.budget.polledUntil = p.now + time.Duration((0.5+p.random.Float64())*float64(p.budget.plan.PollSpacing))
		p.scheduleStep(p.budget.polledUntil)
	}
}

// shareEntry passes on the entry of s, which this member has just read from the store as object.
func (p *protocol) shareEntry(s *slot, object []byte) {
	switch {
	case p.schedule.IsActive() && p.group.isForeign(s.entry.ClaimantID) && len(object) >= flow.BulkBytes && (p.flow.own.IsCongested() || p.flow.downloads.IsLimited(p.now)):
		// The peers are probably downloading it too.
		p.announce(*s.entry)
	case p.schedule.IsActive() && p.group.isForeign(s.entry.ClaimantID) && !s.entry.IsStray():
		// The peers have none of its batches.
		for _, peer := range p.group.members[1:] {
			p.sendTo(peer.ID, entryResponse{s.position, object})
		}
	case s.isOpen:
		// The winner may be dead or foreign, or may not know yet that it won.
		p.announce(*s.entry)
	}
}
