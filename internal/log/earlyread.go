package log

import "github.com/nilvane/tailrace/internal/log/pacing"

// An early read is a GET of a position whose claims are in flight. A busy log needs none, because its probes do the same.

// planEarlyReads accompanies this member's first claim of s.
func (p *protocol) planEarlyReads(s *slot) {
	delay, isUseful := p.budget.snapshot.ComputeEarlyReadDelay(p.budget.plan, p.health.getLatency.p5)
	isAffordable := s.isPlanned && s.uploadBytes <= p.growth.largeEntryBytes && p.barriers.hasSpareBudget()
	if isUseful && s.isSequential && isAffordable && p.budget.earlyReads.Acquire() {
		s.needsEarlyReads, s.earlyReadAt = true, p.now+delay
	}
}

// sendEarlyReads spends the budget of the probes.
func (p *protocol) sendEarlyReads(s *slot) {
	if !s.needsEarlyReads || s.isOccupied || !p.isDue(s.earlyReadAt) {
		return
	}
	s.needsEarlyReads = false
	for range pacing.EarlyReadCount {
		p.sendFetch(s, fetchRequest{barrierEpoch: p.barriers.sealedEpoch, isUncounted: true, isEarlyRead: true})
		p.barriers.chargeProbeBudget()
	}
}
