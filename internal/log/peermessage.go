package log

import (
	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// The messages that work around a faulty peer link.
const (
	kindLinkReport     = 20
	kindForwardRequest = 21
	kindForwarded      = 22
	kindBatchRequest   = 23
	kindBatchResponse  = 24
)

// linkReport accompanies each heartbeat. Its lists cover the sender's mesh, and are empty in a healthy cluster.
type linkReport struct {
	// unheardIDs are the peers whose reports do not arrive over the direct link.
	unheardIDs []uint64
	// unreachableIDs are the peers that the sender cannot forward to.
	unreachableIDs []uint64
	// lateIDs are the peers whose proposals usually reach the sender too late for its claims.
	lateIDs []uint64
	// followerCount counts all members below the sender.
	followerCount uint64
	// writeRate is the records per second that the sender and its followers append.
	writeRate uint64
	// isLeaving means that the sender becomes a follower.
	isLeaving bool
}

// forwardRequest asks a peer to pass an encoded message to receiverID.
type forwardRequest struct {
	receiverID uint64
	data       []byte
}

// forwarded holds an encoded message of originID.
type forwarded struct {
	originID uint64
	data     []byte
}

// batchRequest asks a racer for batches of its claim of position.
type batchRequest struct {
	position uint64
	batchIDs []logformat.BatchID
}

// batchResponse answers a batchRequest with the batches that the racer may pass on.
type batchResponse struct {
	position uint64
	batches  []logformat.Batch
}

func (m linkReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindLinkReport)
	codec.WriteList(w, m.unheardIDs, (*codec.Writer).WriteUint)
	codec.WriteList(w, m.unreachableIDs, (*codec.Writer).WriteUint)
	codec.WriteList(w, m.lateIDs, (*codec.Writer).WriteUint)
	w.WriteUint(m.followerCount)
	w.WriteUint(m.writeRate)
	w.WriteBool(m.isLeaving)
}

func (m forwardRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindForwardRequest)
	w.WriteUint(m.receiverID)
	w.WriteBytes(m.data)
}

func (m forwarded) writeTo(w *codec.Writer) {
	w.WriteUint(kindForwarded)
	w.WriteUint(m.originID)
	w.WriteBytes(m.data)
}

func (m batchRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindBatchRequest)
	w.WriteUint(m.position)
	codec.WriteList(w, m.batchIDs, logformat.WriteBatchID)
}

func (m batchResponse) writeTo(w *codec.Writer) {
	w.WriteUint(kindBatchResponse)
	w.WriteUint(m.position)
	codec.WriteList(w, m.batches, logformat.WriteBatch)
}

// readLinkMessage reads a message of one of the kinds in this file.
func readLinkMessage(r *codec.Reader, kind uint64) message {
	switch kind {
	case kindLinkReport:
		return linkReport{codec.ReadList(r, r.ReadUint), codec.ReadList(r, r.ReadUint), codec.ReadList(r, r.ReadUint), r.ReadUint(), r.ReadUint(), r.ReadBool()}
	case kindForwardRequest:
		return forwardRequest{r.ReadUint(), r.ReadBytes()}
	case kindForwarded:
		return forwarded{r.ReadUint(), r.ReadBytes()}
	case kindBatchRequest:
		return batchRequest{r.ReadUint(), logformat.ReadBatchIDs(r)}
	default:
		return batchResponse{r.ReadUint(), logformat.ReadBatches(r)}
	}
}
