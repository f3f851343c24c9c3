package watch

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nilvane/tailrace/internal/api/wire"
)

// invalidWatchID marks a refused create request, and a progress response for the whole stream.
const invalidWatchID = -1

// envelopeBytes exceeds the encoded size of a response without its events and cancel reason.
const envelopeBytes = 96

// Response is a WatchResponse whose events may be shared with other watchers.
// It is valid only until Connection.Send returns.
type Response struct {
	// Revision belongs in the header. In a response with events, the watcher has received every
	// event through Revision, so a client may resume at Revision+1.
	Revision int64
	// IsFinalProgress marks a notification that AccessChecker.MayResume has permitted.
	IsFinalProgress bool

	watchID         int64
	created         bool
	canceled        bool
	fragment        bool
	compactRevision int64
	cancelReason    string
	events          mem.BufferSlice
	part            responsePart
}

// responsePart describes a piece of a response that is too large to hold at
// once. The zero value is a whole response.
type responsePart struct {
	totalEventBytes int
	// continues is set in each piece but the first, and hasNext in each but the last.
	continues, hasNext bool
}

// GetMessageLength returns -1 for a whole response. Otherwise the encodings of
// consecutive Responses form one message, and it returns that message's length
// for the first of them and 0 for the others.
func (r *Response) GetMessageLength(header *pb.ResponseHeader) int {
	switch {
	case r.part.totalEventBytes == 0:
		return -1
	case r.part.continues:
		return 0
	}
	return len(r.appendEnvelope(nil, header)) + r.part.totalEventBytes
}

// IsLastPart reports whether r ends a message.
func (r *Response) IsLastPart() bool { return !r.part.hasNext }

// Encode returns the protobuf encoding of the response. Protobuf messages concatenate, so the
// result is a new envelope followed by the events. It stays valid after Connection.Send returns.
func (r *Response) Encode(header *pb.ResponseHeader) mem.BufferSlice {
	buffers := make(mem.BufferSlice, 1, 1+len(r.events))
	buffers[0] = mem.SliceBuffer(r.appendEnvelope(make([]byte, 0, envelopeBytes+len(r.cancelReason)), header))
	for _, event := range r.events {
		if temporary, ok := event.(*scratchEvent); ok {
			event = slices.Clone(temporary.SliceBuffer)
		}
		buffers = append(buffers, event)
	}
	return buffers
}

// AppendSmall appends what Encode returns, if that is sure to fit in the capacity of buffer.
func (r *Response) AppendSmall(buffer []byte, header *pb.ResponseHeader) (extended []byte, fits bool) {
	if envelopeBytes+len(r.cancelReason)+r.events.Len() > cap(buffer)-len(buffer) {
		return nil, false
	}
	buffer = r.appendEnvelope(buffer, header)
	return buffer[:len(buffer)+r.events.CopyTo(buffer[len(buffer):cap(buffer)])], true
}

// appendEnvelope runs for every watcher, and proto.Marshal takes longer.
func (r *Response) appendEnvelope(buffer []byte, header *pb.ResponseHeader) []byte {
	if r.part.continues {
		return buffer
	}
	envelope := wire.AppendHeader(buffer, header)
	envelope = wire.AppendVarintFields(envelope, 2,
		uint64(r.watchID), protowire.EncodeBool(r.created), protowire.EncodeBool(r.canceled), uint64(r.compactRevision))
	if r.cancelReason != "" {
		envelope = protowire.AppendString(protowire.AppendTag(envelope, 6, protowire.BytesType), r.cancelReason)
	}
	return wire.AppendVarintFields(envelope, 7, protowire.EncodeBool(r.fragment))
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
