package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestKeysSortedByValueNeedNoMemoryForTheValues(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	for index := range 60 {
		size := []int{1, sortPrefixBytes - 1, sortPrefixBytes, sortPrefixBytes + 31, sortPrefixBytes + 32, 300 << 10}[index%6]
		h.requireApplied(newPutCommand(formatIndexedKey(index), strings.Repeat("5", size)+fmt.Sprint(index*5%7), 0))
	}
	for _, order := range []pb.RangeRequest_SortOrder{pb.RangeRequest_ASCEND, pb.RangeRequest_DESCEND} {
		for _, limit := range []int64{0, 12} {
			request := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), SortTarget: pb.RangeRequest_VALUE, SortOrder: order, Limit: limit}
			expected := testassert.RequireOK(h.Range(anonymous, request, 0))(t).Kvs
			request.KeysOnly = true
			trimKeyValues(request, expected, false)
			require.Equal(t, formatKeyValues(expected), formatKeyValues(testassert.RequireOK(h.Range(anonymous, request, 100<<10))(t).Kvs))
			written := h.applyTxn(newTxn(newPut("other", "", 0), request))
			require.Equal(t, formatKeyValues(expected), formatKeyValues(written.Responses[1].GetResponseRange().Kvs))
		}
	}
}
