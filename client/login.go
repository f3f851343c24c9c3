package client

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var errLoginInterrupted = status.Error(codes.Unavailable, "tailrace: the login timed out, or its member is stopping")

// interceptLogin replaces etcd's errors for a timeout and a stop. clientv3 logs in to resume a
// watch, and ends the watch after an error that it knows, because it removes that error's status code.
func interceptLogin(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, response, conn, options...)
	if hasLoggedIn, isAwaited := ctx.Value(loginKey{}).(*bool); isAwaited && method == pb.Auth_Authenticate_FullMethodName {
		*hasLoggedIn = err == nil
	}
	if method == pb.Auth_Authenticate_FullMethodName && (errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCStopped)) {
		return errLoginInterrupted
	}
	return err
}

type loginKey struct{}

// refreshToken opens a stream, before which clientv3 logs in if it has a password. Passing a token
// error on would do that too, but clientv3 would then repeat the call under a new request ID.
func refreshToken(ctx context.Context, conn *grpc.ClientConn) (hasLoggedIn bool) {
	ctx, cancel := context.WithCancel(context.WithValue(metadata.NewOutgoingContext(ctx, nil), loginKey{}, &hasLoggedIn))
	defer cancel()
	_, _ = conn.NewStream(ctx, new(grpc.StreamDesc), probeMethod) // Only the login matters.
	return hasLoggedIn
}

func isTokenError(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(err, rpctypes.ErrGRPCUserEmpty) || errors.Is(err, rpctypes.ErrGRPCAuthOldRevision)
}
