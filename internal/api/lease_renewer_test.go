package api

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const shortLeaseID, laterLeaseID = 2, 3

// expiresAtTTL runs the timers, and reports whether shortLeaseID expires before a lease that ends later.
func (f *peerFixture) expiresAtTTL(t *testing.T) bool {
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(laterLeaseID, command.MinLeaseTTL+1)))(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := runAsync(func() error { return f.backend.expirer.Run(ctx) })
	hasExpired := func(id int64) bool {
		age, remaining := f.backend.expirer.GetTimer(id)
		return age+remaining == 0
	}
	waitUntil(t, func() bool { return hasExpired(laterLeaseID) })
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	return hasExpired(shortLeaseID)
}

func TestMemberExpiresALeaseAtItsTTLUnlessItHasSentTheClientAway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		endStream func(t *testing.T, f *peerFixture, stream pb.Lease_LeaseKeepAliveClient)
		expected  bool
	}{
		"the client disconnects": {func(*testing.T, *peerFixture, pb.Lease_LeaseKeepAliveClient) {}, true},
		"the client ends its stream": {func(t *testing.T, _ *peerFixture, stream pb.Lease_LeaseKeepAliveClient) {
			require.NoError(t, stream.CloseSend())
			require.Error(t, getError(stream.Recv()))
		}, true},
		"the member ends an idle stream": {func(t *testing.T, f *peerFixture, stream pb.Lease_LeaseKeepAliveClient) {
			f.backend.isUnreachable.Store(true)
			require.ErrorIs(t, getError(stream.Recv()), rpctypes.ErrGRPCNoLeader)
		}, false},
		"the member refuses a new stream": {func(t *testing.T, f *peerFixture, stream pb.Lease_LeaseKeepAliveClient) {
			require.NoError(t, stream.CloseSend())
			require.Error(t, getError(stream.Recv()))
			f.backend.isUnreachable.Store(true)
			refused := testassert.RequireOK(pb.NewLeaseClient(f.dial()).LeaseKeepAlive(clientv3.WithRequireLeader(t.Context())))(t)
			require.ErrorIs(t, getError(refused.Recv()), rpctypes.ErrGRPCNoLeader)
		}, false},
		"the member evicts the connection": {func(t *testing.T, f *peerFixture, stream pb.Lease_LeaseKeepAliveClient) {
			// A connection of the host with the most yields to another host. The other connections of that host return at once.
			isOtherEvicted := true
			for isOtherEvicted {
				for f.listener.budget.GetStatistics().ConnectionCount < testLimits.ConnectionCount {
					f.listener.budget.Admit(netip.MustParseAddr("127.0.0.1"), func() { isOtherEvicted = true }).SetCallCount(1)
				}
				isOtherEvicted = false
				f.listener.budget.Admit(netip.IPv6Loopback(), func() {}).Close()
			}
			require.Error(t, getError(stream.Recv()))
		}, false},
		"the client leaves during a stall": {func(t *testing.T, f *peerFixture, _ pb.Lease_LeaseKeepAliveClient) {
			openGate, stream := f.backend.closeGate(t), f.server.renewals.openStream(func(error) {})
			stalled, _ := stream.requestRenewal(shortLeaseID, auth.Identity{}, false)
			stream.close()
			time.Sleep(minPartitionedStall)
			openGate()
			waitUntil(t, stalled.isDone.Load)
		}, false},
		"a repeat is unanswered": {func(t *testing.T, f *peerFixture, _ pb.Lease_LeaseKeepAliveClient) {
			openGate, queue := f.backend.closeGate(t), f.server.renewals
			stream := queue.openStream(func(error) {})
			first, _ := stream.requestRenewal(shortLeaseID, auth.Identity{}, false)
			stream.requestRenewal(shortLeaseID, auth.Identity{}, false)
			queue.mutex.Lock()
			queue.proposedCount += 2 * renewalWindow << maxWindowDoublings // The repeat waits for the window.
			queue.mutex.Unlock()
			openGate()
			waitUntil(t, first.isDone.Load)
		}, false},
		"a renewal is unread": {func(t *testing.T, f *peerFixture, stream pb.Lease_LeaseKeepAliveClient) {
			f.backend.closeGate(t)
			f.fillStream(t, stream)
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: shortLeaseID}))
			time.Sleep(2500 * time.Millisecond) // The stream is then too old to concern laterLeaseID.
		}, false},
		"a renewal waits on a second stream": {func(t *testing.T, f *peerFixture, _ pb.Lease_LeaseKeepAliveClient) {
			openGate, queue := f.backend.closeGate(t), f.server.renewals
			first, _ := queue.openStream(func(error) {}).requestRenewal(shortLeaseID, auth.Identity{}, false)
			queue.mutex.Lock()
			queue.proposedCount += 2 * renewalWindow << maxWindowDoublings // The second stream waits for the window.
			queue.mutex.Unlock()
			queue.openStream(func(error) {}).requestRenewal(shortLeaseID, auth.Identity{}, false)
			openGate()
			waitUntil(t, first.isDone.Load)
		}, false},
		"a renewal is unanswered": {func(t *testing.T, f *peerFixture, stream pb.Lease_LeaseKeepAliveClient) {
			f.backend.closeGate(t)
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: shortLeaseID}))
			f.backend.waitUntilBlocked(t, 1)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startPeerFixture(t)
			testassert.RequireOK(f.backend.applyCommands(newGrantCommand(shortLeaseID, command.MinLeaseTTL)))(t)
			conn := f.dial()
			stream := sendRenewals(clientv3.WithRequireLeader(t.Context()), t, conn, shortLeaseID)
			testassert.RequireOK(stream.Recv())(t)
			test.endStream(t, f, stream)
			require.NoError(t, conn.Close())
			require.Equal(t, test.expected, f.expiresAtTTL(t))
		})
	}
}

func TestNeitherMemberExpiresAForwardedRenewalAtItsTTL(t *testing.T) {
	t.Parallel()
	lagging, current, _ := startLaggingPair(t)
	lagging.lag.Store(int64(minHedgeLag))
	for _, f := range []*peerFixture{lagging, current} {
		testassert.RequireOK(f.backend.applyCommands(newGrantCommand(shortLeaseID, command.MinLeaseTTL)))(t)
	}
	testassert.RequireOK(sendRenewals(t.Context(), t, lagging.dial(), shortLeaseID).Recv())(t)
	require.False(t, lagging.expiresAtTTL(t))
	require.False(t, current.expiresAtTTL(t))
}
