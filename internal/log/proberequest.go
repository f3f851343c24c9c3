package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/probing"
)

// maxSentRequests bounds the requests that wait for a proof. The proof of a later one covers those dropped.
const maxSentRequests = 1024

// requester is the part of a member that has a prober confirm its reads.
type requester struct {
	offers    []receivedOffer
	hasProber bool
	proberID  uint64

	// requests have epochs that are not released yet, in ascending order.
	requests []sentRequest
	// The last request had requestedEpoch, and the last one answered had answeredEpoch.
	requestedEpoch, answeredEpoch uint64
	lastRequestAt                 time.Duration
	// waitingSince is when the oldest unanswered request was sent, if isWaiting.
	isWaiting    bool
	waitingSince time.Duration
}

type receivedOffer struct {
	probing.Offer
	receivedAt time.Duration
}

type sentRequest struct {
	// id is drawn after epoch was sealed. No other process can have used it, not even
	// the original of a process that was restored from a memory snapshot.
	id, epoch uint64
	sentAt    time.Duration
	// occupiedThrough is that of the protocol at sentAt.
	occupiedThrough uint64
}

func (b *barriers) handleProbeOffer(senderID uint64, m probeOffer) {
	r := &b.requester
	r.offers = slices.DeleteFunc(r.offers, func(offer receivedOffer) bool { return offer.MemberID == senderID })
	if m.roundTrip > 0 {
		r.offers = append(r.offers, receivedOffer{probing.Offer{MemberID: senderID, RoundTrip: m.roundTrip, GetP5: m.getP5}, b.now})
	}
	b.selectProber()
	reply := offerReply{offerSentAt: m.sentAt}
	if r.hasProber && r.proberID == senderID && !b.getProbeSnapshot().IsFollower {
		reply.donatedPercent = b.computeDonatedPercent()
	}
	b.sendTo(senderID, reply)
}

// selectProber leaves a follower's choice alone, which is its parent.
func (b *barriers) selectProber() {
	if b.getProbeSnapshot().IsFollower {
		return
	}
	r := &b.requester
	r.offers = slices.DeleteFunc(r.offers, func(offer receivedOffer) bool { return b.now-offer.receivedAt >= offerLifetime })
	var offers []probing.Offer
	// A member passes its first barrier by itself, which shows that it reaches the store.
	if !b.isStarting() && !b.host.hasForeignClaimants() {
		for _, offer := range r.offers {
			offers = append(offers, offer.Offer)
		}
	}
	b.setProber(b.getProbeSnapshot().SelectProber(offers, r.proberID))
}

func (b *barriers) setProber(proberID uint64) {
	if r := &b.requester; proberID != r.proberID {
		r.proberID, r.hasProber, r.isWaiting = proberID, proberID != b.group.self.ID, false
		if b.getProbeSnapshot().IsFollower {
			// No token covers a follower's reads, so the new parent must hear of those that wait.
			r.requestedEpoch = min(r.requestedEpoch, b.releasedEpoch)
		}
	}
}

// requestProof seals the waiting reads' epoch, and sends it to the prober under a random ID.
func (b *barriers) requestProof(requestedEpoch uint64) {
	r := &b.requester
	if !r.hasProber || !b.checker.IsTailVerified() || requestedEpoch <= r.requestedEpoch || !b.isDue(r.lastRequestAt+b.getProbeSnapshot().ComputeRequestInterval()) {
		return
	}
	b.sealedEpoch = b.intake.sealEpoch()
	request := sentRequest{id: b.random.Uint64(), epoch: b.sealedEpoch, sentAt: b.now, occupiedThrough: b.window.occupiedThrough}
	r.requests = append(r.requests[max(len(r.requests)+1-maxSentRequests, 0):], request)
	r.requestedEpoch, r.lastRequestAt = request.epoch, b.now
	if !r.isWaiting {
		r.isWaiting, r.waitingSince = true, b.now
	}
	b.sendTo(r.proberID, proofRequest{request.id})
}

// handleProofResponse applies the checks of a 404 that only this member can make.
// The prober may know less of the log, and take a deleted entry for the tail.
func (b *barriers) handleProofResponse(m proofResponse) {
	r := &b.requester
	index := slices.IndexFunc(r.requests, func(request sentRequest) bool { return request.id == m.requestID })
	if index >= 0 {
		request := r.requests[index]
		if !b.checker.CanAcceptPeerProof(m.position, request.occupiedThrough) {
			return
		}
		b.addProof(request.epoch, m.position)
		b.checker.ObserveVacancy(m.position+1, request.sentAt)
		b.counters.SharedProofCount++
		r.answeredEpoch = max(r.answeredEpoch, request.epoch)
	}
	// A response to a request that a token has released also shows that the prober works.
	index = slices.IndexFunc(r.requests, func(request sentRequest) bool { return request.epoch > r.answeredEpoch })
	if r.isWaiting = index >= 0; r.isWaiting {
		r.waitingSince = r.requests[index].sentAt
	}
}

// reliesOnProber reports whether the waiting reads need no probe by this member.
// They do once a response is overdue, or a proof lies beyond a tail that has stopped.
func (b *barriers) reliesOnProber() bool {
	r := &b.requester
	if !r.hasProber || !b.checker.IsTailVerified() {
		return false
	}
	timeout := max(b.health.putLatency.getHedgeDelay(), b.health.getLatency.getHedgeDelay())
	if b.getProbeSnapshot().IsFollower {
		// Its own few probes seldom help, and take its share from the core. A failed parent is replaced sooner than this.
		timeout *= 2
	} else if r.isWaiting && b.isDue(r.waitingSince+b.getProbeSnapshot().ComputeProofTimeout()) {
		return false
	}
	if len(r.requests) == 0 {
		return r.requestedEpoch <= b.releasedEpoch
	}
	return !b.isDue(r.requests[0].sentAt + timeout)
}

func (r *requester) dropRequests(releasedEpoch uint64) {
	r.requests = slices.DeleteFunc(r.requests, func(request sentRequest) bool { return request.epoch <= releasedEpoch })
}
