package api

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// newMember returns another member with the fixture's state, for direct calls.
func (f lockFixture) newMember(backend Backend) *Server {
	s := f.server
	return &Server{listener: s.listener, backend: backend, state: s.state, hub: s.hub, tokens: s.tokens, abortCtx: s.abortCtx, drainCtx: s.drainCtx, admission: s.admission}
}

func TestLockWorksAtAnyDate(t *testing.T) {
	for _, offset := range []time.Duration{-15 * time.Minute, time.Hour} {
		t.Run(fmt.Sprint("the store's date differs by ", offset), func(t *testing.T) {
			f := startFixture(t)
			f.backend.dateOffset.Store(int64(min(offset, 0)))
			testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, 100_000)))(t)
			f.backend.dateOffset.Store(int64(offset))
			locks := lockFixture{fixture: f, locks: concurrencypb.NewLockClient(f.dial())}
			require.NoError(t, <-locks.startLock(t.Context(), 1))

			f.backend.dateOffset.Store(0)
			correction := &command.TimeCorrection{Offset: offset.Milliseconds(), AheadSince: time.Now().UnixMilli()}
			testassert.RequireOK(f.backend.applyCommands(command.Command{TimeCorrection: correction}))(t)
			require.NoError(t, <-locks.startLock(t.Context(), 1))
		})
	}
}

func TestKeyGoesAfterManyCallsFailOutOfOrder(t *testing.T) {
	f := startWithdrawalFixture(t)
	member := f.newMember(f.backend)
	calls := make([]*candidacy, 200)
	for index := range calls {
		calls[index] = member.newCandidacy(t.Context(), &pb.PutRequest{Key: []byte("lock/2"), Lease: 2, PrevKv: true}, "")
		require.NoError(t, calls[index].addCandidate())
	}
	for first := range 2 {
		for index := first; index < len(calls); index += 2 {
			calls[index].withdrawCandidate()
		}
	}
	member.tasks.Wait()
	require.Zero(t, f.countKeys("lock/2"))
}

func TestKeyGoesAfterCallsFromBeforeAndAfterTheRaiseFail(t *testing.T) {
	f := startLockFixture(t)
	revision := f.backend.machine.Revision()
	firstCtx, cancelFirst := context.WithCancel(t.Context())
	first := runAsync(func() error {
		_, _, err := f.server.acquireOwnership(firstCtx, []byte("lock"), 2, nil)
		return err
	})
	f.waitForRevision(revision + 1)
	f.abandonLock(func() {
		cancelFirst()
		require.Error(t, <-first)
	})
	require.Zero(t, f.countKeys("lock/2"))
}

func TestPutWithUnknownOutcomeIsWithdrawnAfterPasswordChange(t *testing.T) {
	f, ctx := startWithdrawalFixture(t), t.Context()
	testassert.RequireOK(f.client.UserAdd(ctx, "root", "old"))(t)
	testassert.RequireOK(f.client.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(f.client.AuthEnable(ctx))(t)
	token := testassert.RequireOK(f.client.Authenticate(ctx, "root", "old"))(t).Token
	backend := &outageBackend{Backend: &timingOutBackend{Backend: f.backend, appliesFirst: true}}
	member := f.newMember(backend)
	_, _, err := member.acquireOwnership(metadata.NewIncomingContext(ctx, metadata.Pairs(rpctypes.TokenFieldNameGRPC, token)), []byte("lock"), 2, nil)
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	testassert.RequireOK(f.newClient("root", "old").UserChangePassword(ctx, "root", "new"))(t)
	backend.hasEnded.Store(true)
	member.tasks.Wait()
	require.Zero(t, testassert.RequireOK(f.newClient("root", "new").Get(ctx, "lock/2"))(t).Count)
}

// outageBackend postpones the cleanup of failed calls until hasEnded.
type outageBackend struct {
	Backend
	hasEnded atomic.Bool
}

func (b *outageBackend) IsStoreReachable() bool { return b.hasEnded.Load() }

func TestWaiterThatRequiresLeaderDoesNotWaitForItsWithdrawal(t *testing.T) {
	f := startWithdrawalFixture(t)
	revision := f.backend.machine.Revision()
	waiting := f.startLock(clientv3.WithRequireLeader(newHangTimeoutContext(t)), 2)
	f.waitForRevision(revision + 1)
	openGate := f.backend.closeGate(t)
	f.backend.isUnreachable.Store(true)
	require.ErrorIs(t, <-waiting, rpctypes.ErrGRPCNoLeader)
	f.backend.isUnreachable.Store(false)
	openGate()
	waitUntil(t, func() bool { return f.countKeys("lock/2") == 0 })
}

func TestScanWakesWaiterWhoseKeyIsGone(t *testing.T) {
	f := startWithdrawalFixture(t)
	tracker := f.server.acquireTracker(getCandidateRange([]byte("lock")))
	defer f.server.releaseTracker(tracker)
	withoutWaiter, revision, err := f.server.scanCandidates(t.Context(), tracker.keys)
	require.NoError(t, err)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("lock/2", "")))(t)
	ctx := newHangTimeoutContext(t)
	waiting := runAsync(func() error { return tracker.waitForTurn(ctx, candidate{revision + 1, "lock/2"}) })
	waitUntil(t, func() bool {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		return tracker.waiters.Len() == 1
	})
	tracker.replaceQueue(withoutWaiter, revision+2)
	require.NoError(t, <-waiting)
}

// A proxy of release 0.2 sends its caller's list, and then its own. Its attempts must not share a put.
func TestLastListOfLockAttemptsNamesThePut(t *testing.T) {
	f := startWithdrawalFixture(t)
	first, second := f.newAttemptID(), f.newAttemptID()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(lockAttemptsKey, first, lockAttemptsKey, second))
	require.Equal(t, second, testassert.RequireOK(parseLockAttempts(ctx))(t).putID)
}

func TestProclaimWithoutLeaseKeepsThatOfTheCampaign(t *testing.T) {
	f := startWithdrawalFixture(t)
	election := concurrencypb.NewElectionClient(f.dial())
	leader := testassert.RequireOK(election.Campaign(t.Context(), &concurrencypb.CampaignRequest{Name: []byte("election"), Lease: 2}))(t).Leader
	leader.Lease = 0
	testassert.RequireOK(election.Proclaim(t.Context(), &concurrencypb.ProclaimRequest{Leader: leader}))(t)
	require.EqualValues(t, 2, testassert.RequireOK(f.client.Get(t.Context(), "election/2"))(t).Kvs[0].Lease)
}

func TestAttemptThatTimesOutAlsoWithdrawsPutOfKilledMember(t *testing.T) {
	f := startWithdrawalFixture(t)
	abandonedID := f.newAttemptID()
	testassert.RequireOK(f.backend.applyCommands(newAttemptPut(abandonedID)))(t)
	member := f.newMember(&timingOutBackend{Backend: f.backend})
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(lockAttemptsKey, abandonedID+","+f.newAttemptID()))
	_, _, err := member.acquireOwnership(ctx, []byte("lock"), 2, nil)
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	member.tasks.Wait()
	require.Zero(t, f.countKeys("lock/2"))
}
