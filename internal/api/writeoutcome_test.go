package api

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

// scriptedBackend answers each proposal with the next of results, and waits while there is none.
type scriptedBackend struct {
	*localBackend
	results chan state.Result
}

func (b scriptedBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func (b scriptedBackend) Propose(ctx context.Context, _ command.Command) (state.Result, error) {
	b.waitingCount.Add(1)
	select {
	case result := <-b.results:
		return result, nil
	case <-ctx.Done():
		return state.Result{}, ctx.Err()
	}
}

func startScriptedFixture(t *testing.T) (*fixture, scriptedBackend) {
	f := openFixture(t)
	backend := scriptedBackend{f.backend, make(chan state.Result)}
	require.NoError(t, f.serveBackend(backend))
	return f, backend
}

// newSquareTxn returns width transactions of width puts each.
func newSquareTxn(width int) *pb.TxnRequest {
	var nested []any
	for outer := range width {
		var puts []any
		for inner := range width {
			puts = append(puts, commandtest.NewPut(fmt.Sprint(outer, "/", inner), "", 0))
		}
		nested = append(nested, commandtest.NewTxn(puts...))
	}
	return commandtest.NewTxn(nested...)
}

// clientv3 sends a write again after Canceled, although its command may be in the log.
func TestAbortedWriteEndsWithErrorThatClientsDoNotRepeat(t *testing.T) {
	for _, width := range []int{1, 30} {
		for deferralCount := range int64(2) {
			t.Run(fmt.Sprintf("width %d, %d deferrals", width, deferralCount), func(t *testing.T) {
				f, backend := startScriptedFixture(t)
				ctx, cancel := context.WithCancel(t.Context())
				result := runAsync(func() error { return getError((&kvService{Server: f.server}).Txn(ctx, newSquareTxn(width))) })
				for range deferralCount {
					backend.results <- state.Result{Err: state.ErrDeferred}
				}
				backend.waitUntilBlocked(t, deferralCount+1)
				f.server.abort()
				cancel() // Server.Stop also cancels the calls.
				require.ErrorIs(t, <-result, rpctypes.ErrGRPCStopped)
			})
		}
	}
}

func TestQueuedLargeTransactionTimesOutInOutage(t *testing.T) {
	f := startFixture(t)
	require.True(t, f.server.proposedOperations.TryAcquire(maxProposedOperations))
	f.backend.isUnreachable.Store(true)
	require.ErrorIs(t, getError(pb.NewKVClient(f.dial()).Txn(newHangTimeoutContext(t), newSquareTxn(30))), rpctypes.ErrGRPCTimeout)
}

func TestDeferralsDoNotExtendTheLifetimeOfAWrite(t *testing.T) {
	for _, delay := range []time.Duration{writeLifetime, minRecordedDelay} {
		f := openFixture(t)
		f.backend.batchAge = writeLifetime // Apply then refuses every command that has a delay.
		require.NoError(t, f.startServer())
		result, err := f.server.completeResult(t.Context(), newPutCommand("key", ""), time.Now().Add(-delay), state.Result{Err: state.ErrDeferred})
		require.ErrorIs(t, cmp.Or(err, result.Err), rpctypes.ErrGRPCTimeout)
		require.EqualValues(t, 1, f.backend.machine.Revision())
	}
}
