package watch

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errEventsReceived = errors.New("events received")

// LargeRevisionError reports a revision whose events exceed Options.MaxWholeBytes.
type LargeRevisionError struct{ Revision int64 }

func (e LargeRevisionError) Error() string {
	return fmt.Sprintf("watch: the events of revision %d are too large to hold in memory", e.Revision)
}

// WaitForEvents returns the first events that match request, as whole revisions in order. It
// returns rpctypes.ErrGRPCCompacted if the start revision is compacted, a LargeRevisionError if the
// first events are too many, and the cause of ctx if that ends first.
func (h *Hub) WaitForEvents(ctx context.Context, request *pb.WatchCreateRequest) ([]*mvccpb.Event, error) {
	requests := make(chan *pb.WatchRequest, 1)
	requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
	var encoded mem.BufferSlice
	err := h.Serve(ctx, Connection{Requests: requests, refusesLargeRevisions: true, Send: func(response *Response) error {
		encoded = append(encoded, response.Encode(new(pb.ResponseHeader))...)
		switch {
		case response.compactRevision != 0:
			return rpctypes.ErrGRPCCompacted
		case response.canceled:
			return status.Error(codes.InvalidArgument, response.cancelReason)
		case response.created || response.fragment:
			return nil
		}
		return errEventsReceived
	}})
	if !errors.Is(err, errEventsReceived) {
		return nil, err
	}
	var response pb.WatchResponse
	err = proto.Unmarshal(encoded.Materialize(), &response)
	return response.Events, err
}
