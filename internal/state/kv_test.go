package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestOnlyChangesToKeysAddARevision(t *testing.T) {
	h := newHarness(t)
	var revisions []int64
	for _, result := range h.applyCommands(
		newPutCommand("k", "v", 0), newPutCommand("k", "v", 0),
		command.Command{DeleteRange: newDelete("x", "")},
		newGrantCommand(1), newRevokeCommand(1),
		command.Command{Compact: &pb.CompactionRequest{Revision: 3}},
		command.Command{DeleteRange: newDelete("k", "")},
	) {
		require.NoError(t, result.Err)
		revisions = append(revisions, result.Response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().Revision)
	}
	assert.Equal(t, []int64{2, 3, 3, 3, 3, 3, 4}, revisions)
	assert.Equal(t, rpctypes.ErrGRPCCompacted, h.applyCommand(command.Command{Compact: &pb.CompactionRequest{Revision: 3}}).Err)
}

func TestPutOptions(t *testing.T) {
	h := newHarness(t)
	keep := command.Command{Put: &pb.PutRequest{Key: []byte("k"), IgnoreValue: true, IgnoreLease: true, PrevKv: true}}
	assert.Equal(t, rpctypes.ErrGRPCKeyNotFound, h.applyCommand(keep).Err)
	h.requireApplied(newGrantCommand(7), newPutCommand("k", "v", 7), keep)
	previous := h.applyCommand(keep).Response.(*pb.PutResponse).PrevKv
	expected := &mvccpb.KeyValue{Key: []byte("k"), Value: []byte("v"), CreateRevision: 2, ModRevision: 3, Version: 2, Lease: 7}
	assert.True(t, proto.Equal(expected, previous), previous)
}

func TestOneOfTwoConflictingTransactionsWins(t *testing.T) {
	h := newHarness(t)
	create := func(value string) command.Command {
		request := newTxn(newPut("k", value, 0))
		request.Compare = []*pb.Compare{commandtest.NewModCompare("k", 0)}
		return command.Command{Txn: request}
	}
	results := h.applyCommands(create("first"), create("second"))
	assert.True(t, results[0].Response.(*pb.TxnResponse).Succeeded)
	assert.False(t, results[1].Response.(*pb.TxnResponse).Succeeded)
	assert.Equal(t, []string{"k=first"}, h.listKeys())
}

func TestOperationsSeeEarlierOnesButComparisonsDoNot(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newPutCommand("b", "old", 0))
	nested := newTxn(newRange("a", "z"), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Revision: 2})
	nested.Compare = []*pb.Compare{commandtest.NewModCompare("a", 0)}
	response := h.applyTxn(newTxn(newPut("a", "new", 0), newDelete("b", ""), nested))
	assert.EqualValues(t, 3, response.Header.Revision)
	ranges := response.Responses[2].GetResponseTxn().Responses
	assert.Equal(t, []string{"a=new"}, formatKeyValues(ranges[0].GetResponseRange().Kvs))
	assert.Equal(t, []string{"b=old"}, formatKeyValues(ranges[1].GetResponseRange().Kvs))
	assert.Equal(t, []string{"PUT a@3", "DELETE b@3"}, h.listEvents())
}

func TestFailingOperationAbortsTheTransaction(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newPutCommand("a", "1", 0), newPutCommand("a", "2", 0), command.Command{Compact: &pb.CompactionRequest{Revision: 3}})
	for operation, expected := range map[any]error{
		newPut("b", "", 9): rpctypes.ErrGRPCLeaseNotFound,
		&pb.RangeRequest{Key: []byte("a"), Revision: 2}: rpctypes.ErrGRPCCompacted,
		&pb.RangeRequest{Key: []byte("a"), Revision: 4}: rpctypes.ErrGRPCFutureRev,
	} {
		assert.Equal(t, expected, h.applyCommand(command.Command{Txn: newTxn(newDelete("a", ""), newTxn(operation))}).Err)
		assert.Equal(t, []string{"a=2"}, h.listKeys())
	}
}

func TestComparisons(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newPutCommand("a", "1", 0), newPutCommand("b", "2", 0))
	compareValue := func(key, end string, result pb.Compare_CompareResult, value string) *pb.Compare {
		return &pb.Compare{
			Key: []byte(key), RangeEnd: []byte(end), Result: result,
			Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)},
		}
	}
	for compare, expected := range map[*pb.Compare]bool{
		compareValue("x", "", pb.Compare_EQUAL, ""):       false,
		compareValue("x", "", pb.Compare_NOT_EQUAL, "1"):  false,
		compareValue("x", "z", pb.Compare_NOT_EQUAL, "1"): false,
		compareValue("a", "z", pb.Compare_GREATER, "0"):   true,
		compareValue("a", "z", pb.Compare_GREATER, "1"):   false,
		compareValue("a", "z", pb.Compare_LESS, "2"):      false,
		commandtest.NewModCompare("x", 0):                 true,
		commandtest.NewModCompare("b", 3):                 true,
		commandtest.NewModCompare("b", 2):                 false,
	} {
		response, err := h.Txn(anonymous, &pb.TxnRequest{Compare: []*pb.Compare{compare}}, 0)
		require.NoError(t, err)
		assert.Equal(t, expected, response.Succeeded, compare)
	}
}

