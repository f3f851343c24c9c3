package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

type lockFixture struct {
	*fixture
	client *clientv3.Client
	locks  concurrencypb.LockClient
}

// startLockFixture has the leases 1 to 3, and lease 1 owns "lock".
func startLockFixture(t *testing.T) lockFixture {
	f := startFixture(t)
	f.backend.commitElsewhere(newGrantCommand(1, 1000), newGrantCommand(2, 1000), newGrantCommand(3, 1000))
	result := lockFixture{f, f.newClient("", ""), concurrencypb.NewLockClient(f.dial())}
	require.NoError(t, <-result.startLock(t.Context(), 1))
	return result
}

func (f lockFixture) startLock(ctx context.Context, leaseID int64) <-chan error {
	return runAsync(func() error {
		return getError(f.locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: leaseID}))
	})
}

func (f lockFixture) unlockKey(key string) {
	testassert.RequireOK(f.locks.Unlock(f.t.Context(), &concurrencypb.UnlockRequest{Key: []byte(key)}))(f.t)
}

func (f *fixture) waitForRevision(revision int64) {
	waitUntil(f.t, func() bool { return f.backend.machine.Revision() == revision })
}

func TestLockIsGrantedInOrder(t *testing.T) {
	f := startLockFixture(t)
	second := f.startLock(t.Context(), 2)
	f.waitForRevision(3)
	third := f.startLock(t.Context(), 3)
	f.waitForRevision(4)
	require.Empty(t, second)

	f.unlockKey("lock/1")
	require.NoError(t, <-second)
	session := testassert.RequireOK(concurrency.NewSession(f.client))(t)
	require.ErrorIs(t, concurrency.NewMutex(session, "lock").TryLock(t.Context()), concurrency.ErrLocked)
	require.Empty(t, third)

	require.NoError(t, getError(f.client.Revoke(t.Context(), 3)))
	f.unlockKey("lock/2")
	require.ErrorIs(t, <-third, lock.ErrSessionExpired)
	require.NoError(t, <-f.startLock(t.Context(), 0))
}

func TestCancelledLockRemovesOnlyItsOwnCandidate(t *testing.T) {
	f := startLockFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	f.startLock(ctx, 2)
	f.waitForRevision(3)
	f.startLock(ctx, 3)
	f.waitForRevision(4)
	retry := f.startLock(t.Context(), 3)
	f.waitForRevision(5)

	position := f.backend.machine.Position()
	cancel()
	waitUntil(t, func() bool { return f.backend.machine.Position() == position+2 })
	require.Zero(t, testassert.RequireOK(f.client.Get(t.Context(), "lock/2"))(t).Count)
	f.unlockKey("lock/1")
	require.NoError(t, <-retry)
}

func TestCancelledLockKeepsOnlyEarlierOwnership(t *testing.T) {
	f := startLockFixture(t)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, expectedCount := range map[string]int64{"lock": 1, "free": 0} {
		if err := f.server.callLock(cancelled, name, 1); expectedCount == 0 {
			require.Error(t, err, name)
		}
		require.Equal(t, expectedCount, testassert.RequireOK(f.client.Get(t.Context(), name+"/1"))(t).Count, name)
	}
}

func TestElection(t *testing.T) {
	f, ctx, name := startFixture(t), t.Context(), []byte("election")
	elections := concurrencypb.NewElectionClient(f.dial())
	query := &concurrencypb.LeaderRequest{Name: name}
	require.ErrorIs(t, getError(elections.Leader(ctx, query)), lock.ErrNoLeader)
	require.ErrorIs(t, getError(elections.Resign(ctx, &concurrencypb.ResignRequest{})), lock.ErrLeaderKeyMissing)

	leader := testassert.RequireOK(elections.Campaign(ctx, &concurrencypb.CampaignRequest{Name: name, Value: []byte("a")}))(t).Leader
	observer := testassert.RequireOK(elections.Observe(ctx, query))(t)
	require.Equal(t, "a", string(testassert.RequireOK(observer.Recv())(t).Kv.Value))
	successor := runAsync(func() error {
		return getError(elections.Campaign(ctx, &concurrencypb.CampaignRequest{Name: name, Value: []byte("d")}))
	})
	f.waitForRevision(3)
	for _, value := range []string{"b", "c"} {
		require.NoError(t, getError(elections.Proclaim(ctx, &concurrencypb.ProclaimRequest{Leader: leader, Value: []byte(value)})))
	}
	require.Equal(t, "c", string(testassert.RequireOK(elections.Leader(ctx, query))(t).Kv.Value))
	require.Empty(t, successor)

	require.NoError(t, getError(elections.Resign(ctx, &concurrencypb.ResignRequest{Leader: leader})))
	require.NoError(t, <-successor)
	require.ErrorIs(t, getError(elections.Proclaim(ctx, &concurrencypb.ProclaimRequest{Leader: leader})), lock.ErrNotLeader)
	for _, expected := range []string{"b", "c", "d"} {
		require.Equal(t, expected, string(testassert.RequireOK(observer.Recv())(t).Kv.Value))
	}
}
