package proxy

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

var errObserverStalled = status.Error(codes.Unavailable, reasonSuspended)

// forwardObservations buffers up to maxBacklogBytes, and ends the stream if its caller then reads nothing for stallTimeout.
// Unsent responses would hold memory on the member that all callers share. cancel ends ctx, which is that of stream.
func forwardObservations(ctx context.Context, cancel context.CancelFunc, stream grpc.ClientStream, downstream grpc.ServerStream) error {
	member := &upstream[concurrencypb.LeaderRequest, concurrencypb.LeaderResponse]{responses: make(chan *concurrencypb.LeaderResponse)}
	go member.runReceiver(ctx, stream)
	// The first response of backlog is being sent, and its result arrives on sent.
	var backlog []*concurrencypb.LeaderResponse
	sent := make(chan error)
	sendResponse := func(response *concurrencypb.LeaderResponse) { sent <- downstream.SendMsg(response) }
	for responses, byteCount := member.responses, 0; responses != nil || len(backlog) > 0; {
		incoming := responses
		var stalled <-chan time.Time
		if byteCount > maxBacklogBytes {
			incoming, stalled = nil, time.After(stallTimeout)
		}
		select {
		case response, isOpen := <-incoming:
			if !isOpen {
				responses = nil
			} else if backlog = append(backlog, response); len(backlog) == 1 {
				go sendResponse(response)
			} else {
				byteCount += proto.Size(response) + decodedOverheadBytes
			}
		case err := <-sent:
			if err != nil {
				return err
			}
			if backlog[0], backlog = nil, backlog[1:]; len(backlog) > 0 {
				byteCount -= proto.Size(backlog[0]) + decodedOverheadBytes
				go sendResponse(backlog[0])
			}
		case <-stalled:
			cancel()
			clear(backlog)
			return cmp.Or(<-sent, errObserverStalled)
		}
	}
	return member.err
}
