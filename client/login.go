package client

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errLoginInterrupted = status.Error(codes.Unavailable, "tailrace: the login timed out, or its member is stopping")

// interceptLogin replaces etcd's errors for a timeout and a stop. clientv3 logs in to resume a
// watch, and ends the watch after an error that it knows, because it removes that error's status code.
func interceptLogin(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, response, conn, options...)
	if method == pb.Auth_Authenticate_FullMethodName && (errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, rpctypes.ErrGRPCStopped)) {
		return errLoginInterrupted
	}
	return err
}
