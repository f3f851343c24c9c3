package api

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// lockUntilExpiry takes the lock with lease 2 under id, and lets id expire. It returns the context of an attempt that fails over.
func (f lockFixture) lockUntilExpiry(id string) context.Context {
	f.unlockKey("lock/1")
	var header metadata.MD
	firstID := f.newAttemptID()
	ctx := withAttempts(withMetadata(f.t, requestIDKey, id, lock.RepeatableKey, "true"), firstID)
	testassert.RequireOK(f.locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: 2}, grpc.Header(&header)))(f.t)
	f.advanceTime(state.RequestWindow + time.Minute)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("other", "")))(f.t)
	err := <-f.startLock(withMetadata(f.t, requestIDKey, id), 2)
	require.True(f.t, errors.Is(err, state.ErrRequestIDTooOld) || status.Code(err) == codes.AlreadyExists, err)
	return withAttempts(withMetadata(f.t, requestIDKey, id, lock.RepeatableKey, header[lock.QueuedKey][0]), firstID, f.newAttemptID())
}

func TestQueuedLockKeepsItsKeyAfterItsRequestIDHasExpired(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		require.NoError(t, <-f.startLock(f.lockUntilExpiry(id), 2))
		require.EqualValues(t, 1, f.countKeys("lock/2"))
	})
}

// Two calls were queued under one ID. One has released the lock, and the other fails over after the expiry of the ID.
func TestConcurrentRepetitionThatFailsOverAfterExpiryHasNoEffect(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		ctx := f.lockUntilExpiry(id)
		f.unlockKey("lock/2")
		require.ErrorIs(t, <-f.startLock(ctx, 2), lock.ErrRequestIDExpired)
		// The Go client of release 0.3 sends no revision.
		require.Error(t, <-f.startLock(withAttempts(withMetadata(t, requestIDKey, id, lock.RepeatableKey, "waiting"), f.newAttemptID()), 2))
		require.Zero(t, f.countKeys("lock/2"))
	})
}

func TestLockWithExpiredRequestIDDoesNotJoinALaterKeyOfItsLease(t *testing.T) {
	forEachRequestIDForm(t, func(t *testing.T, f lockFixture, id string) {
		ctx := f.lockUntilExpiry(id)
		f.unlockKey("lock/2")
		require.NoError(t, <-f.startLock(t.Context(), 2))
		require.ErrorIs(t, <-f.startLock(ctx, 2), lock.ErrRequestIDExpired)
	})
}
