package client

import (
	"context"
	"errors"
	"io"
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
	openMovable := func(ctx context.Context) (movableStream, error) {
		s := movableStream{callerCtx: ctx, selected: new(selection), isKeepAlive: method == pb.Lease_LeaseKeepAlive_FullMethodName}
		s.selected.isServerStream = method == pb.KV_RangeStream_FullMethodName || method == observeMethod
		s.selected.isPacked = method != pb.KV_RangeStream_FullMethodName
		s.selected.awaitsFirstChunk.Store(method == pb.KV_RangeStream_FullMethodName)
		if method == pb.Watch_Watch_FullMethodName {
			s.selected.placement, ctx = new(watchPlacement), setMetadata(setMetadata(ctx, watchPositionsKey, "true"), watchCompactionKey, "true")
		}
		s.ctx, s.cancel = newMovableContext(ctx, s.selected)
		var err error
		if s.ClientStream, err = open(s.ctx, description, conn, method, options...); err != nil {
			defer s.cancel(nil)
			return s, convertMovableError(s.ctx, s.selected, err)
		}
		context.AfterFunc(s.Context(), func() { s.cancel(nil) })
		return s, nil
	}
	if method == pb.Lease_LeaseKeepAlive_FullMethodName {
		return openKeepAliveStream(ctx, openMovable)
	}
	movable, err := openMovable(ctx)
	if err != nil {
		return nil, err
	}
	placement := movable.selected.placement
	if placement == nil {
		return movable, nil
	}
	watch := newProgressStream(ctx, conn, movable, movable.cancel, placement)
	go watch.runProgressRequests(movable.ctx)
	go placement.runRebalancing(movable.ctx, movable.cancel, watch.refreshProgress)
	return watch, nil
}

type movableStream struct {
	grpc.ClientStream
	callerCtx, ctx context.Context
	cancel         context.CancelCauseFunc
	selected       *selection
	// isKeepAlive leaves ErrGRPCNoLeader to keepAliveStream.
	isKeepAlive bool
}

func (s movableStream) RecvMsg(response any) error {
	if err := s.ClientStream.RecvMsg(response); err != nil {
		if health := s.selected.health.Load(); health != nil && status.Code(err) != codes.Canceled && !errors.Is(err, io.EOF) {
			health.observeStreamFailure(time.Now())
		}
		// clientv3 does not resume after ErrGRPCNoLeader, so the caller gets that only in an outage of the store.
		if err = convertMovableError(s.ctx, s.selected, err); errors.Is(err, rpctypes.ErrGRPCNoLeader) && !s.isKeepAlive && s.hasOtherMemberWithStore(s.callerCtx) {
			return errMemberUnhealthy
		}
		return err
	}
	s.selected.awaitsFirstChunk.Store(false)
	if health := s.selected.health.Load(); health != nil {
		health.observeMessage(time.Now())
	}
	return nil
}

// hasOtherMemberWithStore needs a default read, because a member passes probes for some time after it has lost the store.
// The store may be slow, so each read goes on while its member passes them.
func (s movableStream) hasOtherMemberWithStore(ctx context.Context) bool {
	conn := s.selected.conn.Load()
	if conn == nil {
		return false
	}
	ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(ctx, nil))
	defer cancel()
	others := conn.shuffleOtherMembers(s.selected.health.Load())
	results := make(chan error, len(others))
	for _, other := range others {
		memberCtx, cancelRead := context.WithCancel(ctx)
		go func() {
			defer cancelRead()
			other.waitForFailedProbe(memberCtx, conn.config.Load().ProbeInterval)
		}()
		go func() {
			_, err := other.readClusterID(setMetadata(memberCtx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
			results <- err
		}()
	}
	for range others {
		// A member checks the token after the read, so its refusal also shows that it has the store.
		if err := <-results; err == nil || isTokenError(err) {
			return true
		}
	}
	return false
}

// waitForFailedProbe also returns once ctx has ended.
func (m readyMember) waitForFailedProbe(ctx context.Context, interval time.Duration) {
	for m.sendProbe(ctx, interval).isReady {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
	if ctx.Err() == nil {
		m.health.observeFailure(time.Now())
	}
}
