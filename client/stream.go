package client

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// errMemberSilent has the code after which clientv3 resumes its watches and renewals on a new stream.
var errMemberSilent = status.Error(codes.Unavailable, "tailrace: the stream's member does not answer calls that other members answer")

// interceptMovableStream ends a watch or keep-alive stream once its member has fallen silent.
func interceptMovableStream(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if method != pb.Watch_Watch_FullMethodName && method != pb.Lease_LeaseKeepAlive_FullMethodName {
		return open(ctx, description, conn, method, options...)
	}
	selected := &selection{isStream: true}
	streamCtx, cancel := context.WithCancelCause(context.WithValue(ctx, selectionKey{}, selected))
	stream, err := open(streamCtx, description, conn, method, options...)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	stopMoving := func() bool { return false }
	if health := selected.health.Load(); health != nil {
		stopMoving = context.AfterFunc(health.getStreamContext(), func() { cancel(errMemberSilent) })
	}
	context.AfterFunc(stream.Context(), func() {
		stopMoving()
		cancel(nil)
	})
	return movableStream{stream, streamCtx}, nil
}

type movableStream struct {
	grpc.ClientStream
	ctx context.Context
}

func (s movableStream) RecvMsg(response any) error {
	err := s.ClientStream.RecvMsg(response)
	if err != nil && errors.Is(context.Cause(s.ctx), errMemberSilent) {
		return errMemberSilent
	}
	return err
}