// computeRange applies the options of request to the unfiltered keys of its range, in the plain way.
func computeRange(request *pb.RangeRequest, all *pb.RangeResponse) *pb.RangeResponse {
	expected := &pb.RangeResponse{Header: all.Header, Count: int64(len(all.Kvs))}
	if request.CountOnly {
		return expected
	}
	expected.Kvs = slices.DeleteFunc(all.Kvs, func(kv *mvccpb.KeyValue) bool {
		return kv.ModRevision < request.MinModRevision || request.MaxModRevision != 0 && kv.ModRevision > request.MaxModRevision ||
			kv.CreateRevision < request.MinCreateRevision || request.MaxCreateRevision != 0 && kv.CreateRevision > request.MaxCreateRevision
	})
	getSortKey := func(kv *mvccpb.KeyValue) []byte {
		field := []any{kv.Key, kv.Version, kv.CreateRevision, kv.ModRevision, kv.Value}[request.SortTarget]
		return fmt.Appendf(nil, "%08x", field)
	}
	slices.SortStableFunc(expected.Kvs, func(a, b *mvccpb.KeyValue) int {
		if request.SortOrder == pb.RangeRequest_DESCEND {
			return bytes.Compare(getSortKey(b), getSortKey(a))
		}
		return bytes.Compare(getSortKey(a), getSortKey(b))
	})
	if request.Limit > 0 && len(expected.Kvs) > int(request.Limit) {
		expected.Kvs, expected.More = expected.Kvs[:request.Limit], true
	}
	trimKeyValues(request, expected.Kvs, false)
	return expected
}

func TestRangeOptionsMatchAPlainComputation(t *testing.T) {
	h, generator := newHarness(t), commandtest.NewGenerator(1)
	for range 3000 {
		if c := generator.DrawCommand(); c.Put != nil {
			h.applyCommand(c)
		}
		generator.Revision = h.Revision() - 1
		request := generator.DrawRange()
		all, err := h.Range(anonymous, &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision}, 0)
		require.NoError(t, err)
		actual, err := h.Range(anonymous, request, 0)
		require.NoError(t, err)
		expected := computeRange(request, all)
		require.True(t, proto.Equal(expected, actual), "request %v\nexpected %v\nactual %v", request, expected, actual)
	}
}

func (h *harness) putLargeValues(count int) {
	for i := range count {
		h.requireApplied(newPutCommand(fmt.Sprintf("key%02d", i), strings.Repeat("x", 300<<10), 0))
	}
}

func TestReadsStopAtMaxBytes(t *testing.T) {
	h := newHarness(t)
	h.putLargeValues(10)
	_, err := h.Range(anonymous, newRange("a", "z"), 1<<20)
	assert.Equal(t, ErrResponseTooLarge, err)
	one := newRange("key01", "")
	_, err = h.Txn(anonymous, newTxn(one, one, one, one), 1<<20)
	assert.Equal(t, ErrResponseTooLarge, err)

	newest := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Limit: 1, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_DESCEND}
	response, err := h.Range(anonymous, newest, 400<<10)
	require.NoError(t, err, "a sort with a limit holds only the values that it returns")
	assert.Equal(t, "key09", string(response.Kvs[0].Key))
}

func TestRangeStreamEqualsRangeDespiteWrites(t *testing.T) {
	for _, limit := range []int64{0, 8, 9, 12} {
		h := newHarness(t)
		h.putLargeValues(12)
		request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Limit: limit}
		expected, err := h.Range(anonymous, request, 0)
		require.NoError(t, err)
		merged, chunkCount := &pb.RangeResponse{}, 0
		require.NoError(t, h.RangeStream(anonymous, request, func(chunk *pb.RangeResponse) error {
			require.Nil(t, merged.Header, "only the last chunk has a header")
			proto.Merge(merged, chunk)
			chunkCount++
			h.requireApplied(command.Command{DeleteRange: newDelete("a", "z")})
			return nil
		}))
		assert.True(t, proto.Equal(expected, merged), "limit %d", limit)
		assert.Greater(t, chunkCount, 1)
	}
}

func TestRangeIntoReusedBufferEqualsRange(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newPutCommand("empty", "", 0), newPutCommand("large", strings.Repeat("l", 20_000), 0),
		newPutCommand("medium", strings.Repeat("m", 100), 0), newPutCommand("small", "s", 0))
	require.NoError(t, h.Flush())
	var buffer RangeBuffer
	// The first pass reads the values from files, and the second from the cache.
	for _, request := range slices.Repeat([]*pb.RangeRequest{
		newRange("medium", ""), newRange("empty", ""), newRange("large", ""), newRange("missing", ""),
		{Key: []byte("a"), RangeEnd: []byte("z"), Limit: 3}, newRange("small", ""), {Key: []byte("medium"), KeysOnly: true},
	}, 2) {
		actual, err := h.RangeInto(&buffer, anonymous, request, 0)
		require.NoError(t, err)
		expected, err := h.Range(anonymous, request, 0)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "request %v", request)
	}
}
