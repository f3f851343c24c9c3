package log

import (
	"slices"
	"time"
)

const (
	// probeBudgetFactor is the cluster's rate of probes relative to the PUT budget.
	probeBudgetFactor = 3.2
	// probeBudgetShare leaves the rest of that rate to fetches of entries and to polls.
	probeBudgetShare = 0.9
	// minProbeShareDivisor keeps a member of a small cluster from spending CPU on probes that no longer help.
	minProbeShareDivisor = 5
	// probeHedgeCount probes are sent at once while the budget allows it.
	probeHedgeCount = 3
)

// proof states that every write acknowledged before the reads of epoch arrived
// lies at or below position.
//
// It follows from position+1 having been vacant at some moment after the epoch
// was sealed, because no member acknowledges a write at or above a vacant
// position. Two things show that: a 404 to a GET sent after the seal, and an
// entry that holds a batch which this member cut after the seal.
type proof struct {
	epoch    uint64
	position uint64
}

// barriers tracks read barriers. Reads are grouped into epochs, and evidence
// for one epoch also serves all earlier ones.
type barriers struct {
	// releasedEpoch <= provenEpoch <= sealedEpoch.
	sealedEpoch   uint64
	provenEpoch   uint64
	releasedEpoch uint64
	// tokenEpoch is the epoch of the last batch cut.
	tokenEpoch uint64
	// proofs wait for the committed prefix to reach their positions.
	proofs []proof
	// lastEvidenceAt is when the last token or probe was sent.
	lastEvidenceAt time.Duration
	pacedUntil     time.Duration
}

func (b *barriers) addProof(epoch, position uint64) {
	if epoch > b.releasedEpoch {
		b.provenEpoch = max(b.provenEpoch, epoch)
		b.proofs = append(b.proofs, proof{epoch: epoch, position: position})
	}
}

func (b *barriers) needsToken(requestedEpoch uint64) bool {
	return requestedEpoch > max(b.tokenEpoch, b.provenEpoch)
}

// sealEpoch returns the epoch for a token or probe that is about to be created.
func (p *protocol) sealEpoch() uint64 {
	p.barriers.sealedEpoch = p.intake.sealEpoch()
	p.barriers.lastEvidenceAt = p.now
	return p.barriers.sealedEpoch
}

// releaseBarriers delivers the highest epoch whose proof the committed prefix has reached.
func (p *protocol) releaseBarriers() {
	b := &p.barriers
	if p.isSuspended() {
		return
	}
	for _, proof := range b.proofs {
		if proof.position <= p.committed && proof.epoch > b.releasedEpoch {
			b.releasedEpoch = proof.epoch
			p.effects.delivery.BarrierEpoch = proof.epoch
		}
	}
	b.proofs = slices.DeleteFunc(b.proofs, func(proof proof) bool { return proof.epoch <= b.releasedEpoch })
}

// probeTail sends GETs for waiting reads. Beside tokens they are a hedge, and
// one that finds an entry may do so before the winner's announcement.
func (p *protocol) probeTail(requestedEpoch uint64) {
	b := &p.barriers
	if requestedEpoch <= b.releasedEpoch {
		return
	}
	// Earlier evidence may be lost, or its proof may lie beyond a tail that has stopped.
	probeAt := b.lastEvidenceAt + max(p.health.putLatency.getHedgeDelay(), p.health.getLatency.getHedgeDelay())
	switch {
	case p.health.isFailing(p.now):
		return // followTail keeps probing at a low rate.
	case requestedEpoch > b.sealedEpoch && (p.tuning.DisableBarrierTokens || !p.growth.isFast() || p.prefersFingerprints()):
		probeAt = p.now
	case requestedEpoch > b.sealedEpoch:
		// While positions keep opening, the next one carries a token for free.
		probeAt = min(probeAt, p.opener.lastOpenAt+min(p.computeInterval(), initialLatency/4)+maxGatherDelay)
	}
	s := p.getTailSlot(1)
	if s == nil || !p.isDue(max(probeAt, b.pacedUntil)) {
		return
	}
	for b.pacedUntil <= p.now {
		p.fetch(s, p.prefersFingerprints())
		p.chargeProbeBudget()
	}
	p.scheduleStep(p.now + p.health.getLatency.getHedgeDelay())
}

// chargeProbeBudget accounts for one GET. The budget accumulates up to one hedged round.
func (p *protocol) chargeProbeBudget() {
	clusterRate := probeBudgetShare * probeBudgetFactor * float64(p.tuning.PutBudget) / p.health.slowdown
	spacing := max(time.Duration(float64(max(len(p.group.peers)+1, minProbeShareDivisor))/clusterRate*float64(time.Second)), 1)
	p.barriers.pacedUntil = max(p.barriers.pacedUntil, p.now-(probeHedgeCount-1)*spacing) + spacing
}
