package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// undelayedBackend omits Command.DelayMillis. The fixture's batches have no lifetime, so a write that took 1 s would time out.
type undelayedBackend struct{ *localBackend }

func (b undelayedBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	proposal.DelayMillis = 0
	return b.localBackend.Propose(ctx, proposal)
}

func (b undelayedBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func startUndelayedFixture(t *testing.T) *fixture {
	f := openFixture(t)
	require.NoError(t, f.serveBackend(undelayedBackend{f.backend}))
	return f
}

func TestRetryAboveLoweredLimitsGetsItsFirstResponse(t *testing.T) {
	for id, request := range map[string]*pb.TxnRequest{
		"large response":                 commandtest.NewTxn(commandtest.NewPut("key", strings.Repeat("x", 1<<20), 0), commandtest.NewRange("key", ""), commandtest.NewRange("key", "")),
		"many operations":                newSquareTxn(6),
		uuid.Must(uuid.NewV7()).String(): commandtest.NewTxn(commandtest.NewPut("key", strings.Repeat("x", 1<<20), 0)),
	} {
		f, ctx := startUndelayedFixture(t), withMetadata(t, requestIDKey, id)
		kv := pb.NewKVClient(f.dial())
		sendAttempt := func() *pb.TxnResponse {
			response := testassert.RequireOK(kv.Txn(ctx, request))(t)
			response.Header.RaftTerm = 0 // It follows log time.
			return response
		}
		first := sendAttempt()
		lowering := newSettingsCommand()
		lowering.Settings.WorkLimits = command.WorkLimits{TxnOperations: 4, RequestBytes: 2048}
		f.backend.commitElsewhere(lowering)
		require.True(t, proto.Equal(first, sendAttempt()), "on a lagging member")

		f.server.Stop(t.Context())
		require.NoError(t, f.startServer())
		kv = pb.NewKVClient(f.dial())
		require.True(t, proto.Equal(first, sendAttempt()), "on a member that started later")

		f.server.Stop(t.Context())
		require.NoError(t, f.serveBackend(interceptingBackend{f.backend, func(proposal command.Command) {
			if proto.Size(proposal.Txn) > 0 {
				t.Error("an oversized transaction that is no retry has reached the log")
			}
		}}))
		kv = pb.NewKVClient(f.dial())
		position, refusal := f.backend.machine.Position(), getError(kv.Txn(t.Context(), request))
		require.Error(t, refusal)
		require.ErrorIs(t, getError(kv.Txn(withMetadata(t, requestIDKey, "new"), request)), refusal)
		require.ErrorIs(t, getError(kv.Txn(ctx, newSquareTxn(7))), state.ErrRequestIDReused)
		position += 2 // Each refusal under an ID proposes one empty transaction.
		require.Equal(t, position, f.backend.machine.Position(), "only a retry reaches the log")
	}
}

func TestRefusalForTheResponseSizeHoldsForEveryAttempt(t *testing.T) {
	f, ctx := startUndelayedFixture(t), withMetadata(t, requestIDKey, "id")
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", 1400<<10))))(t)
	kv := pb.NewKVClient(f.dial())
	require.ErrorIs(t, getError(kv.Txn(ctx, newRepeatedRead())), state.ErrResponseTooLarge)
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", "")))(t)
	require.ErrorIs(t, getError(kv.Txn(ctx, newRepeatedRead())), state.ErrResponseTooLarge)
	require.EqualValues(t, 3, f.backend.machine.Revision())
}

func TestChurnOfAProxiedCallerLeavesRoomForTheOthers(t *testing.T) {
	f, settings, random := startUndelayedFixture(t), newSettingsCommand(), rand.New(rand.NewPCG(1, 1))
	settings.Settings.QuotaBytes = 4 << 20
	testassert.RequireOK(f.backend.applyCommands(settings))(t)
	kv, refusedCount := pb.NewKVClient(f.dial()), 0
	for range 10_000 {
		request := commandtest.NewPut(fmt.Sprintf("/jobs/%d/state", random.IntN(64)), strings.Repeat("x", 16<<(2*random.IntN(6))), 0)
		if _, err := kv.Put(withMetadata(t, callerKey, "1"), request); err != nil {
			require.ErrorIs(t, err, rpctypes.ErrGRPCNoSpace)
			refusedCount++
		}
	}
	require.Positive(t, refusedCount)
	for range 50 {
		testassert.RequireOK(kv.Put(withMetadata(t, callerKey, "2"), commandtest.NewPut("/other/config/key", "value", 0)))(t)
	}
}
