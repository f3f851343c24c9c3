package watch

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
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
	buffers := make(mem.BufferSlice, 1, 1+len(r.events))
	buffers[0] = marshal(&pb.WatchResponse{
		Header:          header,
		WatchId:         r.watchID,
		Created:         r.created,
		Canceled:        r.canceled,
		CompactRevision: r.compactRevision,
		CancelReason:    r.cancelReason,
		Fragment:        r.fragment,
	})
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

// marshal panics on an error: the only possible one is invalid UTF-8 in the cancel reason,
// which stream.refuse replaces.
func marshal(response *pb.WatchResponse) mem.SliceBuffer {
	encoded, err := proto.Marshal(response)
	if err != nil {
		panic(fmt.Sprintf("marshal WatchResponse: %v", err))
	}
	return encoded
}
