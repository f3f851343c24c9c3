package leases_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// A watcher that does not read holds the drain open for longer than the TTL.
func TestDrainingMemberExpiresNoLease(t *testing.T) {
	const leaseCount, ttl = 5, 4 * time.Second
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	client := cluster.NewClient()
	stream := testassert.RequireOK(pb.NewWatchClient(cluster.NewClient().ActiveConnection()).Watch(ctx))(t)
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("large")}}}))
	testassert.RequireOK(stream.Recv())(t)
	for range 20 {
		testassert.RequireOK(client.Put(ctx, "large", strings.Repeat("x", 1<<20)))(t)
	}
	holdLeases(ctx, t, newClients(cluster, 1), leaseCount, ttl)
	time.Sleep(ttl / 4) // The next renewals are almost due.
	revision := testassert.RequireOK(client.Get(ctx, "key"))(t).Header.Revision
	cluster.Members[0].Stop()
	cluster.Members[0].Restart()
	require.Equal(t, revision, testassert.RequireOK(cluster.NewClient().Get(ctx, "key"))(t).Header.Revision, "leased keys were deleted")
}
