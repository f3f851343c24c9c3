package migrate

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const tokenTTL = time.Minute

// expiringTokenServer issues tokens that expire however often they are used, as JWTs do.
type expiringTokenServer struct {
	pb.UnimplementedAuthServer
	slowFollower
	loginCount atomic.Int64
}

func (s *expiringTokenServer) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	s.loginCount.Add(1)
	time.Sleep(100 * time.Millisecond)
	return &pb.AuthenticateResponse{Token: time.Now().Add(tokenTTL).Format(time.RFC3339)}, nil
}

func checkTokenExpiry(ctx context.Context) error {
	if metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)[0] < time.Now().Format(time.RFC3339) {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return nil
}

type tokenCheckingStream struct{ grpc.ServerStream }

func (s tokenCheckingStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return checkTokenExpiry(s.Context())
}

func TestLeasesAreGrantedAndRenewedAcrossTokenExpiries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, etcd := bufconn.Listen(1<<20), &expiringTokenServer{}
		server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if info.FullMethod != pb.Auth_Authenticate_FullMethodName {
				if err := checkTokenExpiry(ctx); err != nil {
					return nil, err
				}
			}
			return handler(ctx, request)
		}), grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			err := handler(server, tokenCheckingStream{stream})
			return cmp.Or(checkTokenExpiry(stream.Context()), err)
		}))
		pb.RegisterLeaseServer(server, etcd)
		pb.RegisterAuthServer(server, etcd)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		client := testassert.RequireOK(clientv3.New(clientv3.Config{Endpoints: []string{"etcd"}, Username: "root", Password: "password", Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
			WithoutStreamLogins(), WithSharedLogins(),
		}}))(t)
		defer client.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		ttls := map[int64]int64{}
		for id := range int64(followerLeaseCount) {
			ttls[id] = followerLeaseTTL
		}

		time.Sleep(2 * tokenTTL)
		require.NoError(t, Etcd{Client: client}.grantLeases(ctx, ttls))
		assert.Less(t, etcd.loginCount.Load(), int64(5))

		var longestGap time.Duration
		for range 2 * tokenTTL / time.Second {
			time.Sleep(time.Second)
			for id := range ttls {
				longestGap = max(longestGap, time.Since(time.Unix(0, etcd.renewedAt[id].Load())))
			}
		}
		assert.Less(t, longestGap, (followerLeaseTTL-1)*time.Second)

		cancel()
		time.Sleep(2 * tokenTTL)
		assert.NoError(t, (&sourceMember{conn: client.ActiveConnection()}).renewLeases(t.Context(), []int64{1, 2}))
	})
}
