package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// delayingBackend calls beforeRemoval before it proposes the cleanup of a failed call.
type delayingBackend struct {
	Backend
	beforeRemoval func()
}

func (b delayingBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func (b delayingBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	if proposal.Txn != nil || proposal.Withdrawal != nil {
		b.beforeRemoval()
	}
	return b.Backend.Propose(ctx, proposal)
}

// abandonLock runs a cancelled Lock call with lease 2, and beforeRemoval between its failure and its cleanup.
func (f lockFixture) abandonLock(beforeRemoval func()) {
	s := f.server
	slowMember := &Server{
		listener: s.listener, backend: delayingBackend{s.backend, beforeRemoval},
		state: s.state, hub: s.hub, abortCtx: s.abortCtx, drainCtx: s.drainCtx, admission: s.admission,
	}
	cancelled, cancel := context.WithCancel(f.t.Context())
	cancel()
	err := slowMember.callLock(cancelled, "lock", 2)
	require.ErrorIs(f.t, err, context.Canceled)
	slowMember.tasks.Wait()
}

func (f lockFixture) countKeys(key string) int64 {
	return testassert.RequireOK(f.client.Get(f.t.Context(), key))(f.t).Count
}

func TestLateLockCallKeepsKeyOfRetryThatBecameOwner(t *testing.T) {
	f := startLockFixture(t)
	retry := f.startLock(t.Context(), 2)
	f.waitForRevision(3)
	f.abandonLock(func() {
		f.unlockKey("lock/1")
		require.NoError(t, <-retry)
	})
	require.EqualValues(t, 1, f.countKeys("lock/2"))
}

func TestLockCallDoesNotAdoptKeyThatAnotherCallCreated(t *testing.T) {
	f := startLockFixture(t)
	waiting := f.startLock(t.Context(), 2)
	f.waitForRevision(3)
	// Both writes are in one entry, so the waiting call never finds its key missing.
	f.backend.commitElsewhere(newDeleteCommand("lock/2"), newPutCommand("lock/2", ""))
	require.EqualValues(t, 1, f.countKeys("lock/2"))
	f.unlockKey("lock/1")
	require.ErrorIs(t, <-waiting, lock.ErrSessionExpired, "the creator of the key may still remove it")
}

func TestLastCancelledLockCallRemovesWaitingCandidate(t *testing.T) {
	f := startLockFixture(t)
	f.abandonLock(func() {
		f.abandonLock(func() {})
		require.EqualValues(t, 1, f.countKeys("lock/2"), "the first call has not withdrawn its put")
	})
	require.Zero(t, f.countKeys("lock/2"))
}
