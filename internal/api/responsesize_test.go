package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// newRepeatedRead returns a write whose response exceeds testLimits once "large" has 1.4 MiB.
func newRepeatedRead() *pb.TxnRequest {
	request := commandtest.NewTxn(commandtest.NewPut("marker", "", 0), commandtest.NewRange("large", ""))
	request.Success = append(request.Success, slices.Repeat(request.Success[1:], 120)...)
	return request
}

func TestWriteWithTooLargeAResponseIsRefusedWithoutEffect(t *testing.T) {
	f := startFixture(t)
	kv, request := pb.NewKVClient(f.dial()), newRepeatedRead()
	testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", 1400<<10))))(t)
	revision := f.backend.State().Revision()
	require.Equal(t, codes.ResourceExhausted, status.Code(getError(kv.Txn(t.Context(), request))))
	require.Equal(t, revision, f.backend.State().Revision())

	testassert.RequireOK(kv.Txn(t.Context(), &pb.TxnRequest{Failure: request.Success}))(t)
	request.Success[0] = commandtest.NewTxn(commandtest.NewDelete("large", "")).Success[0]
	testassert.RequireOK(kv.Txn(t.Context(), request))(t)
}

func TestRetryGetsItsResponseAfterItsRangeHasGrown(t *testing.T) {
	for _, id := range []string{"first", uuid.Must(uuid.NewV7()).String()} {
		f := startFixture(t)
		kv, ctx := pb.NewKVClient(f.dial()), metadata.AppendToOutgoingContext(t.Context(), "tailrace-request-id", id)
		first := testassert.RequireOK(kv.Txn(ctx, newRepeatedRead()))(t)
		testassert.RequireOK(f.backend.applyCommands(newPutCommand("large", strings.Repeat("x", 1400<<10))))(t)
		require.Equal(t, first.Header.Revision, testassert.RequireOK(kv.Txn(ctx, newRepeatedRead()))(t).Header.Revision)
	}
}

func TestWriteWhoseResponseGrowsBeforeItAppliesGetsNoError(t *testing.T) {
	f := startFixture(t)
	f.backend.commitElsewhere(newPutCommand("large", strings.Repeat("x", 1400<<10)))
	_, err := pb.NewKVClient(f.dial()).Txn(t.Context(), newRepeatedRead())
	assert.NotEqual(knownbug.ExpectFailure(t, "2.8"), codes.AlreadyExists, status.Code(err))
}

func TestTxnIsChargedForItsDecodedOperations(t *testing.T) {
	newNestedTxn := func(width int) *pb.TxnRequest {
		request := &pb.TxnRequest{}
		for range 4 {
			request = &pb.TxnRequest{Failure: slices.Repeat(commandtest.NewTxn(request).Success, width)}
		}
		return request
	}
	f := startFixture(t)
	kv := pb.NewKVClient(f.dial())
	require.ErrorContains(t, getError(kv.Txn(t.Context(), newNestedTxn(24))), "raise --memory-mib")

	openGate := f.backend.closeGate(t)
	result := runAsync(func() error { return getError(kv.Txn(t.Context(), newNestedTxn(10))) })
	f.backend.waitUntilBlocked(t, 1)
	require.Greater(t, f.server.listener.budget.GetStatistics().RequestBytes, int64(10_000*200))
	openGate()
	require.NoError(t, <-result)
}
