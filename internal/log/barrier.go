package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/probing"
)

// proof states that every write acknowledged before the reads of epoch arrived
// lies at or below position.
//
// It follows from position+1 having been vacant at some moment after the epoch
// was sealed, because no member acknowledges a write at or above a vacant
// position. Three things show that: a 404 to a GET sent after the seal, an
// entry that holds a batch which this member cut after the seal, and a prober's
// proof for a request sent after the seal.
type proof struct {
	epoch    uint64
	position uint64
	// isForwarded means that the peers whose requests it covers have been told.
	isForwarded bool
}

// probeHost is what barriers needs of the protocol.
type probeHost interface {
	describeProbeBudget() probing.Snapshot
	hasForeignClaimants() bool
	getTailSlot(offset uint64) *slot
	fetchAsProbe(s *slot, isShared bool)
}

// barriers tracks read barriers. Reads are grouped into epochs, and evidence
// for one epoch also serves all earlier ones.
//
// Invariant: releasedEpoch <= provenEpoch <= sealedEpoch.
type barriers struct {
	*stepContext
	host    probeHost
	window  *window
	checker *integrity.Checker
	health  *storeHealth
	group   *group
	intake  *intake

	sealedEpoch   uint64
	provenEpoch   uint64
	releasedEpoch uint64
	// The last batch was cut at tokenCutAt, with tokenEpoch.
	tokenEpoch uint64
	tokenCutAt time.Duration
	// proofs wait for the committed prefix to reach their positions.
	proofs []proof
	// This member's last token or probe was sent at lastEvidenceAt, for evidenceEpoch.
	evidenceEpoch  uint64
	lastEvidenceAt time.Duration

	// The remaining fields pace and share the probes.
	lastProbeAt, pacedUntil time.Duration
	// findAge samples the time from the opening of a position until a GET found its entry.
	findAge   latencyEstimator
	budget    probeBudget
	prober    prober
	requester requester
}

func (b *barriers) addProof(epoch, position uint64) {
	if epoch > b.releasedEpoch {
		b.provenEpoch = max(b.provenEpoch, epoch)
		b.proofs = append(b.proofs, proof{epoch: epoch, position: position})
	}
}

func (b *barriers) needsToken(requestedEpoch uint64) bool {
	return requestedEpoch > b.provenEpoch && (requestedEpoch > b.tokenEpoch || b.now-b.tokenCutAt >= RetryPeriod)
}

// needsPosition reports whether only a token in a peer's claim can confirm the waiting reads, because this member's
// probes fail, and no open position will carry one. A member passes its first barrier by itself.
func (b *barriers) needsPosition(requestedEpoch uint64) bool {
	return requestedEpoch > b.provenEpoch && b.window.frontier == b.window.committed && !b.isStarting() &&
		b.health.isFailing(b.now) && b.group.hasClaimingPeer()
}

// sealEpoch returns the epoch for a token or probe that is about to be created.
func (b *barriers) sealEpoch() uint64 {
	b.sealedEpoch = b.intake.sealEpoch()
	b.evidenceEpoch, b.lastEvidenceAt = b.sealedEpoch, b.now
	return b.sealedEpoch
}

// sealTokenEpoch returns the epoch for a batch that is about to be cut.
func (b *barriers) sealTokenEpoch() uint64 {
	b.tokenEpoch, b.tokenCutAt = b.sealEpoch(), b.now
	return b.tokenEpoch
}

// releaseBarriers forwards new proofs, and delivers the highest epoch whose proof the committed prefix has reached.
func (b *barriers) releaseBarriers() {
	if !b.checker.CanReleaseReads() {
		return
	}
	for index, proof := range b.proofs {
		if !proof.isForwarded {
			b.proofs[index].isForwarded = true
			b.forwardProof(proof)
		}
		if proof.position <= b.window.committed && proof.epoch > b.releasedEpoch {
			b.releasedEpoch = proof.epoch
			b.effects.delivery.BarrierEpoch = proof.epoch
		}
	}
	if b.effects.delivery.BarrierEpoch != 0 {
		b.checker.MarkServing()
		b.proofs = slices.DeleteFunc(b.proofs, func(proof proof) bool { return proof.epoch <= b.releasedEpoch })
		b.prober.dropReaders(b.releasedEpoch)
		b.requester.dropRequests(b.releasedEpoch)
	}
}

// isStarting reports whether the log has yet to release its first read.
func (b *barriers) isStarting() bool { return b.releasedEpoch == 0 }
