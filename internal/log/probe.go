package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/probing"
)

// maxProbeDebt bounds how long the fetches of entries postpone a probe.
const maxProbeDebt = 500 * time.Millisecond

// probeBudget measures how much of this member's share of the GET budget its probes use.
type probeBudget struct {
	// usage is the recent rate of probes, in shares of one member.
	usage float64
	// probeCount probes have been sent since measuredAt.
	probeCount int
	measuredAt time.Duration
}

func (b *barriers) getProbeSnapshot() probing.Snapshot {
	snapshot := b.host.describeProbeBudget()
	snapshot.ShareCount, snapshot.FindAgeP5 = 1+snapshot.FollowerShareCount+b.prober.donatedShareCount, b.findAge.p5
	return snapshot
}

// repeatProbes has the waiting reads probed again at once, because the evidence so far proves nothing.
func (b *barriers) repeatProbes() { b.lastEvidenceAt = distantPast }

// observeOccupiedProbe takes a probe for epoch that found an entry.
func (b *barriers) observeOccupiedProbe(epoch uint64) {
	if epoch == b.evidenceEpoch && b.tokenEpoch < epoch {
		b.repeatProbes()
	}
}

// observeFoundEntry takes a GET that found the entry of a position that has been open since openedAt.
func (b *barriers) observeFoundEntry(openedAt time.Duration) {
	b.findAge.observe(max(b.now-openedAt, 1))
}

// probeTail has GETs sent for waiting reads, by a prober or by this member. Beside
// tokens they are a hedge, and one that finds an entry may do so before the
// winner's announcement.
func (b *barriers) probeTail(requestedEpoch uint64) {
	b.updateProbeSharing()
	if requestedEpoch <= b.releasedEpoch {
		return
	}
	b.requestProof(requestedEpoch)
	if b.health.isFailing(b.now) || !b.checker.IsTailVerified() {
		return // No 404 would arrive, or count. followTail keeps probing at a low rate.
	}
	if b.reliesOnProber() {
		if s := b.host.getTailSlot(1); s != nil && b.isDue(b.lastProbeAt+b.getProbeSnapshot().ComputeSampleInterval()) {
			b.sendProbe(s)
		}
		return
	}
	// Earlier evidence may be lost, or its proof may lie beyond a tail that has stopped.
	probeAt := b.lastEvidenceAt + max(b.health.putLatency.getHedgeDelay(), b.health.getLatency.getHedgeDelay())
	if requestedEpoch > b.evidenceEpoch {
		probeAt = b.now
	}
	tail := b.host.getTailSlot(1)
	if tail == nil || !b.isDue(max(probeAt, b.pacedUntil)) {
		return
	}
	for index := 0; b.pacedUntil <= b.now; index++ {
		b.sendProbe(b.selectProbeTarget(tail, index))
	}
	b.scheduleStep(b.now + b.health.getLatency.getHedgeDelay())
}

// selectProbeTarget returns the lowest open position that is probably still vacant
// when a GET arrives, or tail. A 404 is a valid proof at any position.
func (b *barriers) selectProbeTarget(tail *slot, index int) *slot {
	if b.host.hasForeignClaimants() {
		return tail
	}
	maxAge := b.getProbeSnapshot().ComputeMaxTargetAge(index, b.random.Float64())
	for position := b.window.occupiedThrough + 1; position <= min(b.window.frontier, b.window.committed+logformat.ClaimWindow); position++ {
		if s := b.window.slots[position]; s != nil && s.isOpen && !s.isOccupied && b.now-s.openedAt < maxAge && b.checker.IsPinned(position) {
			return s
		}
	}
	return tail
}

func (b *barriers) sendProbe(s *slot) {
	b.host.fetchAsProbe(s, b.prober.donatedShareCount != 0)
	b.lastProbeAt = b.now
	b.chargeProbeBudget()
}

// chargeProbeBudget accounts for one GET. The budget accumulates up to one hedged round.
func (b *barriers) chargeProbeBudget() {
	snapshot := b.getProbeSnapshot()
	spacing := snapshot.ComputeSpacing(snapshot.ShareCount)
	b.pacedUntil = max(b.pacedUntil, b.now-(probing.HedgeCount-1)*spacing) + spacing
	b.budget.probeCount++
}

// hasSpareBudget reports whether the probes leave some of this member's share unused, and no prober spends it.
func (b *barriers) hasSpareBudget() bool {
	return b.pacedUntil <= b.now && !b.requester.hasProber && b.prober.donatedShareCount == 0
}

func (b *barriers) chargeRepeatedFetch() {
	if b.pacedUntil < b.now+maxProbeDebt {
		b.chargeProbeBudget()
	}
}

// computeDonatedPercent returns how much this member's probes leave of its own share and those of its followers.
func (b *barriers) computeDonatedPercent() uint64 {
	return uint64(100 * max(1+b.getProbeSnapshot().FollowerShareCount-b.budget.usage, 0))
}

func (b *probeBudget) updateUsage(now, spacing time.Duration) {
	usage := float64(b.probeCount) * float64(spacing) / float64(now-b.measuredAt)
	b.usage += (usage - b.usage) / 4
	b.probeCount, b.measuredAt = 0, now
}

// probeStalledPosition replaces a follower's polls of the tail while that is beyond the fetch limit. A follower sends
// no other GET for vacant positions, and needs an answer to end isFailing, to keep its tail check, and to join the core.
// The response is a prefix, so it needs no memory budget.
func (p *protocol) probeStalledPosition() {
	position := p.committed + 1
	if !p.tree.isFollower() || p.frontier < position || !p.checker.IsPinned(position) || p.getTailSlot(1) != nil {
		return
	}
	s, interval := p.getSlot(position), min(idlePollInterval, p.group.getStoreSampleInterval())
	if s.isOccupied && !p.group.needsProbe || !p.isDue(p.tailReader.lastPollAt+interval) {
		return
	}
	p.sendFetch(s, fetchRequest{barrierEpoch: p.barriers.sealedEpoch, isPrefixOnly: true, isUncounted: true})
	p.tailReader.lastPollAt = p.now
	p.scheduleStep(p.now + interval)
}
