package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/watch"
)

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
	return s.server.hub.Serve(ctx, watch.Connection{
		Requests: receiveRequests(ctx, cancel, stream.Recv),
		Send: func(response *watch.Response) error {
			return stream.SendMsg(encodedMessage(response.Encode(s.server.newHeader(response.Revision))))
		},
		Authorize:        func(key, rangeEnd []byte) error { return s.server.authorizeRead(ctx, key, rangeEnd) },
		ProgressInterval: s.server.config.WatchProgressNotifyInterval,
		FragmentBytes:    maxMessageBytes,
	})
}
