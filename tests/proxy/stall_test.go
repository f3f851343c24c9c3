package proxy_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestStalledCallerGetsEachEventOnce(t *testing.T) {
	const watchCount, eventCount = 3, 20
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	etcd := testcluster.NewClient(t, clientv3.Config{
		Endpoints: []string{c.StartProxy(c.Endpoints()).Endpoint()}, DialOptions: []grpc.DialOption{grpc.WithStaticStreamWindowSize(64 << 10)},
	})
	stream := testassert.RequireOK(pb.NewWatchClient(etcd.ActiveConnection()).Watch(ctx))(t)
	for range watchCount {
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
		require.True(t, testassert.RequireOK(stream.Recv())(t).Created)
	}
	for range eventCount {
		testassert.RequireOK(etcd.Put(ctx, "key", strings.Repeat("x", 200<<10)))(t)
	}
	versions := map[int64]int64{}
	for receivedCount, responseCount := 0, 0; receivedCount < watchCount*eventCount; responseCount++ {
		if responseCount%15 == 0 {
			time.Sleep(1500 * time.Millisecond) // The proxy takes 1 s without a read for a stall.
		}
		response := testassert.RequireOK(stream.Recv())(t)
		require.NotEmpty(t, response.Events)
		for _, event := range response.Events {
			versions[response.WatchId]++
			receivedCount++
			require.Equal(t, versions[response.WatchId], event.Kv.Version)
		}
	}
}
