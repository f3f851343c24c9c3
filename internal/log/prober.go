package log

import (
	"slices"
	"time"
)

const (
	offerInterval = heartbeatInterval
	// offerLifetime is how long an offer, or the reply to one, counts.
	offerLifetime = 250 * time.Millisecond
	// maxRoundTripSample bounds how long one late message keeps a peer from using the prober.
	maxRoundTripSample = 50 * time.Millisecond
	// offerSmoothing is the inverse weight of one sample in the mean round trip.
	offerSmoothing = 8
	// maxRemoteReaders bounds the requests that wait. The proof of a later one covers those dropped.
	maxRemoteReaders = 4096
)

// prober is the part of a member that confirms its peers' reads.
//
// A read gains from every GET that is sent soon after it arrives, so one member
// that spends the whole budget serves all reads sooner than each would with its
// own share. It is no leader: any number of members may be probers, and each
// requester keeps its tokens and its own probes (see requester).
type prober struct {
	// readers are in arrival order, and so in the order of their epochs.
	readers []remoteReader
	// replies holds the last reply of each peer to an offer.
	replies map[uint64]receivedReply
	// donatedShareCount is the sum of the shares of the budget that peers leave to this member.
	donatedShareCount float64
	nextOfferAt       time.Duration
}

// remoteReader is a proofRequest that waits as a local read of epoch. Evidence for
// epoch is created after the request arrived, and so after the sender's reads did.
// That evidence has passed this member's checks of its pins and of the tail.
type remoteReader struct {
	senderID, requestID, epoch uint64
	// provenPosition is the lowest position that the sender has been told, if isProven.
	isProven       bool
	provenPosition uint64
}

type receivedReply struct {
	receivedAt, meanRoundTrip time.Duration
	donatedShare              float64
}

// handleProbeMessage takes the messages between a prober and its requesters.
func (b *barriers) handleProbeMessage(senderID uint64, received message) {
	switch m := received.(type) {
	case probeOffer:
		b.handleProbeOffer(senderID, m)
	case offerReply:
		b.handleOfferReply(senderID, m)
	case proofRequest:
		b.handleProofRequest(senderID, m)
	case proofResponse:
		b.handleProofResponse(m)
	}
}

// updateProbeSharing renews this member's offers and its choice of a prober.
func (b *barriers) updateProbeSharing() {
	if b.now < b.prober.nextOfferAt {
		return
	}
	snapshot := b.getProbeSnapshot()
	b.prober.nextOfferAt = b.now + offerInterval
	b.budget.updateUsage(b.now, snapshot.ComputeSpacing(1))
	b.selectProber()
	b.sumDonatedShares()
	if b.requester.hasProber || !b.group.self.canClaim || b.host.hasForeignClaimants() || !snapshot.CanOffer(b.budget.usage) {
		return
	}
	b.scheduleStep(b.prober.nextOfferAt)
	for _, peer := range b.group.members[1:] {
		// Offers go only to higher member IDs, so requests cannot form a cycle.
		if peer.ID > b.group.self.ID {
			offer := probeOffer{sentAt: b.now, roundTrip: b.prober.replies[peer.ID].meanRoundTrip, getP5: snapshot.Get.P5}
			b.sendTo(peer.ID, offer)
		}
	}
}

func (b *barriers) handleOfferReply(senderID uint64, m offerReply) {
	prober := &b.prober
	if prober.replies == nil {
		prober.replies = map[uint64]receivedReply{}
	}
	roundTrip := min(max(b.now-m.offerSentAt, 1), maxRoundTripSample)
	if previous, isKnown := prober.replies[senderID]; isKnown {
		roundTrip = previous.meanRoundTrip + (roundTrip-previous.meanRoundTrip)/offerSmoothing
	}
	maxPercent := 100 * (1 + b.group.findPeer(senderID).link.report.followerCount)
	prober.replies[senderID] = receivedReply{receivedAt: b.now, meanRoundTrip: roundTrip, donatedShare: float64(min(m.donatedPercent, maxPercent)) / 100}
	b.sumDonatedShares()
}

func (b *barriers) sumDonatedShares() {
	prober := &b.prober
	prober.donatedShareCount = 0
	for _, peer := range b.group.mesh {
		if reply := prober.replies[peer.ID]; b.now-reply.receivedAt < offerLifetime {
			prober.donatedShareCount += reply.donatedShare
		}
	}
	for id := range prober.replies {
		if b.group.findPeer(id) == nil {
			delete(prober.replies, id)
		}
	}
}

func (b *barriers) handleProofRequest(senderID uint64, m proofRequest) {
	prober := &b.prober
	epoch, _ := b.intake.addReader()
	prober.readers = prober.readers[max(len(prober.readers)+1-maxRemoteReaders, 0):]
	prober.readers = append(prober.readers, remoteReader{senderID: senderID, requestID: m.requestID, epoch: epoch})
}

// forwardProof sends proof to each peer that gains from it. It names the peer's
// last request that the proof covers, which stands for the earlier ones too.
func (b *barriers) forwardProof(proof proof) {
	var answeredIDs []uint64
	for index := range slices.Backward(b.prober.readers) {
		reader := &b.prober.readers[index]
		if reader.epoch > proof.epoch || reader.isProven && reader.provenPosition <= proof.position {
			continue
		}
		reader.isProven, reader.provenPosition = true, proof.position
		if !slices.Contains(answeredIDs, reader.senderID) {
			answeredIDs = append(answeredIDs, reader.senderID)
			b.sendTo(reader.senderID, proofResponse{reader.requestID, proof.position})
		}
	}
}

func (r *prober) dropReaders(releasedEpoch uint64) {
	r.readers = slices.DeleteFunc(r.readers, func(reader remoteReader) bool { return reader.epoch <= releasedEpoch })
}
