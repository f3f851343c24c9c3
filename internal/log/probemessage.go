package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// probeOffer says that the sender is willing to be the receiver's prober.
type probeOffer struct {
	// sentAt is on the sender's clock.
	sentAt time.Duration
	// roundTrip is the mean time from an offer to the receiver's reply, or 0 before the first.
	roundTrip time.Duration
	// getP5 is the 5th percentile of the sender's GET latency.
	getP5 time.Duration
}

// offerReply answers every probeOffer.
type offerReply struct {
	offerSentAt time.Duration
	// donatedPercent is how much of the sender's share of the GET budget the receiver may spend.
	donatedPercent uint64
}

// proofRequest asks for a proof from evidence that is created after the request arrives.
type proofRequest struct{ requestID uint64 }

// proofResponse states that position+1 was vacant at some moment after the
// proofRequest arrived. A later response to that request may name a lower position.
type proofResponse struct{ requestID, position uint64 }

func (m probeOffer) writeTo(w *codec.Writer) {
	w.WriteUint(kindProbeOffer)
	w.WriteInt(int64(m.sentAt))
	w.WriteInt(int64(m.roundTrip))
	w.WriteInt(int64(m.getP5))
}

func (m offerReply) writeTo(w *codec.Writer) {
	w.WriteUint(kindOfferReply)
	w.WriteInt(int64(m.offerSentAt))
	w.WriteUint(m.donatedPercent)
}

func (m proofRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindProofRequest)
	w.WriteUint(m.requestID)
}

func (m proofResponse) writeTo(w *codec.Writer) {
	w.WriteUint(kindProofResponse)
	w.WriteUint(m.requestID)
	w.WriteUint(m.position)
}
