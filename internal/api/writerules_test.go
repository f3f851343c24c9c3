package api

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRequestIDThatApplyWouldTakeForAnotherIsRefused(t *testing.T) {
	kv, id := pb.NewKVClient(startFixture(t).dial()), uuid.Must(uuid.NewV7()).String()
	putWithID := func(text string) (*pb.PutResponse, error) {
		return kv.Put(withMetadata(t, requestIDKey, text), commandtest.NewPut("key", "", 0))
	}
	for _, text := range []string{"w" + id + "1", "{" + id + "1", "w" + id + "}"} {
		require.Equal(t, codes.InvalidArgument, status.Code(getError(putWithID(text))), text)
	}
	otherVersion := uuid.NewString()
	for index, text := range []string{"{" + id + "}", "w" + id + "-1", "w" + id + "-2", "w" + otherVersion + "1", "w" + otherVersion + "2"} {
		require.EqualValues(t, index+2, testassert.RequireOK(putWithID(text))(t).Header.Revision, text)
	}
}

func TestOtherPasswordUnderOneRequestIDIsNotAcknowledged(t *testing.T) {
	client := startFixture(t, func(config *Config) { config.BcryptCost = 4 }).newClient("", "")
	addCtx, changeCtx := withMetadata(t, requestIDKey, "add"), withMetadata(t, requestIDKey, "change")
	for _, setPassword := range []func(string) error{
		func(password string) error { return getError(client.UserAdd(addCtx, "app", password)) },
		func(password string) error { return getError(client.UserChangePassword(changeCtx, "app", password)) },
	} {
		require.NoError(t, setPassword("first"))
		require.NoError(t, setPassword("first"))
		require.Equal(t, codes.AlreadyExists, status.Code(setPassword("second")))
		require.Equal(t, codes.AlreadyExists, status.Code(setPassword("")))
	}
}

func TestPutCannotKeepWhatItsTransactionHasDeleted(t *testing.T) {
	kv, newTxn := pb.NewKVClient(startFixture(t).dial()), commandtest.NewTxn
	deletion := commandtest.NewDelete("a", "\x00")
	for _, put := range []*pb.PutRequest{{Key: []byte("key"), IgnoreValue: true}, {Key: []byte("key"), IgnoreLease: true}} {
		for request, expected := range map[*pb.TxnRequest]error{
			newTxn(deletion, put):                           rpctypes.ErrGRPCDuplicateKey,
			newTxn(newTxn(deletion), newTxn(put)):           rpctypes.ErrGRPCDuplicateKey,
			newTxn(put, deletion):                           nil,
			newTxn(commandtest.NewDelete("z", "\x00"), put): nil,
			{Success: commandtest.NewOperations(deletion), Failure: commandtest.NewOperations(put)}: nil,
		} {
			testassert.RequireOK(kv.Put(t.Context(), commandtest.NewPut("key", "value", 0)))(t)
			require.ErrorIs(t, getError(kv.Txn(t.Context(), request)), expected, "%v", request)
		}
	}
}

func TestKeysOnlyRangeOfWriteHasLease(t *testing.T) {
	f := startFixture(t)
	f.backend.commitElsewhere(newGrantCommand(1, 1000))
	kv := pb.NewKVClient(f.dial())
	for index := range 100 { // The later responses are deferred.
		request := commandtest.NewTxn(commandtest.NewPut(fmt.Sprint("key", index), "", 1), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), KeysOnly: true})
		require.EqualValues(t, 1, testassert.RequireOK(kv.Txn(t.Context(), request))(t).Responses[1].GetResponseRange().Kvs[0].Lease)
	}
}

// consumingBackend deletes the first key of a queue before each proposal, and appends one.
type consumingBackend struct {
	*localBackend
	queueLength   int64
	consumedCount atomic.Int64
}

func formatQueueKey(index int64) string { return fmt.Sprintf("queue/%04d", index) }

func (b *consumingBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func (b *consumingBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	index := b.consumedCount.Add(1)
	b.commitElsewhere(newDeleteCommand(formatQueueKey(index)), newPutCommand(formatQueueKey(index+b.queueLength), "open"))
	return b.localBackend.Propose(ctx, proposal)
}

func TestRangeComparisonIsDecidedWhileItsQueueIsConsumed(t *testing.T) {
	t.Run("long", func(t *testing.T) { runRangeComparisonBesideQueue(t, 500) })
	t.Run("short", func(t *testing.T) { runRangeComparisonBesideQueue(t, 1) })
}

func runRangeComparisonBesideQueue(t *testing.T, queueLength int64) {
	f := openFixture(t)
	backend := &consumingBackend{localBackend: f.backend, queueLength: queueLength}
	require.NoError(t, f.serveBackend(backend))
	for index := range 500 {
		backend.commitElsewhere(newPutCommand(fmt.Sprint("done/", index), "done"))
	}
	for index := range queueLength {
		backend.commitElsewhere(newPutCommand(formatQueueKey(index+1), "open"))
	}
	request := commandtest.NewTxn(commandtest.NewPut("summary", "", 0))
	request.Compare = []*pb.Compare{{Key: []byte("d"), RangeEnd: []byte("r"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("done")}}}
	require.False(t, testassert.RequireOK(pb.NewKVClient(f.dial()).Txn(t.Context(), request))(t).Succeeded)
	require.Less(t, backend.consumedCount.Load(), int64(10))
}
