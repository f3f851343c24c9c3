package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// fakeProxy has no probe, and changes its cluster on open connections.
type fakeProxy struct {
	pb.UnimplementedAuthServer
	clusterID atomic.Uint64
}

func (p *fakeProxy) AuthStatus(context.Context, *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	return &pb.AuthStatusResponse{Header: &pb.ResponseHeader{ClusterId: p.clusterID.Load()}}, nil
}

func TestProxyThatConnectsAfterRestoreGetsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy, servers := new(fakeProxy), []*grpc.Server{grpc.NewServer(), grpc.NewServer()}
		proxy.clusterID.Store(1)
		for _, server := range servers {
			pb.RegisterAuthServer(server, proxy)
		}
		etcd := connectInMemory(t, client.Options{}, servers)
		proxy.clusterID.Store(2)
		etcd.SetEndpoints(etcd.Endpoints()[0], aliasPrefix+etcd.Endpoints()[1])
		time.Sleep(5 * time.Second)
		servers[0].Stop()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.EqualValues(t, 2, testassert.RequireOK(etcd.AuthStatus(ctx))(t).Header.ClusterId)
	})
}

func TestFirstCallDoesNotWaitForSilentEndpointThatIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		header := &pb.ResponseHeader{ClusterId: 1, MemberId: 1}
		answering := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.Method(stream.Context()); method == pb.KV_Put_FullMethodName {
				return stream.SendMsg(&pb.PutResponse{Header: header})
			}
			for _, addresses := range metadata.ValueFromIncomingContext(stream.Context(), "tailrace-addresses") {
				_ = stream.SetHeader(metadata.MD{"tailrace-addresses": strings.Split(addresses, ",")})
			}
			return stream.SendMsg(header)
		}))
		silent := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			<-stream.Context().Done()
			return stream.Context().Err()
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
		defer cancel()
		testassert.RequireOK(connectInMemory(t, client.Options{}, []*grpc.Server{answering, silent}).Put(ctx, "key", "value"))(t)
	})
}
