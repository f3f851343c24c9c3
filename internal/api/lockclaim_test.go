package api

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// runWithBothCallKinds passes the metadata of one attempt, without and with a request ID that its caller may repeat.
func runWithBothCallKinds(t *testing.T, test func(t *testing.T, f lockFixture, attempt metadata.MD)) {
	for _, isRepeatable := range []bool{false, true} {
		t.Run(fmt.Sprint("repeatable=", isRepeatable), func(t *testing.T) {
			f := startWithdrawalFixture(t)
			attempt := metadata.Pairs(lock.AttemptsKey, f.newAttemptID())
			if isRepeatable {
				attempt = metadata.Join(attempt, metadata.Pairs(requestIDKey, "id", lock.RepeatableKey, "true"))
			}
			test(t, f, attempt)
		})
	}
}

func TestResentAttemptIsRefusedAndLeavesTheKeyOfTheFirstCall(t *testing.T) {
	runWithBothCallKinds(t, func(t *testing.T, f lockFixture, attempt metadata.MD) {
		f.unlockKey("lock/1")
		ctx := metadata.NewOutgoingContext(t.Context(), attempt)
		require.NoError(t, <-f.startLock(ctx, 2))
		require.ErrorIs(t, <-f.startLock(ctx, 2), lock.ErrAttemptResent)
		require.EqualValues(t, 1, f.countKeys("lock/2"))
	})
}

func TestCallThatTimesOutLeavesTheKeyOfItsResentAttempt(t *testing.T) {
	f := startWithdrawalFixture(t)
	f.unlockKey("lock/1")
	attempt := metadata.Pairs(lock.AttemptsKey, f.newAttemptID())
	backend := &outageBackend{Backend: &timingOutBackend{Backend: f.backend}}
	member := f.newMember(backend)
	require.ErrorIs(t, member.callLock(metadata.NewIncomingContext(t.Context(), attempt), "lock", 2), rpctypes.ErrGRPCTimeout)
	require.NoError(t, <-f.startLock(metadata.NewOutgoingContext(t.Context(), attempt), 2))
	backend.hasEnded.Store(true)
	member.tasks.Wait()
	require.EqualValues(t, 1, f.countKeys("lock/2"))
}

func TestCallWhoseClaimTimesOutLeavesNoKey(t *testing.T) {
	for _, appliesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("applied=", appliesFirst), func(t *testing.T) {
			f := startWithdrawalFixture(t)
			backend := &timingOutBackend{Backend: f.backend, appliesFirst: appliesFirst}
			put := newAttemptPut("")
			backend.counts[put.Kind()].Store(1) // The put succeeds.
			member := f.newMember(backend)
			ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(lock.AttemptsKey, f.newAttemptID()))
			require.ErrorIs(t, member.callLock(ctx, "lock", 2), rpctypes.ErrGRPCTimeout)
			member.tasks.Wait()
			require.Zero(t, f.countKeys("lock/2"))
		})
	}
}

// A proxy that has left a silent member lists the ID that it has inherited, although a mesh has resent that attempt elsewhere.
func TestCanceledAttemptOfAProxyLeavesTheKeyOfAResentAttempt(t *testing.T) {
	f := startWithdrawalFixture(t)
	f.unlockKey("lock/1")
	inheritedID := f.newAttemptID()
	require.NoError(t, <-f.startLock(withAttempts(t.Context(), inheritedID), 2))
	ctx, cancel := context.WithCancel(metadata.NewIncomingContext(t.Context(), metadata.Pairs(lock.AttemptsKey, inheritedID+","+f.newAttemptID())))
	cancel()
	member := f.newMember(f.backend)
	require.Error(t, member.callLock(ctx, "lock", 2))
	member.tasks.Wait()
	assert.EqualValues(knownbug.ExpectFailure(t, "54.3"), 1, f.countKeys("lock/2"))
}
