package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// A proxy without members reports the outage only after a timeout, so the first no longer counts as failed when the last does.
func TestRenewalsEndIfEveryEndpointReportsOutageLate(t *testing.T) {
	for range 20 { // The client chooses endpoints at random.
		requireRenewalsEndInOutage(t)
	}
}

func requireRenewalsEndInOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			var timeout <-chan time.Time
			switch method, _ := grpc.Method(stream.Context()); method {
			case pb.Lease_LeaseKeepAlive_FullMethodName:
				timeout = time.After(6 * time.Second)
			case pb.Auth_AuthStatus_FullMethodName:
			default:
				return stream.SendMsg(&pb.ResponseHeader{ClusterId: 1, MemberId: 1})
			}
			select {
			case <-timeout:
			case <-stream.Context().Done():
			}
			return rpctypes.ErrGRPCNoLeader
		})
		etcd := connectInMemory(t, client.Options{}, []*grpc.Server{grpc.NewServer(handler), grpc.NewServer(handler), grpc.NewServer(handler)})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := testassert.RequireOK(pb.NewLeaseClient(etcd.ActiveConnection()).LeaseKeepAlive(ctx))(t).Recv()
		require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	})
}
