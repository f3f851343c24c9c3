package client

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// errMemberUnhealthy has the code after which clientv3 resumes its watches and renewals on a new stream.
var errMemberUnhealthy = status.Error(codes.Unavailable, "tailrace: the member is silent, lagging or not ready, while another is healthy")

// newMovableContext returns a context for one call, which ends with errMemberUnhealthy once the selected member is unhealthy.
func newMovableContext(parent context.Context, selected *selection) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(context.WithValue(parent, selectionKey{}, selected))
	removeStream := func() {}
	selected.picked = func(health *memberHealth) {
		removeStream() // gRPC picks again if the connection has not taken the call.
		removeStream = health.addStream(ctx, cancel, selected.mayMove)
	}
	return ctx, cancel
}

// invokeMovable runs one attempt without a timeout, and returns its member, or nil if it reached none.
func invokeMovable(ctx context.Context, selected *selection, response proto.Message, send func(context.Context, proto.Message) error) (*memberHealth, error) {
	attemptCtx, cancel := newMovableContext(ctx, selected)
	defer cancel(nil)
	err := send(attemptCtx, response)
	// The next check then asks another member, even outside the client's zone.
	if check, isCheck := response.(*grpc_health_v1.HealthCheckResponse); isCheck && err == nil && check.Status == grpc_health_v1.HealthCheckResponse_NOT_SERVING {
		if health := selected.health.Load(); health != nil {
			health.observeUnready(time.Now())
		}
	}
	return selected.health.Load(), convertMovableError(attemptCtx, selected, err)
}

// convertMovableError also records an error that shows that the member has lost the store.
func convertMovableError(ctx context.Context, selected *selection, err error) error {
	if cause := context.Cause(ctx); status.Code(err) == codes.Canceled && (errors.Is(cause, errMemberUnhealthy) || errors.Is(cause, errRebalanced)) {
		return cause
	}
	if health := selected.health.Load(); health != nil && (errors.Is(err, rpctypes.ErrGRPCNoLeader) || errors.Is(err, rpctypes.ErrGRPCTimeout)) {
		health.observeFailure(time.Now())
	}
	return err
}

// interceptMovableStream ends a stream once its member is unhealthy.
func interceptMovableStream(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	switch method {
	case pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName, pb.KV_RangeStream_FullMethodName, observeMethod:
	default:
		return open(ctx, description, conn, method, options...)
	}
	selected := new(selection)
	if method == pb.Watch_Watch_FullMethodName {
		selected.placement = new(watchPlacement)
	}
	streamCtx, cancel := newMovableContext(ctx, selected)
	if selected.placement != nil {
		streamCtx = setMetadata(streamCtx, watchPositionsKey, "true")
	}
	stream, err := open(streamCtx, description, conn, method, options...)
	if err != nil {
		defer cancel(nil)
		return nil, convertMovableError(streamCtx, selected, err)
	}
	context.AfterFunc(stream.Context(), func() { cancel(nil) })
	movable := movableStream{stream, ctx, streamCtx, selected, method == pb.Lease_LeaseKeepAlive_FullMethodName}
	if selected.placement == nil {
		return movable, nil
	}
	watch := newProgressStream(ctx, conn, movable, cancel, selected.placement)
	go watch.runProgressRequests(streamCtx)
	go selected.placement.runRebalancing(streamCtx, cancel, watch.refreshProgress)
	return watch, nil
}

type movableStream struct {
	grpc.ClientStream
	callerCtx, ctx context.Context
	selected       *selection
	// isKeepAlive skips hasOtherMemberWithStore. clientv3 reopens that stream after any error, and sends no renewal until then.
	isKeepAlive bool
}

func (s movableStream) RecvMsg(response any) error {
	if err := s.ClientStream.RecvMsg(response); err != nil {
		// clientv3 does not resume after ErrGRPCNoLeader, so the caller gets that only in an outage of the store.
		if err = convertMovableError(s.ctx, s.selected, err); errors.Is(err, rpctypes.ErrGRPCNoLeader) && !s.isKeepAlive && s.hasOtherMemberWithStore() {
			return errMemberUnhealthy
		}
		return err
	}
	if health := s.selected.health.Load(); health != nil {
		health.observeMessage(time.Now())
	}
	return nil
}

// hasOtherMemberWithStore needs a default read, because a member passes probes for some time after it has lost the store.
func (s movableStream) hasOtherMemberWithStore() bool {
	conn := s.selected.conn.Load()
	if conn == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(s.callerCtx, metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)), conn.config.Load().ProbeInterval)
	defer cancel()
	others := conn.drawOtherMembers(s.selected.health.Load())
	results := make(chan error, len(others))
	for _, other := range others {
		go func() {
			_, err := other.readClusterID(ctx)
			results <- err
		}()
	}
	for range others {
		if <-results == nil {
			return true
		}
	}
	return false
}
