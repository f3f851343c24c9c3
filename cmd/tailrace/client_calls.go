package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

const callTimeout = 10 * time.Minute

// errCallTimeout has no gRPC status, so that clientv3 does not repeat the call.
var errCallTimeout = fmt.Errorf("no endpoint has answered for %v", callTimeout)

// limitCallDuration ends a call after callTimeout. clientv3 waits for a connection without a limit.
func limitCallDuration(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	// A deadline would also reach the server, and could replace its own timeout.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(callTimeout, cancel)
	err := invoke(ctx, method, request, response, conn, options...)
	if !timer.Stop() && err != nil {
		return fmt.Errorf("%s: %w: %s", method, errCallTimeout, err.Error())
	}
	return err
}

// withTokenlessLoginRetry repeats a login that was refused for its token, on a new connection without credentials.
// clientv3 sends its expired token with each login, which etcd 3.4 refuses, and offers no way to drop that token.
func withTokenlessLoginRetry(getConfig func() clientv3.Config) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, conn, options...)
		if method != pb.Auth_Authenticate_FullMethodName || !errors.Is(rpctypes.Error(err), rpctypes.ErrInvalidAuthToken) {
			return err
		}
		config := getConfig()
		config.Username, config.Password = "", ""
		client, err := clientv3.New(config)
		if err != nil {
			return err
		}
		defer client.Close()
		return client.ActiveConnection().Invoke(ctx, method, request, response, options...)
	})
}
