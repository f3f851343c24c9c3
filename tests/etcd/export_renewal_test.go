package etcd_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// forwardingStream delays each response, as a follower of etcd does that forwards one renewal at a time to its leader.
type forwardingStream struct{ grpc.ServerStream }

func (s forwardingStream) SendMsg(message any) error {
	time.Sleep(10 * time.Millisecond)
	return s.ServerStream.SendMsg(message)
}

func TestExportThroughFollowerRenewsLeasesWithinTTL(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	client := source.NewClient()
	require.NoError(t, scheduler.ForEach(t.Context(), scheduler.System{}, 4000, 256, func(ctx context.Context, _ int) error {
		lease, err := client.Grant(ctx, 20)
		if err == nil {
			_, err = client.KeepAlive(t.Context(), lease.ID)
		}
		return err
	}))
	var loginCount atomic.Int64
	output, err := runExport(t, source.Endpoints()[0], startConfiguredEtcd(t, func(config *embed.Config) {
		config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainStreamInterceptor(
			func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
				return handler(server, forwardingStream{stream})
			}), grpc.ChainUnaryInterceptor(
			func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				if info.FullMethod == pb.Auth_Authenticate_FullMethodName {
					loginCount.Add(1)
				}
				return handler(ctx, request)
			})}
	}), "--to-user", "root:password")
	require.NoError(t, err, output)
	require.EqualValues(t, 1, loginCount.Load(), "each login costs etcd a hash")
}
