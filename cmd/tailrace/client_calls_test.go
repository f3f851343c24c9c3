package main

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const tokenTTL = time.Minute

// expiringTokenServer issues its tokens' expiry times as tokens.
type expiringTokenServer struct {
	pb.UnimplementedAuthServer
	pb.UnimplementedClusterServer
}

func (expiringTokenServer) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	return &pb.AuthenticateResponse{Token: time.Now().Add(tokenTTL).Format(time.RFC3339)}, nil
}

func (expiringTokenServer) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{}, nil
}

// refuseExpiredToken also checks logins, as etcd 3.4 does.
func refuseExpiredToken(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if tokens := metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC); len(tokens) > 0 && tokens[0] < time.Now().Format(time.RFC3339) {
		time.Sleep(time.Second) // A loop of logins must reach its deadline in simulated time.
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return handler(ctx, request)
}

func runWithClient(t *testing.T, hasNoCallTimeout bool, test func(context.Context, *testing.T, *clientv3.Client, *grpc.Server)) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.UnaryInterceptor(refuseExpiredToken))
		pb.RegisterAuthServer(server, expiringTokenServer{})
		pb.RegisterClusterServer(server, expiringTokenServer{})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		flags := addClientFlags(pflag.NewFlagSet("", pflag.ContinueOnError), []string{"etcd"}, "")
		flags.user, flags.hasNoCallTimeout = "root:password", hasNoCallTimeout
		flags.config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })}
		client := testassert.RequireOK(flags.connect(t.Context()))(t)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout+time.Minute)
		defer cancel()
		test(ctx, t, client, server)
	})
}

func TestToolLogsInWithoutExpiredToken(t *testing.T) {
	runWithClient(t, false, func(ctx context.Context, t *testing.T, client *clientv3.Client, _ *grpc.Server) {
		for range 2 {
			time.Sleep(2 * tokenTTL)
			testassert.RequireOK(client.MemberList(ctx))(t)
		}
	})
}

func TestCallEndsAfterLossOfEndpoints(t *testing.T) {
	for hasNoCallTimeout, expected := range map[bool]error{false: errCallTimeout, true: context.DeadlineExceeded} {
		runWithClient(t, hasNoCallTimeout, func(ctx context.Context, t *testing.T, client *clientv3.Client, server *grpc.Server) {
			server.Stop()
			startTime := time.Now()
			_, err := client.MemberList(ctx)
			require.ErrorIs(t, err, expected)
			require.GreaterOrEqual(t, time.Since(startTime), callTimeout)
		})
	}
}
