package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// waitUntilProposed returns once proposedCount renewals are in the log.
func (f *fixture) waitUntilProposed(t *testing.T, proposedCount int) {
	waitUntil(t, func() bool {
		queue := f.server.renewals
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.proposedCount == proposedCount
	})
}

// lateResultBackend applies its first proposal at once, like the other members, and returns that result and all barriers after release.
type lateResultBackend struct {
	*localBackend
	released                    chan struct{}
	release                     func()
	proposalCount, barrierCount atomic.Int64
}

func serveLateResults(t *testing.T, f *fixture) *lateResultBackend {
	b := &lateResultBackend{localBackend: f.backend, released: make(chan struct{})}
	b.release = sync.OnceFunc(func() { close(b.released) })
	require.NoError(t, f.serveBackend(b))
	f.server.renewals.assumesBacklog.Store(true)
	t.Cleanup(b.release)
	return b
}

func (b *lateResultBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	result, err := b.applyCommands(proposal)
	b.proposalCount.Add(1)
	return &localPending{func(context.Context) (state.Result, error) { <-b.released; return result, err }}, 0, nil
}

func (b *lateResultBackend) StartBarrier() (replica.Pending, error) {
	b.barrierCount.Add(1)
	return &localPending{func(ctx context.Context) (state.Result, error) { <-b.released; return state.Result{}, b.Barrier(ctx) }}, nil
}

// Responses are in order, so with a second commit, one of 2.5 s would take all of firstResponseTimeout.
func TestFirstRenewalBehindARepeatWaitsForOneCommit(t *testing.T) {
	f := openFixture(t)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000), newGrantCommand(2, 1000))))
	backend := serveLateResults(t, f)
	stream := sendRenewals(t.Context(), t, f.dial(), 1, 1, 2)
	f.waitUntilProposed(t, 2)
	backend.release()
	for _, id := range []int64{1, 1, 2} {
		response := testassert.RequireOK(stream.Recv())(t)
		require.Equal(t, id, response.ID)
		require.Positive(t, response.TTL)
	}
	require.EqualValues(t, 2, backend.proposalCount.Load())
}

func TestRepeatSeesTheWritesThatWereAcknowledgedBeforeIt(t *testing.T) {
	const ttl = 1000
	revoke := command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}
	for name, test := range map[string]struct {
		writes      []command.Command
		expectedTTL int64
		expectedErr error
	}{
		"a put":                   {writes: []command.Command{newPutCommand("key", "")}, expectedTTL: ttl},
		"a revocation":            {writes: []command.Command{revoke}},
		"a grant of the same ID":  {writes: []command.Command{revoke, newGrantCommand(1, ttl/2)}, expectedTTL: ttl / 2},
		"the key of another user": {writes: []command.Command{{Put: commandtest.NewPut("root/key", "", 1)}}, expectedErr: rpctypes.ErrGRPCPermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t)
			require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, ttl))))
			f.enableAuth(t)
			backend := serveLateResults(t, f)
			stream := sendRenewals(withMetadata(t, "token", f.issueToken(t, "alice")), t, f.dial(), 1)
			f.waitUntilProposed(t, 1)
			for _, write := range test.writes {
				write.Identity.User = "root"
				f.backend.commitElsewhere(write)
			}
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			waitUntil(t, func() bool { return backend.barrierCount.Load() > 0 })
			backend.release()
			require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
			response, err := stream.Recv()
			if require.ErrorIs(t, err, test.expectedErr); err == nil {
				require.InDelta(t, test.expectedTTL, response.TTL, testTimeout.Seconds())
				require.Equal(t, f.backend.machine.Revision(), response.Header.Revision)
			}
		})
	}
}

func TestRepeatOnALaggingMemberIsHedgedToo(t *testing.T) {
	lagging, current, _ := startLaggingPair(t)
	stream := sendRenewals(t.Context(), t, lagging.dial(), 1, 1)
	for range 2 {
		require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	}
	require.Greater(t, current.backend.machine.Position(), lagging.backend.machine.Position()+1)
}

func TestLeaseWhoseRepeatWasAnsweredExpiresAtItsTTL(t *testing.T) {
	t.Parallel()
	f := startPeerFixture(t)
	f.server.renewals.assumesBacklog.Store(true)
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(shortLeaseID, command.MinLeaseTTL)))(t)
	openGate, conn := f.backend.closeGate(t), f.dial()
	stream := sendRenewals(t.Context(), t, conn, shortLeaseID, shortLeaseID)
	f.backend.waitUntilBlocked(t, 2)
	openGate()
	for range 2 {
		testassert.RequireOK(stream.Recv())(t)
	}
	require.NoError(t, conn.Close())
	require.True(t, f.expiresAtTTL(t))
}

// clientv3 takes its deadline from the last response, so a lower TTL would move that deadline forward.
func TestRepeatCountsItsTTLFromItsOwnAnswer(t *testing.T) {
	t.Parallel()
	const ttl, commitTime = 1000, 5 * time.Second
	f := startPeerFixture(t)
	f.server.renewals.assumesBacklog.Store(true)
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, ttl)))(t)
	openGate := f.backend.closeGate(t)
	stream := sendRenewals(t.Context(), t, f.dial(), 1, 1)
	f.backend.waitUntilBlocked(t, 2)
	time.Sleep(commitTime)
	openGate()
	testassert.RequireOK(stream.Recv())(t)
	require.Greater(t, testassert.RequireOK(stream.Recv())(t).TTL, int64(ttl-commitTime.Seconds()))
}

// slowReadBackend passes no barrier, as with slow GETs.
type slowReadBackend struct{ *lateResultBackend }

func (b slowReadBackend) StartBarrier() (replica.Pending, error) {
	b.barrierCount.Add(1)
	return &localPending{func(ctx context.Context) (state.Result, error) { <-ctx.Done(); return state.Result{}, ctx.Err() }}, nil
}

func TestRepeatWhoseBarrierIsSlowerThanACommitGetsACommand(t *testing.T) {
	f := openFixture(t)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000))))
	backend := &lateResultBackend{localBackend: f.backend, released: make(chan struct{})}
	release := sync.OnceFunc(func() { close(backend.released) })
	require.NoError(t, f.serveBackend(slowReadBackend{backend}))
	f.server.renewals.assumesBacklog.Store(true)
	t.Cleanup(release)
	stream := sendRenewals(t.Context(), t, f.dial(), 1, 1)
	waitUntil(t, func() bool { return backend.barrierCount.Load() == 1 })
	release()
	startedAt := time.Now()
	for range 2 {
		require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	}
	require.Less(t, time.Since(startedAt), firstResponseTimeout)
	require.EqualValues(t, 2, backend.proposalCount.Load())
}

func TestRepeatBehindAnUnfinishedRenewalGetsItsCommandAtOnce(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000))))
	call := keepAliveCall{leaseService: &leaseService{Server: f.server}, stream: f.server.renewals.openStream(func(error) {})}
	defer call.stream.close()
	unfinished, finished := &renewal{id: 2}, &renewal{id: 1, grantedTTL: 1000, proposedAt: time.Now(), requestCount: 1}
	finished.isDone.Store(true)
	call.pending = []keepAliveRequest{{renewal: unfinished}, {renewal: finished, barrier: call.stream.startRepeatBarrier(auth.Identity{}, 0)}}
	require.NoError(t, call.sendResponses(t.Context(), nil))
	require.NotSame(t, finished, call.pending[1].renewal)
	waitUntil(t, call.pending[1].renewal.isDone.Load)
}
