package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/probing"
)

// probeBudget measures how much of this member's share of the GET budget its probes use.
type probeBudget struct {
	// usage is the recent rate of probes, in shares of one member.
	usage float64
	// probeCount probes have been sent since measuredAt.
	probeCount int
	measuredAt time.Duration
}

func (p *protocol) getProbeSnapshot() probing.Snapshot {
	put, get := &p.health.putLatency, &p.health.getLatency
	slowdown := max(p.budget.plan.ProbeSlowdown, float64(p.upstream.view.probeSlowdownPercent)/100)
	return probing.Snapshot{
		MemberID: p.group.self.ID, MemberCount: max(p.budget.snapshot.KnownCount, len(p.members)+p.budget.snapshot.ForeignCount),
		CoreCount: len(p.members), IsFollower: p.role.isFollower, FollowerShareCount: p.downstream.donatedShareCount,
		PutBudget: p.tuning.PutBudget, Slowdown: p.health.slowdown * slowdown,
		ShareCount: 1 + p.downstream.donatedShareCount + p.barriers.prober.donatedShareCount, FindAgeP5: p.barriers.findAge.p5,
		Put: probing.Latency{P5: put.p5, P95: put.p95}, Get: probing.Latency{P5: get.p5, P95: get.p95},
	}
}

// probeTail has GETs sent for waiting reads, by a prober or by this member. Beside
// tokens they are a hedge, and one that finds an entry may do so before the
// winner's announcement.
func (p *protocol) probeTail(requestedEpoch uint64) {
	b := &p.barriers
	p.updateProbeSharing()
	if requestedEpoch <= b.releasedEpoch {
		return
	}
	p.requestProof(requestedEpoch)
	if p.health.isFailing(p.now) || !p.checker.IsTailVerified() {
		return // No 404 would arrive, or count. followTail keeps probing at a low rate.
	}
	if p.reliesOnProber() {
		if s := p.getTailSlot(1); s != nil && p.isDue(b.lastProbeAt+p.getProbeSnapshot().ComputeSampleInterval()) {
			p.sendProbe(s)
		}
		return
	}
	// Earlier evidence may be lost, or its proof may lie beyond a tail that has stopped.
	probeAt := b.lastEvidenceAt + max(p.health.putLatency.getHedgeDelay(), p.health.getLatency.getHedgeDelay())
	if requestedEpoch > b.evidenceEpoch {
		probeAt = p.now
	}
	tail := p.getTailSlot(1)
	if tail == nil || !p.isDue(max(probeAt, b.pacedUntil)) {
		return
	}
	for index := 0; b.pacedUntil <= p.now; index++ {
		p.sendProbe(p.selectProbeTarget(tail, index))
	}
	p.scheduleStep(p.now + p.health.getLatency.getHedgeDelay())
}

// selectProbeTarget returns the lowest open position that is probably still vacant
// when a GET arrives, or tail. A 404 is a valid proof at any position.
func (p *protocol) selectProbeTarget(tail *slot, index int) *slot {
	if p.hasForeignClaimants() {
		return tail
	}
	maxAge := p.getProbeSnapshot().ComputeMaxTargetAge(index, p.random.Float64())
	for position := p.occupiedThrough + 1; position <= min(p.frontier, p.committed+logformat.ClaimWindow); position++ {
		if s := p.slots[position]; s != nil && s.isOpen && !s.isOccupied && p.now-s.openedAt < maxAge && p.checker.IsPinned(position) {
			return s
		}
	}
	return tail
}

// hasForeignClaimants turns aiming and sharing off. Positions then fill unseen,
// and each member needs its own probes to find those entries.
func (p *protocol) hasForeignClaimants() bool {
	return p.contention.countForeignClaimants(p.now) > 0
}

func (p *protocol) sendProbe(s *slot) {
	if s.position > p.frontier && p.barriers.prober.donatedShareCount == 0 {
		p.fetch(s, p.prefersFingerprints())
	} else {
		// So many GETs of one position would exhaust the backoff of its fetches.
		p.sendFetch(s, fetchRequest{barrierEpoch: p.sealEpoch(), isPrefixOnly: p.prefersFingerprints(), isUncounted: true})
	}
	p.barriers.lastProbeAt = p.now
	p.chargeProbeBudget()
}

// chargeProbeBudget accounts for one GET. The budget accumulates up to one hedged round.
func (p *protocol) chargeProbeBudget() {
	b := &p.barriers
	snapshot := p.getProbeSnapshot()
	spacing := snapshot.ComputeSpacing(snapshot.ShareCount)
	b.pacedUntil = max(b.pacedUntil, p.now-(probing.HedgeCount-1)*spacing) + spacing
	b.budget.probeCount++
}

// computeDonatedPercent returns how much this member's probes leave of its own share and those of its followers.
func (p *protocol) computeDonatedPercent() uint64 {
	return uint64(100 * max(1+p.downstream.donatedShareCount-p.barriers.budget.usage, 0))
}

func (b *probeBudget) updateUsage(now, spacing time.Duration) {
	usage := float64(b.probeCount) * float64(spacing) / float64(now-b.measuredAt)
	b.usage += (usage - b.usage) / 4
	b.probeCount, b.measuredAt = 0, now
}
