package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
)

func TestCallThatPausesAcrossReconnectionAvoidsOtherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var currentListener atomic.Pointer[bufconn.Listener]
		startMember := func(clusterID uint64) *grpc.Server {
			header, listener := &pb.ResponseHeader{ClusterId: clusterID, MemberId: 1}, bufconn.Listen(1<<20)
			server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				if method, _ := grpc.Method(stream.Context()); method == pb.KV_Put_FullMethodName {
					return stream.SendMsg(&pb.PutResponse{Header: header})
				}
				return stream.SendMsg(header)
			}))
			currentListener.Store(listener)
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			return server
		}
		server := startMember(1)
		replaceMember := func(clusterID uint64) {
			previous := server
			server = startMember(clusterID)
			previous.Stop()
			synctest.Wait()
		}
		conn, err := grpc.NewClient("passthrough:///member.invalid:1", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultServiceConfig(balancerConfig{ClusterName: "1", ProbeInterval: time.Second}.formatServiceConfig()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return currentListener.Load().DialContext(ctx) }))
		require.NoError(t, err)
		defer conn.Close()

		// The first pick returns only after the address has reconnected to cluster 2.
		replaceOnce := sync.OnceFunc(func() {
			replaceMember(2)
			time.AfterFunc(time.Second, func() { replaceMember(1) })
		})
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), selectionKey{}, &selection{picked: func(*memberHealth) { replaceOnce() }}), time.Minute)
		defer cancel()
		response, err := pb.NewKVClient(conn).Put(ctx, new(pb.PutRequest), grpc.WaitForReady(true))
		time.Sleep(2 * time.Second) // Lets the last replacement end.
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Header.ClusterId)
	})
}
