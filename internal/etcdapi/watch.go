package etcdapi

import (
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/watch"
)

// watchRequestBuffer lets a client send a few requests before it reads their responses.
const watchRequestBuffer = 16

// watchService connects gRPC streams to the watch hub.
type watchService struct {
	pb.UnimplementedWatchServer
	server *Server
}

func newWatchService(server *Server) pb.WatchServer {
	return &watchService{server: server}
}

func (s *watchService) Watch(stream pb.Watch_WatchServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	requests := make(chan *pb.WatchRequest, watchRequestBuffer)
	go func() {
		// Events continue after the client half-closes.
		if err := receiveWatchRequests(ctx, stream, requests); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()
	return s.server.hub.Serve(ctx, watch.Connection{
		Requests: requests,
		Send: func(response *watch.Response) error {
			return stream.SendMsg(encodedMessage(response.Encode(s.server.newHeader(response.Revision))))
		},
		Authorize:        func(key, rangeEnd []byte) error { return s.server.authorizeRead(ctx, key, rangeEnd) },
		ProgressInterval: s.server.config.WatchProgressNotifyInterval,
		FragmentBytes:    maxMessageBytes,
	})
}

func receiveWatchRequests(ctx context.Context, stream pb.Watch_WatchServer, requests chan<- *pb.WatchRequest) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case requests <- request:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
