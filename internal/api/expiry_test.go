package api

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// expiringBackend expires the batches of its first expiryCount proposals.
type expiringBackend struct {
	Backend
	expiryCount   int64
	onExpiry      func()
	proposalCount atomic.Int64
}

func (b *expiringBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	if b.proposalCount.Add(1) > b.expiryCount {
		return b.Backend.Propose(ctx, proposal)
	}
	b.onExpiry()
	return state.Result{}, replica.ErrBatchExpired
}

func (b *expiringBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func TestExpiredWriteIsProposedAgainWithBackoff(t *testing.T) {
	f := openFixture(t)
	require.NoError(t, f.serveBackend(&expiringBackend{Backend: f.backend, expiryCount: 7, onExpiry: func() {}}))
	startedAt := time.Now()
	response := testassert.RequireOK(proposeCommand[*pb.PutResponse](t.Context(), f.server, newPutCommand("key", "")))(t)
	assert.EqualValues(t, 2, response.Header.Revision)
	assert.Greater(t, time.Since(startedAt), minDeferralBackoff) // Seven backoffs add up to less with a probability of 1e-10.
}

func TestExpiredWriteIsNotProposedAgainAfterCancellation(t *testing.T) {
	f := openFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NoError(t, f.serveBackend(&expiringBackend{Backend: f.backend, expiryCount: 1, onExpiry: cancel}))
	reads := &pb.TxnRequest{Success: slices.Repeat(commandtest.NewTxn(commandtest.NewRange("key", "")).Success, 50)}
	request := commandtest.NewTxn(commandtest.NewPut("key", "", 0))
	request.Failure = slices.Repeat(commandtest.NewTxn(reads).Success, 10)
	require.True(t, isLargeTxn(request))
	require.Error(t, getError(proposeCommand[*pb.TxnResponse](ctx, f.server, command.Command{Txn: request})))
	assert.EqualValues(t, 1, f.backend.State().Revision())
}
