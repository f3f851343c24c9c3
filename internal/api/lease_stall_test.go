package api

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const silentPeerID, linkedPeerID = 1, 2

// peerFixture is a fixture with a silent peer and a linked one. It implements Peers.
type peerFixture struct {
	*fixture
	linked atomic.Pointer[Listener]
	// The first three hold a time.Duration.
	lag, silence, writeStall, storeTime atomic.Int64
	// uncommittedLag is the part of lag in which the entry was not committed.
	uncommittedLag atomic.Int64
	isPutFailing   atomic.Bool
}

func (f *peerFixture) ListPeerIDs() []uint64         { return []uint64{silentPeerID, linkedPeerID} }
func (f *peerFixture) GetPeerSilence() time.Duration { return time.Duration(f.silence.Load()) }
func (f *peerFixture) GetLag() time.Duration         { return time.Duration(f.lag.Load()) }

func (f *peerFixture) GetApplyLag() time.Duration {
	return time.Duration(f.lag.Load() - f.uncommittedLag.Load())
}

func (f *peerFixture) SendToPeer(memberID uint64, message []byte) {
	if memberID == linkedPeerID {
		f.linked.Load().ReceivePeerMessage(linkedPeerID, message)
	}
}

// startPeerFixture returns a member that has lease 1.
func startPeerFixture(t *testing.T) *peerFixture {
	return startPeerFixtureWithScheduler(t, scheduler.System{})
}

func startPeerFixtureWithScheduler(t *testing.T, leaseScheduler scheduler.Scheduler) *peerFixture {
	f := &peerFixture{fixture: openFixture(t)}
	f.backend.expirer = lease.NewExpirer(lease.Config{
		Scheduler: leaseScheduler, Logger: slog.New(slog.DiscardHandler), Periods: lease.Periods{Failover: time.Hour},
		GetLogStatus: func() lease.LogStatus {
			return lease.LogStatus{
				Vacancy: lease.Vacancy{Position: 1, At: leaseScheduler.Now()}, StoreTime: f.storeTime.Load(),
				WriteStall: time.Duration(f.writeStall.Load()), IsPutFailing: f.isPutFailing.Load(),
			}
		},
		// The timers' own commands pass a closed gate.
		Propose: func(_ context.Context, proposal command.Command) error {
			return getError(f.backend.applyCommands(proposal))
		},
		Barrier: func(context.Context) error { return nil }, IsStoreReachable: func() bool { return true }, GetRank: func() int { return 0 },
		GetLags: func() lease.Lags { return lease.Lags{} }, CountLiveMembers: func() int { return 1 },
	}, f.backend.machine.SnapshotLeases())
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, 1000)))(t)
	f.server = testassert.RequireOK(f.listener.Serve(Generation{Backend: f.backend, Hub: f.backend.hub, MemberID: testMemberID, Peers: f}))(t)
	t.Cleanup(func() { f.server.Stop(t.Context()) })
	return f
}

func startLaggingPair(t *testing.T) (lagging, current *peerFixture, catchUp func()) {
	lagging, current = startPeerFixture(t), startPeerFixture(t)
	lagging.linked.Store(current.listener)
	current.linked.Store(lagging.listener)
	lagging.lag.Store(int64(time.Second))
	return lagging, current, lagging.backend.closeGate(t)
}

func sendRenewals(ctx context.Context, t *testing.T, conn *grpc.ClientConn, ids ...int64) pb.Lease_LeaseKeepAliveClient {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	t.Cleanup(cancel)
	stream := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))(t)
	for _, id := range ids {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	return stream
}

func TestLaggingMemberRenewsThroughAPeer(t *testing.T) {
	lagging, current, catchUp := startLaggingPair(t)
	testassert.RequireOK(current.backend.applyCommands(
		newPutCommand("key", ""), newGrantCommand(2, 1000), command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}))(t)
	stream := sendRenewals(t.Context(), t, lagging.dial(), 1, 2)
	require.Zero(t, testassert.RequireOK(stream.Recv())(t).TTL)
	response := testassert.RequireOK(stream.Recv())(t)
	require.EqualValues(t, 2, response.ID)
	require.Positive(t, response.TTL)
	require.Equal(t, current.backend.machine.Revision(), response.Header.Revision)

	// The timeout of the member's own proposals does not end the stream.
	lagging.backend.isUnreachable.Store(true)
	catchUp()
	waitUntil(t, func() bool {
		lagging.server.waiting.mutex.Lock()
		defer lagging.server.waiting.mutex.Unlock()
		return len(lagging.server.waiting.batches) == 0
	})
	lagging.backend.isUnreachable.Store(false)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 3}))
	require.EqualValues(t, 3, testassert.RequireOK(stream.Recv())(t).ID)
}

