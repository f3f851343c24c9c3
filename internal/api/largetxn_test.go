package api

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

// operationCountingBackend delays each proposal, and notes whether too many operations were proposed at once.
type operationCountingBackend struct {
	*localBackend
	operationCount atomic.Int64
	hasExceeded    atomic.Bool
}

func (b *operationCountingBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func (b *operationCountingBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	count := command.CountOperations(proposal.Txn)
	if b.operationCount.Add(count) > maxProposedOperations {
		b.hasExceeded.Store(true)
	}
	defer b.operationCount.Add(-count)
	time.Sleep(100 * time.Millisecond)
	return b.localBackend.Propose(ctx, proposal)
}

func TestFewLargeTransactionsAreInTheLogAtOnce(t *testing.T) {
	const width, txnCount = 64, 12
	f := openFixture(t)
	backend := &operationCountingBackend{localBackend: f.backend}
	require.NoError(t, f.serveBackend(backend))
	request := commandtest.NewTxn(commandtest.NewPut("result", "", 0))
	for outer := range width {
		var puts []any
		for inner := range width {
			puts = append(puts, commandtest.NewPut(fmt.Sprint(outer, "/", inner), "", 0))
		}
		request.Failure = append(request.Failure, commandtest.NewOperations(commandtest.NewTxn(puts...))...)
	}
	var calls errgroup.Group
	kv := pb.NewKVClient(f.dial())
	for range txnCount {
		calls.Go(func() error {
			_, err := kv.Txn(t.Context(), request)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.EqualValues(t, 1+txnCount, f.backend.State().Revision())
	require.False(t, backend.hasExceeded.Load())
}
