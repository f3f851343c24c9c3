package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// watchPositionsKey requests watch.Connection.TracksPositions, and confirms it in the response.
const watchPositionsKey = "tailrace-watch-positions"

// watchCompactionKey requests watch.Connection.ReportsCompaction.
const watchCompactionKey = "tailrace-watch-compaction"

// watchService connects gRPC streams to the watch hub.
type watchService struct {
	pb.UnimplementedWatchServer
	server *Server
}

// watchMessage is a WatchResponse whose events are already encoded.
type watchMessage struct {
	header   pb.ResponseHeader
	response *watch.Response
}

// GetMessageLength implements transport.MessagePart.
func (m *watchMessage) GetMessageLength() int { return m.response.GetMessageLength(&m.header) }

// CanJoin implements transport.JoinableMessage. clientv3 creates the watches of a stream one at a time, so only events wait.
func (m *watchMessage) CanJoin() bool {
	eventCount, _ := m.response.MeasureEvents()
	return eventCount > 0
}

// IsLastPart implements gateway.MessagePart.
func (m *watchMessage) IsLastPart() bool { return m.response.IsLastPart() }

func newWatchService(server *Server) pb.WatchServer {
	server.observeTokenKey()
	server.hub.TrackTokenKey(func() uint32 { return server.state.Auth().GetTokenKeyID() })
	server.tasks.Go(func() { wakeup.RunPeriodically(server.drainCtx, monitorInterval, server.hub.ReportCompaction) })
	return &watchService{server: server}
}

func (s *watchService) Watch(stream pb.Watch_WatchServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	tracksPositions := getMetadata(ctx, watchPositionsKey) != ""
	if tracksPositions {
		if err := stream.SetHeader(metadata.Pairs(watchPositionsKey, "true")); err != nil {
			return err
		}
	}
	var access watch.AccessChecker
	// clientv3 resumes after its last response. Package client hides the notification from it.
	if getMetadata(ctx, rpctypes.MetadataClientAPIVersionKey) != "" {
		access, _ = ctx.Value(guardKey{}).(watch.AccessChecker)
	}
	message := new(watchMessage) // SendMsg does not retain it.
	meter := s.server.admission.NewMeter(s.server.getCaller(ctx))
	requestMeter := s.server.admission.NewMeter(s.server.getCaller(ctx))
	return s.server.hub.Serve(ctx, watch.Connection{
		Requests: receiveRequests(ctx, cancel, func() (*pb.WatchRequest, error) { return s.receiveRequest(ctx, stream, requestMeter) }),
		Send: func(response *watch.Response) error {
			if _, byteCount := response.MeasureEvents(); meter.PayForEvents(ctx, getWatchResponseCost(byteCount), byteCount) {
				s.server.recordThrottling(ctx, nil)
			}
			message.response, message.header.Revision = response, response.Revision
			s.server.completeHeader(&message.header)
			return stream.SendMsg(message)
		},
		Authorize: func(key, rangeEnd []byte) error { return s.server.authorizeRead(ctx, key, rangeEnd) },
		Identify: func() watch.Owner {
			source := s.server.getSource(ctx, nil)
			return watch.Owner{User: source.User, Host: source.Host}
		},
		ProgressInterval:  s.server.config.WatchProgressNotifyInterval,
		FragmentBytes:     maxMessageBytes,
		TracksPositions:   tracksPositions,
		ReportsCompaction: getMetadata(ctx, watchCompactionKey) != "",
		Access:            access,
	})
}

// receiveRequest paces the creation of watches, and other requests as reads. The stream's present watches deliver meanwhile.
func (s *watchService) receiveRequest(ctx context.Context, stream pb.Watch_WatchServer, meter *admission.Meter) (*pb.WatchRequest, error) {
	request, err := stream.Recv()
	if err == nil && request.GetCreateRequest() != nil {
		err = s.server.waitForAdmission(ctx, admission.Demand{admission.WatchCreations: admission.WatchCreationCost})
	} else if err == nil && meter.Pay(ctx, getWatchResponseCost(0)) {
		s.server.recordThrottling(ctx, nil)
	}
	return request, err
}
