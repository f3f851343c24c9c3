package log

import (
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	messageVersion = 1

	kindHeartbeat          = 1
	kindProposal           = 2
	kindClaimNotice        = 3
	kindAnnouncement       = 4
	kindCandidate          = 5
	kindRoundTripReport    = 6
	kindEntryRequest       = 7
	kindEntryResponse      = 8
	kindLinkedAnnouncement = 9
	kindLinkedCandidate    = 10
	kindCheckRequest       = 11
	kindProbeOffer         = 12
	kindOfferReply         = 13
	kindProofRequest       = 14
	kindProofResponse      = 15
)

// message is what members send each other. Any message may be lost, delayed or duplicated.
type message interface {
	writeTo(w *codec.Writer)
}

// heartbeat tells peers how the sender can take part in races.
type heartbeat struct {
	committed       uint64
	canClaim        bool
	slowdownPercent uint64
	idealRacerCount uint64
	heardIDs        []uint64
}

// proposal opens position target, or joins it. The sender has nothing further
// for any position up to target.
type proposal struct {
	target  uint64
	batches []logformat.Batch
}

// claimNotice lists the batches in a PUT that the sender is starting.
type claimNotice struct {
	position uint64
	batchIDs []logformat.BatchID
}

// announcement describes an entry that the sender knows to occupy position.
// It omits the payloads, which proposals have already delivered.
type announcement struct {
	position   uint64
	timestamp  int64
	claimantID uint64
	checksum   uint32
	batchIDs   []logformat.BatchID
	// predecessor, if set, makes the message one of the linked kinds.
	predecessor logformat.Predecessor
}

// checkRequest asks peers to compare the store with what they know of position.
type checkRequest struct {
	position uint64
	// isConflict means that the sender has seen two winners, rather than a missing entry.
	isConflict bool
}

func (m checkRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindCheckRequest)
	w.WriteUint(m.position)
	w.WriteBool(m.isConflict)
}

// roundTripReport is the state of the sender's roundTripMeter.
type roundTripReport struct {
	mean time.Duration
}

// entryRequest asks one peer for entries that it has committed.
type entryRequest struct {
	positions []uint64
}

// entryResponse holds the object of a position that the sender has committed.
type entryResponse struct {
	position uint64
	object   []byte
}

func (m entryRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindEntryRequest)
	codec.WriteList(w, m.positions, (*codec.Writer).WriteUint)
}

func (m entryResponse) writeTo(w *codec.Writer) {
	w.WriteUint(kindEntryResponse)
	w.WriteUint(m.position)
	w.WriteBytes(m.object)
}

func (m roundTripReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindRoundTripReport)
	w.WriteInt(int64(m.mean))
}

func (m heartbeat) writeTo(w *codec.Writer) {
	w.WriteUint(kindHeartbeat)
	w.WriteUint(m.committed)
	w.WriteBool(m.canClaim)
	w.WriteUint(m.slowdownPercent)
	w.WriteUint(m.idealRacerCount)
	codec.WriteList(w, m.heardIDs, (*codec.Writer).WriteUint)
}

func (m proposal) writeTo(w *codec.Writer) {
	w.WriteUint(kindProposal)
	w.WriteUint(m.target)
	codec.WriteList(w, m.batches, logformat.WriteBatch)
}

func (m claimNotice) writeTo(w *codec.Writer) {
	w.WriteUint(kindClaimNotice)
	w.WriteUint(m.position)
	codec.WriteList(w, m.batchIDs, logformat.WriteBatchID)
}

func (m announcement) writeTo(w *codec.Writer) {
	m.writeAs(w, kindAnnouncement, kindLinkedAnnouncement)
}

func (m candidate) writeTo(w *codec.Writer) {
	announcement(m).writeAs(w, kindCandidate, kindLinkedCandidate)
}

func readAnnouncement(r *codec.Reader, isLinked bool) announcement {
	m := announcement{r.ReadUint(), r.ReadInt(), r.ReadUint(), uint32(r.ReadUint()), logformat.ReadBatchIDs(r), logformat.Predecessor{}}
	if isLinked {
		m.predecessor = logformat.ReadPredecessor(r, m.position)
	}
	return m
}

