package proxy_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestAuthWriteReportsMissingUserAfterLostResponse(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	proxyEndpoints := []string{c.StartProxy(c.Endpoints()).Endpoint()}
	var losesResponse atomic.Bool
	loseResponse := grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, conn, options...)
			if method == pb.Auth_UserDelete_FullMethodName && losesResponse.Swap(false) {
				return rpctypes.ErrGRPCStopped
			}
			return err
		})
	for _, hasAuth := range []bool{false, true} {
		if hasAuth {
			enableAuth(ctx, t, c.NewClient())
		}
		for _, config := range []clientv3.Config{
			{Endpoints: c.Endpoints(), DialOptions: append(client.DialOptions(client.Options{}), loseResponse)},
			{Endpoints: proxyEndpoints, DialOptions: append(client.DialOptions(client.Options{}), loseResponse)},
			{Endpoints: proxyEndpoints},
			{Endpoints: c.Endpoints()},
		} {
			config.Username, config.Password = "root", password
			losesResponse.Store(true)
			_, err := testcluster.NewClient(t, config).UserDelete(ctx, "absent")
			require.ErrorIs(t, err, rpctypes.ErrUserNotFound)
		}
	}
}
