package api

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestAttemptThatTimesOutWithdrawsJoinOfKilledMember(t *testing.T) {
	for _, isFirstCreationSpent := range []bool{false, true} {
		f := startWithdrawalFixture(t)
		requestID, abandonedID := f.newAttemptID(), f.newAttemptID()
		if isFirstCreationSpent {
			testassert.RequireOK(f.backend.applyCommands(command.Command{RequestID: requestID, Txn: &pb.TxnRequest{}}))(t)
		}
		put := &pb.PutRequest{Key: []byte("lock/2"), Lease: 2, PrevKv: true}
		testassert.RequireOK(f.server.newLockService().JoinSharedCandidate(t.Context(), put, requestID, lock.Attempts{PutID: abandonedID}))(t)
		member := f.newMember(&timingOutBackend{Backend: f.backend})
		_, err := member.newLockService().JoinSharedCandidate(t.Context(), put, requestID, lock.Attempts{PutID: f.newAttemptID(), AbandonedIDs: []string{abandonedID}})
		require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
		member.tasks.Wait()
		assert.Zero(t, f.countKeys("lock/2"), "isFirstCreationSpent=%v", isFirstCreationSpent)
	}
}

func TestRepeatedLockIsNotRefusedForSpaceWhileItOwnsTheKey(t *testing.T) {
	f := startLockFixture(t)
	f.unlockKey("lock/1")
	ctx := metadata.AppendToOutgoingContext(t.Context(), requestIDKey, f.newAttemptID())
	require.NoError(t, <-f.startLock(ctx, 2))
	testassert.RequireOK(f.backend.applyCommands(command.Command{Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}}))(t)
	require.NoError(t, <-f.startLock(ctx, 2))
	require.EqualValues(t, 1, f.countKeys("lock/2"))
	require.ErrorIs(t, <-f.startLock(metadata.AppendToOutgoingContext(t.Context(), requestIDKey, f.newAttemptID()), 3), rpctypes.ErrGRPCNoSpace)
}

// joinWithoutSpace returns the first attempt of a call for lock/2 and its request ID, and raises NOSPACE.
func (f lockFixture) joinWithoutSpace() (first *lock.Candidacy, requestID string) {
	requestID, put := f.newAttemptID(), &pb.PutRequest{Key: []byte("lock/2"), Lease: 2, PrevKv: true}
	first = testassert.RequireOK(f.server.locks.JoinSharedCandidate(f.t.Context(), put, requestID, lock.Attempts{}))(f.t)
	testassert.RequireOK(f.backend.applyCommands(command.Command{Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}}))(f.t)
	return first, requestID
}

func startLockOnMember(ctx context.Context, member *Server, requestID string) <-chan error {
	ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(requestIDKey, requestID))
	return runAsync(func() error {
		return getError(member.newLockService().Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: 2}))
	})
}

func TestRepetitionWithoutSpaceKeepsTheKeyOnlyOnceItIsTheOwner(t *testing.T) {
	for _, event := range []string{"release", "cancellation", "withdrawal"} {
		t.Run(event, func(t *testing.T) {
			f := startLockFixture(t)
			first, requestID := f.joinWithoutSpace()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			isJoinRefused := make(chan struct{})
			signalRefusal := sync.OnceFunc(func() { close(isJoinRefused) })
			repetition := startLockOnMember(ctx, f.newMember(interceptingBackend{f.backend, func(proposal command.Command) {
				if proposal.Withdrawal != nil {
					signalRefusal()
				}
			}}), requestID)
			<-isJoinRefused
			switch event {
			case "release":
				f.unlockKey("lock/1")
				require.NoError(t, <-repetition)
				first.WithdrawCandidate()
			case "cancellation":
				cancel()
				require.ErrorIs(t, <-repetition, context.Canceled)
				first.WithdrawCandidate()
			case "withdrawal":
				first.WithdrawCandidate()
				require.ErrorIs(t, <-repetition, newProvisionalRefusal(rpctypes.ErrGRPCNoSpace))
			}
			require.Equal(t, event == "release", f.countKeys("lock/2") == 1)
		})
	}
}

func TestRepetitionWithoutSpaceNeedsANewKeyIfTheOwnerIsWithdrawnFirst(t *testing.T) {
	f := startLockFixture(t)
	f.unlockKey("lock/1")
	first, requestID := f.joinWithoutSpace()
	member := f.newMember(interceptingBackend{f.backend, func(proposal command.Command) {
		if proposal.Withdrawal != nil && proposal.Withdrawal.Version == command.PinnedVersion {
			first.WithdrawCandidate()
		}
	}})
	require.ErrorIs(t, <-startLockOnMember(t.Context(), member, requestID), newProvisionalRefusal(rpctypes.ErrGRPCNoSpace))
	require.Zero(t, f.countKeys("lock/2"))
}

func TestRepeatedLockWithoutSpaceReportsTheOutcomeOfItsLastKey(t *testing.T) {
	for _, hasAbandonedKey := range []bool{false, true} {
		t.Run(fmt.Sprint("hasAbandonedKey=", hasAbandonedKey), func(t *testing.T) {
			f := startLockFixture(t)
			repeatReleasedLockWithoutSpace(t, f, hasAbandonedKey)
		})
	}
}

func repeatReleasedLockWithoutSpace(t *testing.T, f lockFixture, hasAbandonedKey bool) {
	setAlarm := func(action pb.AlarmRequest_AlarmAction) {
		testassert.RequireOK(f.backend.applyCommands(command.Command{Alarm: &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}}))(t)
	}
	ctx := metadata.AppendToOutgoingContext(t.Context(), requestIDKey, f.newAttemptID())
	if hasAbandonedKey {
		attemptCtx, cancel := context.WithCancel(ctx)
		attempt := f.startLock(attemptCtx, 2)
		waitUntil(t, func() bool { return f.countKeys("lock/2") == 1 })
		cancel()
		require.Error(t, <-attempt)
		waitUntil(t, func() bool { return f.countKeys("lock/2") == 0 })
		setAlarm(pb.AlarmRequest_ACTIVATE)
		require.ErrorIs(t, <-f.startLock(ctx, 2), newProvisionalRefusal(rpctypes.ErrGRPCNoSpace), "the next attempt succeeds")
		setAlarm(pb.AlarmRequest_DEACTIVATE)
	}
	f.unlockKey("lock/1")
	require.NoError(t, <-f.startLock(ctx, 2))
	setAlarm(pb.AlarmRequest_ACTIVATE)
	assert.Contains(t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(<-f.startLock(ctx, 2)))
	require.EqualValues(t, 1, f.countKeys("lock/2"))
	f.unlockKey("lock/2")
	assert.Equal(t, codes.AlreadyExists, status.Code(<-f.startLock(ctx, 2)))
	assert.Zero(t, f.countKeys("lock/2"))
}

func TestLockCanBeRepeatedAfterAttemptFailsWithEndedToken(t *testing.T) {
	f := startAccessFixture(t)
	requestID, put := newRequestID(f.backend.machine.Date()), &pb.PutRequest{Key: []byte("lock/1"), Lease: 1, PrevKv: true}
	joinWithNewToken := func() *lock.Candidacy {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", f.issueToken(t, "alice")))
		return testassert.RequireOK(f.server.newLockService().JoinSharedCandidate(ctx, put, requestID, lock.Attempts{}))(t)
	}
	failed := joinWithNewToken()
	require.NoError(t, failed.RecordReturn())
	f.rotateKeysElsewhere()
	require.NoError(t, f.backend.Barrier(t.Context()))
	failed.WithdrawCandidate()
	joinWithNewToken()
}
