package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// invalidWatchID marks a refused create request, and a progress response for the whole stream.
const invalidWatchID = -1

// envelopeBytes exceeds the encoded size of a response without its events and cancel reason.
const envelopeBytes = 96

// Response is a WatchResponse whose events are shared with other watchers.
// It is valid only until Connection.Send returns.
type Response struct {
	// Revision belongs in the header. In a response with events, the watcher has received every
	// event through Revision, so a client may resume at Revision+1.
	Revision int64

	watchID         int64
	created         bool
	canceled        bool
	fragment        bool
	compactRevision int64
	cancelReason    string
	events          mem.BufferSlice
}

// Encode returns the protobuf encoding of the response. Protobuf messages concatenate, so the
// result is a new envelope followed by references to each event's shared encoding.
func (r *Response) Encode(header *pb.ResponseHeader) mem.BufferSlice {
	// The envelope is encoded for every watcher, and proto.Marshal takes longer.
	envelope := make([]byte, 0, envelopeBytes+len(r.cancelReason))
	envelope = append(protowire.AppendTag(envelope, 1, protowire.BytesType), 0)
	envelope = appendVarintFields(envelope, 1, header.ClusterId, header.MemberId, uint64(header.Revision), header.RaftTerm)
	envelope[1] = byte(len(envelope) - 2) // The header has at most 44 bytes, so its length is a one-byte varint.
	envelope = appendVarintFields(envelope, 2,
		uint64(r.watchID), protowire.EncodeBool(r.created), protowire.EncodeBool(r.canceled), uint64(r.compactRevision))
	if r.cancelReason != "" {
		envelope = protowire.AppendString(protowire.AppendTag(envelope, 6, protowire.BytesType), r.cancelReason)
	}
	envelope = appendVarintFields(envelope, 7, protowire.EncodeBool(r.fragment))

	buffers := make(mem.BufferSlice, 1, 1+len(r.events))
	buffers[0] = mem.SliceBuffer(envelope)
	return append(buffers, r.events...)
}

// countFragmentEvents returns how many leading events fit in a response of maxBytes; at least one.
func countFragmentEvents(events mem.BufferSlice, maxBytes int) int {
	size := envelopeBytes
	for index, event := range events {
		size += event.Len()
		if size > maxBytes && index > 0 {
			return index
		}
	}
	return len(events)
}

// appendVarintFields appends the non-zero values as consecutive fields, starting at firstNumber.
func appendVarintFields(buffer []byte, firstNumber protowire.Number, values ...uint64) []byte {
	for index, value := range values {
		if value != 0 {
			buffer = protowire.AppendTag(buffer, firstNumber+protowire.Number(index), protowire.VarintType)
			buffer = protowire.AppendVarint(buffer, value)
		}
	}
	return buffer
}
