package logformat

import (
	"bytes"
	"encoding/binary"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// BatchReference identifies a batch with a payload, also among copies of a process that repeat its ID.
type BatchReference struct {
	ID BatchID
	// Nonce is the argument of EncodePayload.
	Nonce uint64
}

// GetReference returns false for a batch without a nonce: a token, or a batch of an old release.
func (b Batch) GetReference() (reference BatchReference, hasNonce bool) {
	offset := len(b.Payload) - 8
	if offset < 0 || !bytes.HasSuffix(b.Payload[:offset], []byte(nonceFrameHeader)) {
		return BatchReference{}, false
	}
	return BatchReference{b.ID, binary.LittleEndian.Uint64(b.Payload[offset:])}, true
}

// WriteBatchReference writes what ReadBatchReference reads.
func WriteBatchReference(w *codec.Writer, reference BatchReference) {
	WriteBatchID(w, reference.ID)
	w.WriteUint(reference.Nonce)
}

// ReadBatchReference reads one reference.
func ReadBatchReference(r *codec.Reader) BatchReference {
	return BatchReference{readBatchID(r), r.ReadUint()}
}