func TestPeerIgnoresHedgesThatAreOldOrFindItLagging(t *testing.T) {
	for name, prepare := range map[string]func(*peerFixture){
		"old":     func(f *peerFixture) { f.storeTime.Store(hedgeLifetime.Milliseconds() + 1) },
		"lagging": func(f *peerFixture) { f.lag.Store(int64(time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lagging, other, _ := startLaggingPair(t)
			prepare(other)
			position, queue := other.backend.machine.Position(), lagging.server.renewals
			sendRenewals(t.Context(), t, lagging.dial(), 1)
			waitUntil(t, func() bool {
				queue.mutex.Lock()
				defer queue.mutex.Unlock()
				proposed := queue.hedges.proposed[queue.hedges.lastSequence]
				return proposed != nil && proposed.hedgeCount > len(lagging.ListPeerIDs())
			})
			require.Equal(t, position, other.backend.machine.Position())
		})
	}
}

func TestPartitionedMemberEndsStalledKeepAliveStreams(t *testing.T) {
	f := startPeerFixture(t)
	f.backend.closeGate(t)
	f.writeStall.Store(int64(minPartitionedStall))
	require.ErrorIs(t, getError(sendRenewals(t.Context(), t, f.dial(), 1).Recv()), errPartitioned)
}

func TestIsolatedMemberDivertsClientsWithUrgentRenewals(t *testing.T) {
	f := startPeerFixture(t)
	f.backend.closeGate(t)
	f.writeStall.Store(int64(minIsolatedStall))
	f.silence.Store(int64(minIsolatedStall))
	conn, startedAt := f.dial(), time.Now()
	require.ErrorIs(t, getError(sendRenewals(t.Context(), t, conn, 1).Recv()), errPartitioned)
	waitUntil(t, func() bool { return conn.GetState() != connectivity.Ready })
	require.NoError(t, getError(pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: testKey, Serializable: true})))
	require.GreaterOrEqual(t, time.Since(startedAt), divertDelay)
}

func TestDeniedRenewalEndsItsStreamAfterTheOtherResponses(t *testing.T) {
	f := startFixture(t)
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, 1000), newGrantCommand(2, 1000), command.Command{Put: &pb.PutRequest{Key: testKey, Lease: 1}}))(t)
	f.enableAuth(t)
	openGate := f.backend.closeGate(t)
	stream := sendRenewals(withMetadata(t, "token", f.issueToken(t, "alice")), t, f.dial(), 1, 2)
	f.backend.waitUntilBlocked(t, 2)
	openGate()
	require.EqualValues(t, 2, testassert.RequireOK(stream.Recv())(t).ID)
	require.ErrorIs(t, getError(stream.Recv()), rpctypes.ErrGRPCPermissionDenied)
}

func TestLaggingMemberWithoutPeerLinksEndsKeepAliveStreams(t *testing.T) {
	f := startPeerFixture(t)
	f.linked.Store(openFixture(t).listener) // It has no Server, so it drops all messages.
	f.backend.closeGate(t)
	f.lag.Store(int64(400 * time.Second))
	require.ErrorIs(t, getError(sendRenewals(t.Context(), t, f.dial(), 1).Recv()), errRenewalsLag)
}

func TestUncommittedClaimEndsNoKeepAliveStream(t *testing.T) {
	f := startPeerFixture(t)
	f.linked.Store(openFixture(t).listener) // It has no Server, so it drops all messages.
	openGate := f.backend.closeGate(t)
	f.uncommittedLag.Store(int64(time.Hour))
	f.lag.Store(int64(time.Hour))
	stream := sendRenewals(t.Context(), t, f.dial(), 1)
	f.backend.waitUntilBlocked(t, 1)
	f.server.renewals.endLaggingStreams()
	openGate()
	testassert.RequireOK(stream.Recv())(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	testassert.RequireOK(stream.Recv())(t)
}
