package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// waitForGoAway reports whether conn left the state Ready within timeout.
func waitForGoAway(t *testing.T, conn *grpc.ClientConn, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return conn.WaitForStateChange(ctx, connectivity.Ready)
}

func TestMemberThatCannotRenewDivertsClientsThatLogIn(t *testing.T) {
	for name, c := range map[string]struct {
		injectFault func(*peerFixture)
		expected    error
	}{
		"no store":    {func(f *peerFixture) { f.backend.isUnreachable.Store(true) }, rpctypes.ErrGRPCNoLeader},
		"partitioned": {func(f *peerFixture) { f.writeStall.Store(int64(minPartitionedStall)) }, errPartitioned},
		"lagging":     {func(f *peerFixture) { f.lag.Store(int64(time.Hour)) }, errRenewalsLag},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startPeerFixture(t)
			f.linked.Store(openFixture(t).listener)
			f.enableAuth(t)
			conn, ctx := f.dial(), clientv3.WithRequireLeader(withMetadata(t, "token", f.issueToken(t, "alice")))
			f.backend.closeGate(t)
			c.injectFault(f)
			stream := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))(t)
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv returns the error.
			require.ErrorIs(t, getError(stream.Recv()), c.expected)
			require.True(t, waitForGoAway(t, conn, testTimeout/4))
		})
	}
}

func TestOutageDivertsNoClientWithoutANewToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.enableAuth(t)
	reusedToken := f.issueToken(t, "alice")
	f.backend.isUnreachable.Store(true)
	openRefusedStream := func(token string) *grpc.ClientConn {
		conn := f.dial()
		stream := sendRenewals(clientv3.WithRequireLeader(withMetadata(t, "token", token)), t, conn)
		require.ErrorIs(t, getError(stream.Recv()), rpctypes.ErrGRPCNoLeader)
		return conn
	}
	openRefusedStream(reusedToken)
	time.Sleep(newTokenPeriod)
	for _, token := range []string{"", "invalid", reusedToken} {
		require.False(t, waitForGoAway(t, openRefusedStream(token), monitorInterval), token)
	}
}

func TestLaggingMemberWithStalledWritesHasALeaderOnlyForRenewals(t *testing.T) {
	lagging, _, _ := startLaggingPair(t)
	// The member of the fixture hears no peer, so only this latency keeps it from counting as partitioned.
	queue := lagging.server.renewals
	queue.mutex.Lock()
	queue.latency = time.Hour
	queue.mutex.Unlock()
	lagging.writeStall.Store(int64(maxLeaderStall))
	conn, ctx := lagging.dial(), clientv3.WithRequireLeader(t.Context())
	require.Positive(t, testassert.RequireOK(sendRenewals(ctx, t, conn, 1).Recv())(t).TTL)
	require.ErrorIs(t, getError(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: testKey, Serializable: true})), rpctypes.ErrGRPCNoLeader)
}

// stallAfterPeerLoss stalls a renewal on a member that has completed one without its peer.
func stallAfterPeerLoss(t *testing.T) (f *peerFixture, result <-chan error, endStall func()) {
	f = startPeerFixture(t)
	stream := sendRenewals(t.Context(), t, f.dial(), 1)
	require.NoError(t, getError(stream.Recv()))
	endStall = f.backend.closeGate(t)
	f.writeStall.Store(int64(2 * time.Second))
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	f.backend.waitUntilBlocked(t, 1)
	f.server.renewals.endPartitionedStreams()
	return f, runAsync(func() error { return getError(stream.Recv()) }), endStall
}

func TestShortStallAfterTheLossOfAPeerEndsNoStream(t *testing.T) {
	_, result, endStall := stallAfterPeerLoss(t)
	time.Sleep(monitorInterval)
	endStall()
	require.NoError(t, <-result)
}

func TestLongStallWithoutPeersEndsStreams(t *testing.T) {
	f, result, _ := stallAfterPeerLoss(t)
	f.writeStall.Store(int64(maxIsolatedSilence))
	require.ErrorIs(t, <-result, errPartitioned)
}

// fullIntakeBackend refuses every other proposal.
type fullIntakeBackend struct {
	*localBackend
	proposalCount atomic.Int64
}

func (b *fullIntakeBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	if b.proposalCount.Add(1)%2 == 1 {
		return nil, 0, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return b.localBackend.StartProposal(proposal)
}

func TestRenewalsWaitForAFullIntake(t *testing.T) {
	f := openFixture(t)
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, 1000), newGrantCommand(2, 1000), newGrantCommand(3, 1000)))(t)
	require.NoError(t, f.serveBackend(&fullIntakeBackend{localBackend: f.backend}))
	stream := sendRenewals(t.Context(), t, f.dial(), 1, 2, 3)
	for index := range int64(3) {
		response := testassert.RequireOK(stream.Recv())(t)
		require.Equal(t, index+1, response.ID)
		require.Positive(t, response.TTL)
	}
}

func TestLaggingMemberWithUnansweredHedgesHasNoLeaderForRenewals(t *testing.T) {
	lagging, peer, _ := startLaggingPair(t)
	// A lagging peer serves no hedge.
	peer.lag.Store(int64(time.Second))
	// The member of the fixture hears no peer, so only this latency keeps it from counting as partitioned.
	queue := lagging.server.renewals
	queue.mutex.Lock()
	queue.latency = time.Hour
	queue.mutex.Unlock()
	lagging.writeStall.Store(int64(maxLeaderStall))
	conn, ctx := lagging.dial(), clientv3.WithRequireLeader(t.Context())
	require.ErrorIs(t, getError(sendRenewals(ctx, t, conn, 1).Recv()), rpctypes.ErrGRPCNoLeader)
	require.ErrorIs(t, getError(sendRenewals(ctx, t, conn).Recv()), rpctypes.ErrGRPCNoLeader)

	peer.lag.Store(0)
	waitUntil(t, queue.canRenewLeases)
}
