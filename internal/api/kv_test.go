package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

var testKey = []byte("key")

func TestKeyValueRoundTrip(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	client := f.newClient("", "")
	header := testassert.RequireOK(client.Put(ctx, "key", "one"))(t).Header
	require.Equal(t, []uint64{testClusterID, testMemberID, 2}, []uint64{header.ClusterId, header.MemberId, uint64(header.Revision)})
	require.EqualValues(t, f.backend.machine.LogTime()/1000, header.RaftTerm)

	swap := client.Txn(ctx).If(clientv3.Compare(clientv3.Value("key"), "=", "one")).Then(clientv3.OpPut("key", "two"))
	require.True(t, testassert.RequireOK(swap.Commit())(t).Succeeded)
	require.Equal(t, "one", string(testassert.RequireOK(client.Get(ctx, "key", clientv3.WithRev(2)))(t).Kvs[0].Value))
	require.EqualValues(t, 1, testassert.RequireOK(client.Delete(ctx, "key"))(t).Deleted)
	require.NoError(t, getError(client.Compact(ctx, 4)))
	require.ErrorIs(t, getError(client.Get(ctx, "key", clientv3.WithRev(2))), rpctypes.ErrCompacted)
}

func TestReadFreshness(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	kv := pb.NewKVClient(f.dial())
	fresh, stale := &pb.RangeRequest{Key: testKey}, &pb.RangeRequest{Key: testKey, Serializable: true}
	newReadTxn := func(read *pb.RangeRequest) *pb.TxnRequest {
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}
	}

	f.backend.commitElsewhere(newPutCommand("key", "value"))
	require.EqualValues(t, 1, testassert.RequireOK(kv.Range(ctx, stale))(t).Header.Revision)
	require.EqualValues(t, 1, testassert.RequireOK(kv.Txn(ctx, newReadTxn(stale)))(t).Header.Revision)
	require.EqualValues(t, 2, testassert.RequireOK(kv.Range(withMetadata(t, minRevisionKey, "1", minRevisionKey, "2"), stale))(t).Header.Revision)
	require.Zero(t, f.backend.barrierCount.Load())
	require.Equal(t, codes.InvalidArgument, status.Code(getError(kv.Range(withMetadata(t, minRevisionKey, "x"), stale))))

	f.backend.commitElsewhere(newPutCommand("key", "value"))
	require.EqualValues(t, 3, testassert.RequireOK(kv.Range(ctx, fresh))(t).Header.Revision)
	f.backend.commitElsewhere(newPutCommand("key", "value"))
	require.EqualValues(t, 4, testassert.RequireOK(kv.Txn(ctx, newReadTxn(fresh)))(t).Header.Revision)

	f.backend.isUnreachable.Store(true)
	require.ErrorIs(t, getError(kv.Range(ctx, fresh)), rpctypes.ErrGRPCTimeout)
	require.NoError(t, getError(kv.Range(ctx, stale)))
}

func TestRequestIDAppliesOnce(t *testing.T) {
	kv := pb.NewKVClient(startFixture(t).dial())
	ctx := withMetadata(t, requestIDKey, "first")
	for range 2 {
		require.EqualValues(t, 2, testassert.RequireOK(kv.Put(ctx, &pb.PutRequest{Key: testKey}))(t).Header.Revision)
	}
	require.ErrorIs(t, getError(kv.Put(ctx, &pb.PutRequest{Key: []byte("other")})), state.ErrRequestIDReused)
	ambiguous := withMetadata(t, requestIDKey, "a", requestIDKey, "b")
	require.Equal(t, codes.InvalidArgument, status.Code(getError(kv.Put(ambiguous, &pb.PutRequest{Key: testKey}))))
}

func newNestedTxn(depth int) *pb.TxnRequest {
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: testKey}}}}}
	for range depth - 1 {
		txn = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}}
	}
	return txn
}

func TestInvalidRequestsDoNotReachTheLog(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	conn := f.dial()
	kv := pb.NewKVClient(conn)
	putBytes := func(size int) error {
		return getError(kv.Put(ctx, &pb.PutRequest{Key: testKey, Value: make([]byte, size)}))
	}
	require.ErrorIs(t, getError(kv.Put(ctx, &pb.PutRequest{})), rpctypes.ErrGRPCEmptyKey)
	require.ErrorIs(t, getError(kv.Range(ctx, &pb.RangeRequest{})), rpctypes.ErrGRPCEmptyKey)
	require.ErrorIs(t, getError(kv.DeleteRange(ctx, &pb.DeleteRangeRequest{})), rpctypes.ErrGRPCEmptyKey)
	require.ErrorIs(t, putBytes(command.MaxRequestBytes), rpctypes.ErrGRPCRequestTooLarge)
	require.Equal(t, codes.ResourceExhausted, status.Code(putBytes(maxMessageBytes)))
	for _, depth := range []int{command.MaxTxnOperations + 1, 20_000} {
		require.ErrorIs(t, getError(kv.Txn(ctx, newNestedTxn(depth))), rpctypes.ErrGRPCTooManyOps)
	}
	require.ErrorIs(t, getError(pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 1 << 60})), rpctypes.ErrGRPCLeaseTTLTooLarge)
	require.Zero(t, f.backend.machine.Position())

	require.NoError(t, getError(kv.Txn(ctx, newNestedTxn(command.MaxTxnOperations))))
}

const largeKeyCount = 8

// putLargeRange stores 4 MiB, and returns a request for all of it.
func putLargeRange(t *testing.T, f *fixture) *pb.RangeRequest {
	for index := range largeKeyCount {
		testassert.RequireOK(f.backend.applyCommands(newPutCommand(fmt.Sprint("large/", index), string(bytes.Repeat([]byte{'v'}, 512<<10)))))(t)
	}
	return &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")}
}

func TestRangeStreamSendsHeaderLast(t *testing.T) {
	f := startFixture(t)
	stream := testassert.RequireOK(pb.NewKVClient(f.dial()).RangeStream(t.Context(), putLargeRange(t, f)))(t)
	var chunks []*pb.RangeResponse
	keyCount := 0
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		chunks, keyCount = append(chunks, chunk.RangeResponse), keyCount+len(chunk.RangeResponse.Kvs)
	}
	last := chunks[len(chunks)-1]
	require.Equal(t, largeKeyCount, keyCount)
	require.Nil(t, chunks[0].Header)
	require.EqualValues(t, testMemberID, last.Header.MemberId)
	require.EqualValues(t, largeKeyCount, last.Count)
}
