package api

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func startWithdrawalFixture(t *testing.T) lockFixture {
	return startLockFixture(t)
}

// Each abandonLock runs on a member of its own.
func TestKeyGoesOnceAllItsCallsHaveFailed(t *testing.T) {
	f := startWithdrawalFixture(t)
	f.abandonLock(func() {
		f.abandonLock(func() { f.unlockKey("lock/1") })
		require.EqualValues(t, 1, f.countKeys("lock/2"), "the first call may still return the key")
	})
	require.Zero(t, f.countKeys("lock/2"))
}

func TestFailedCallKeepsKeyThatAnotherCallReturnsOrMayReturn(t *testing.T) {
	f := startWithdrawalFixture(t)
	revision := f.backend.machine.Revision()
	waiting := f.startLock(t.Context(), 2)
	f.waitForRevision(revision + 1)
	f.abandonLock(func() {})
	f.unlockKey("lock/1")
	require.NoError(t, <-waiting)
	f.abandonLock(func() {})
	require.EqualValues(t, 1, f.countKeys("lock/2"))
}

// timingOutBackend fails its first proposals of each kind, before or after it has applied them.
type timingOutBackend struct {
	Backend
	appliesFirst bool
	counts       [command.KindWithdrawal + 1]atomic.Int64
	firstPut     command.Command
}

func (b *timingOutBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func (b *timingOutBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	if b.counts[proposal.Kind()].Add(1) > 1 {
		return b.Backend.Propose(ctx, proposal)
	}
	if proposal.Put != nil {
		b.firstPut = proposal
	}
	if b.appliesFirst {
		_, _ = b.Backend.Propose(ctx, proposal)
	}
	return state.Result{}, rpctypes.ErrGRPCTimeout
}

func TestPutWithUnknownOutcomeLeavesNoKey(t *testing.T) {
	for _, appliesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("applied=", appliesFirst), func(t *testing.T) {
			f := startWithdrawalFixture(t)
			s, backend := f.server, &timingOutBackend{Backend: f.backend, appliesFirst: appliesFirst}
			member := &Server{listener: s.listener, backend: backend, state: s.state, abortCtx: s.abortCtx, drainCtx: s.drainCtx, admission: s.admission}
			err := member.callLock(t.Context(), "free", 2)
			require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
			member.tasks.Wait()
			testassert.RequireOK(f.backend.applyCommands(backend.firstPut))(t) // A batch that was delayed.
			require.Zero(t, f.countKeys("free/2"))
		})
	}
}
