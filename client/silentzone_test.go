package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestStreamOfIdleClientSkipsOtherSilentMembers(t *testing.T) {
	const memberCount, silentCount = 7, 5
	// The client chooses members at random.
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			calls := make(chan heldCall, 16)
			var members []*probedMember
			var servers []*grpc.Server
			for id := range uint64(memberCount) {
				member := &probedMember{id: id + 1, hasProbe: true, calls: calls}
				members, servers = append(members, member), append(servers, grpc.NewServer(grpc.UnknownServiceHandler(member.serveCall)))
			}
			leases := pb.NewLeaseClient(connectInMemory(t, client.Options{Zone: "zone1"}, servers).ActiveConnection())
			stream := testassert.RequireOK(leases.LeaseKeepAlive(t.Context()))(t)
			require.Same(t, members[0], (<-calls).member)
			time.Sleep(1500 * time.Millisecond)
			faultTime := time.Now()
			for _, member := range members[:silentCount] {
				member.isSilent.Store(true)
			}
			_, err := stream.Recv()
			require.Equal(t, codes.Unavailable, status.Code(err))
			require.LessOrEqual(t, time.Since(faultTime), 2*client.DefaultProbeInterval)
			for range memberCount {
				testassert.RequireOK(leases.LeaseKeepAlive(t.Context()))(t)
				require.Greater(t, (<-calls).member.id, uint64(silentCount))
			}

			members[0].isSilent.Store(false)
			time.Sleep(5 * time.Second)
			testassert.RequireOK(leases.LeaseKeepAlive(t.Context()))(t)
			require.Same(t, members[0], (<-calls).member)
		})
	}
}