func (m announcement) writeAs(w *codec.Writer, kind, linkedKind uint64) {
	isLinked := m.predecessor.Position != 0
	if isLinked {
		kind = linkedKind
	}
	w.WriteUint(kind)
	w.WriteUint(m.position)
	w.WriteInt(m.timestamp)
	w.WriteUint(m.claimantID)
	w.WriteUint(uint64(m.checksum))
	codec.WriteList(w, m.batchIDs, logformat.WriteBatchID)
	if isLinked {
		logformat.WritePredecessor(w, m.predecessor)
	}
}

func encodeMessage(m message) []byte {
	var batches []logformat.Batch
	switch m := m.(type) {
	case proposal:
		batches = m.batches
	case submission:
		batches = m.batches
	case update:
		batches = m.batches
	}
	w := make(codec.Writer, 0, 256+logformat.EstimateEncodedBytes(batches))
	w.WriteUint(messageVersion)
	m.writeTo(&w)
	return w
}

func decodeMessage(data []byte) (message, error) {
	r := codec.NewReader(data)
	if version := r.ReadUint(); version != messageVersion {
		return nil, fmt.Errorf("peer message has version %d, expected %d", version, messageVersion)
	}
	var decoded message
	switch kind := r.ReadUint(); kind {
	case kindHeartbeat:
		decoded = heartbeat{r.ReadUint(), r.ReadBool(), r.ReadUint(), r.ReadUint(), codec.ReadList(r, r.ReadUint)}
	case kindProposal:
		decoded = proposal{r.ReadUint(), logformat.ReadBatches(r)}
	case kindClaimNotice:
		decoded = claimNotice{r.ReadUint(), logformat.ReadBatchIDs(r)}
	case kindAnnouncement, kindLinkedAnnouncement:
		decoded = readAnnouncement(r, kind == kindLinkedAnnouncement)
	case kindCandidate, kindLinkedCandidate:
		decoded = candidate(readAnnouncement(r, kind == kindLinkedCandidate))
	case kindCheckRequest:
		decoded = checkRequest{r.ReadUint(), r.ReadBool()}
	case kindRoundTripReport:
		decoded = roundTripReport{time.Duration(r.ReadInt())}
	case kindEntryRequest:
		decoded = entryRequest{codec.ReadList(r, r.ReadUint)}
	case kindEntryResponse:
		decoded = entryResponse{r.ReadUint(), r.ReadBytes()}
	case kindProbeOffer:
		decoded = probeOffer{time.Duration(r.ReadInt()), time.Duration(r.ReadInt()), time.Duration(r.ReadInt())}
	case kindOfferReply:
		decoded = offerReply{time.Duration(r.ReadInt()), r.ReadUint()}
	case kindProofRequest:
		decoded = proofRequest{r.ReadUint()}
	case kindProofResponse:
		decoded = proofResponse{r.ReadUint(), r.ReadUint()}
	case kindIdentityProof, kindIdentityRequest:
		decoded = readIdentityMessage(r, kind)
	case kindLinkReport, kindForwardRequest, kindForwarded, kindBatchRequest, kindBatchResponse:
		decoded = readLinkMessage(r, kind)
	case kindFollowerReport, kindParentReport, kindSubmission, kindOpening, kindUpdate:
		decoded = readTreeMessage(r, kind)
	case kindLinkMark, kindMarkAcknowledgement, kindQueueReport, kindBacklogReport:
		decoded = readFlowMessage(r, kind)
	case kindReplayReport:
		decoded = replayReport{r.ReadUint(), r.ReadUint(), r.ReadBool(), r.ReadBool()}
	case kindBodyLimitReport:
		decoded = bodyLimitReport{r.ReadUint()}
	case kindRelayRequest:
		decoded = relayRequest{codec.ReadList(r, r.ReadUint), r.ReadBytes()}
	case kindDistanceQuery, kindDistanceReport:
		decoded = readDistanceMessage(r, kind)
	default:
		return nil, fmt.Errorf("peer message has unknown kind %d", kind)
	}
	return decoded, r.Finish()
}
