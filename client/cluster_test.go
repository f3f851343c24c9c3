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

func TestClusterThatListsSlowEndpointOfAnotherWinsNoTie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		header, resumeTime := &pb.ResponseHeader{ClusterId: 1, MemberId: 1}, time.Now().Add(500*time.Millisecond)
		answering := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.Method(stream.Context()); method == pb.KV_Put_FullMethodName {
				return stream.SendMsg(&pb.PutResponse{Header: header})
			}
			for _, addresses := range metadata.ValueFromIncomingContext(stream.Context(), "tailrace-addresses") {
				_ = stream.SetHeader(metadata.MD{"tailrace-addresses": strings.Split(addresses, ",")})
			}
			return stream.SendMsg(header)
		}))
		slow := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			time.Sleep(time.Until(resumeTime))
			return stream.SendMsg(&pb.ResponseHeader{ClusterId: 2, MemberId: 2})
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := connectInMemory(t, client.Options{}, []*grpc.Server{answering, slow}).Put(ctx, "key", "value")
		time.Sleep(time.Until(resumeTime.Add(time.Second)))
		require.Error(t, err)
	})
}

// gRPC's default idle timeout is 30 minutes.
func TestIdleClientKeepsRenamedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var name atomic.Value
		name.Store("old")
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.Method(stream.Context()); method == pb.KV_Put_FullMethodName {
				return stream.SendMsg(new(pb.PutResponse))
			}
			_ = stream.SetHeader(metadata.Pairs(client.ClusterNameKey, name.Load().(string)))
			return stream.SendMsg(&pb.ResponseHeader{ClusterId: 1, MemberId: 1})
		}))
		etcd := connectInMemory(t, client.Options{ClusterName: "old"}, []*grpc.Server{server})
		testassert.RequireOK(etcd.Put(t.Context(), "key", "value"))(t)
		name.Store("new")
		time.Sleep(2 * time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t)
	})
}
