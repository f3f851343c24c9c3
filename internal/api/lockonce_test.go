package api

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func forEachRequestIDForm(t *testing.T, test func(*testing.T, lockFixture, string)) {
	t.Run("permanent", func(t *testing.T) { test(t, startWithdrawalFixture(t), "permanent") })
	t.Run("UUIDv7", func(t *testing.T) {
		f := startWithdrawalFixture(t)
		test(t, f, f.newAttemptID())
	})
}

func TestRepeatedLockReturnsItsFirstKey(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		ctx, request := metadata.AppendToOutgoingContext(newHangTimeoutContext(t), requestIDKey, id), &concurrencypb.LockRequest{Name: []byte("free")}
		first := testassert.RequireOK(f.locks.Lock(ctx, request))(t)
		require.Equal(t, first.Key, testassert.RequireOK(f.locks.Lock(ctx, request))(t).Key)
		for _, other := range []*concurrencypb.LockRequest{{Name: []byte("other")}, {Name: request.Name, Lease: 2}} {
			require.ErrorIs(t, getError(f.locks.Lock(ctx, other)), state.ErrRequestIDReused)
		}
	})
}

func TestRepeatedCampaignUndoesNoProclaimOrResign(t *testing.T) {
	test := func(t *testing.T, f lockFixture, id string) {
		ctx, election := withMetadata(t, requestIDKey, id), concurrencypb.NewElectionClient(f.dial())
		request := &concurrencypb.CampaignRequest{Name: []byte("election"), Lease: 2, Value: []byte("old")}
		leader := testassert.RequireOK(election.Campaign(ctx, request))(t).Leader
		testassert.RequireOK(election.Proclaim(t.Context(), &concurrencypb.ProclaimRequest{Leader: leader, Value: []byte("new")}))(t)
		require.Equal(t, leader.Rev, testassert.RequireOK(election.Campaign(ctx, request))(t).Leader.Rev)
		require.Equal(t, "new", string(testassert.RequireOK(f.client.Get(t.Context(), "election/2"))(t).Kvs[0].Value))
		testassert.RequireOK(election.Resign(t.Context(), &concurrencypb.ResignRequest{Leader: leader}))(t)
		require.Equal(t, codes.AlreadyExists, status.Code(getError(election.Campaign(ctx, request))))
		require.Zero(t, f.countKeys("election/2"))
	}
	forEachRequestIDForm(t, test)
	t.Run("no withdrawals", func(t *testing.T) { test(t, startLockFixture(t), "permanent") })
}

func TestFailedLockCanBeRepeatedUnderItsRequestID(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		// An attempt puts the key once, and the first attempt also creates it.
		startAttempt := func(putCount int64) (<-chan error, context.CancelFunc) {
			ctx, cancel := context.WithCancel(withMetadata(t, requestIDKey, id))
			revision := f.backend.machine.Revision()
			result := f.startLock(ctx, 2)
			f.waitForRevision(revision + putCount)
			return result, cancel
		}
		_, cancel := startAttempt(2)
		cancel()
		waitUntil(t, func() bool { return f.countKeys("lock/2") == 0 })

		_, cancel = startAttempt(2)
		hedge, _ := startAttempt(1)
		require.EqualValues(t, 1, f.countKeys("lock/2")) // Its barrier waits until the position has followed the revision.
		position := f.backend.machine.Position()
		cancel()
		waitUntil(t, func() bool { return f.backend.machine.Position() == position+2 })
		f.unlockKey("lock/1")
		require.NoError(t, <-hedge)
		require.EqualValues(t, 1, f.countKeys("lock/2"))
	})
}

func TestLockWithUnknownOutcomeLeavesNoKeyAndCanBeRepeated(t *testing.T) {
	for _, appliesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("applied=", appliesFirst), func(t *testing.T) {
			forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
				backend := &timingOutBackend{Backend: f.backend, appliesFirst: appliesFirst}
				member := f.newMember(backend)
				err := member.callLock(metadata.NewIncomingContext(t.Context(), metadata.Pairs(requestIDKey, id)), "lock", 2)
				require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
				member.tasks.Wait()
				testassert.RequireOK(f.backend.applyCommands(backend.firstPut))(t) // A batch that was delayed.
				require.Zero(t, f.countKeys("lock/2"))
				f.unlockKey("lock/1")
				require.NoError(t, <-f.startLock(withMetadata(t, requestIDKey, id), 2))
			})
		})
	}
}

func TestFailedLockCanBeRepeatedWithListOfAttempts(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		ctx, firstID, revision := withMetadata(t, requestIDKey, id, lock.RepeatableKey, "true"), f.newAttemptID(), f.backend.machine.Revision()
		firstCtx, cancel := context.WithCancel(withAttempts(ctx, firstID))
		f.startLock(firstCtx, 2)
		f.waitForRevision(revision + 2)
		cancel()
		waitUntil(t, func() bool { return f.countKeys("lock/2") == 0 })
		f.unlockKey("lock/1")
		require.NoError(t, <-f.startLock(withAttempts(ctx, firstID, f.newAttemptID()), 2))
	})
}

func TestLockThatFailsAsOwnerLeavesNoKeyAndCanBeRepeated(t *testing.T) {
	for name, start := range map[string]func(*testing.T) lockFixture{"withdrawals": startWithdrawalFixture, "no withdrawals": startLockFixture} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.unlockKey("lock/1")
			ctx, cancel := context.WithCancel(metadata.NewIncomingContext(t.Context(), metadata.Pairs(requestIDKey, "id")))
			defer cancel()
			err := f.newMember(outcomeCancelingBackend{f.backend, cancel}).callLock(ctx, "lock", 2)
			require.Error(t, err)
			require.Zero(t, f.countKeys("lock/2"))
			require.NoError(t, <-f.startLock(withMetadata(t, requestIDKey, "id"), 2))
		})
	}
}

// outcomeCancelingBackend cancels the call with the request ID "id" while it records its outcome.
type outcomeCancelingBackend struct {
	Backend
	cancel context.CancelFunc
}

func (b outcomeCancelingBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	if proposal.RequestID == lock.DeriveRequestID("id", "outcome") {
		b.cancel()
	}
	return b.Backend.StartProposal(proposal)
}

func TestExpiredRepetitionIsNotReportedAsQueued(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		f.unlockKey("lock/1")
		var header metadata.MD
		callLock := func() error {
			ctx := withAttempts(withMetadata(t, requestIDKey, id, lock.RepeatableKey, "true"), f.newAttemptID())
			_, err := f.locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: 2}, grpc.Header(&header))
			return err
		}
		require.NoError(t, callLock())
		require.Contains(t, header, lock.QueuedKey)
		f.advanceTime(state.RequestWindow + time.Minute)
		f.unlockKey("lock/2")
		require.Error(t, callLock())
		require.NotContains(t, header, lock.QueuedKey)
	})
}
