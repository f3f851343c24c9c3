package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// newMember returns another member with the fixture's state, for direct calls.
func (f lockFixture) newMember(backend Backend) *Server {
	s := f.server
	return &Server{listener: s.listener, backend: backend, state: s.state, hub: s.hub, tokens: s.tokens, abortCtx: s.abortCtx, drainCtx: s.drainCtx, admission: s.admission}
}

// callLock bypasses the transport, which would not deliver a call whose ctx has ended.
func (s *Server) callLock(ctx context.Context, name string, leaseID int64) error {
	return getError(s.newLockService().Lock(ctx, &concurrencypb.LockRequest{Name: []byte(name), Lease: leaseID}))
}

func newRequestID(unixMillis int64) string {
	return commandtest.FormatUUIDv7(unixMillis, rand.Uint64N(1<<48))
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

func TestLockAtDateThatIsAheadRefusesNoLaterRequestID(t *testing.T) {
	const lead = 8 * time.Hour
	f := startFixture(t)
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, 100_000)))(t)
	f.backend.dateOffset.Store(int64(lead))
	require.NoError(t, <-lockFixture{fixture: f, locks: concurrencypb.NewLockClient(f.dial())}.startLock(t.Context(), 1))
	put := newPutCommand("key", "")
	put.RequestID = newRequestID(f.backend.machine.Date())
	f.advanceTime(time.Hour)
	f.backend.dateOffset.Store(int64(lead))
	require.NoError(t, testassert.RequireOK(f.backend.applyCommands(put))(t).Err)
}

func TestKeyGoesAfterManyCallsFailOutOfOrder(t *testing.T) {
	f := startWithdrawalFixture(t)
	member := f.newMember(f.backend)
	calls := make([]*lock.Candidacy, 200)
	for index := range calls {
		calls[index] = testassert.RequireOK(member.newLockService().PutCandidate(t.Context(), &pb.PutRequest{Key: []byte("lock/2"), Lease: 2, PrevKv: true}, lock.Attempts{}))(t)
	}
	for first := range 2 {
		for index := first; index < len(calls); index += 2 {
			calls[index].WithdrawCandidate()
		}
	}
	member.tasks.Wait()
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
	err := member.callLock(metadata.NewIncomingContext(ctx, metadata.Pairs(rpctypes.TokenFieldNameGRPC, token)), "lock", 2)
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
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(lock.AttemptsKey, abandonedID+","+f.newAttemptID()))
	err := member.callLock(ctx, "lock", 2)
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	member.tasks.Wait()
	require.Zero(t, f.countKeys("lock/2"))
}
