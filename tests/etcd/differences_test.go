package etcd_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The tests in this file cover requests that the generator avoids, because etcd answers them wrongly.

// etcd sorts only the first limit+1 keys if the request has a sort target but no sort order.
func TestSortTargetWithoutOrderDiffersFromEtcd(t *testing.T) {
	t.Parallel()
	c := newComparison(t, *firstSeed)
	for _, key := range []string{"c", "b", "a"} {
		require.NoError(t, c.comparePut(&pb.PutRequest{Key: []byte(key)}))
	}
	request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Limit: 1, SortTarget: pb.RangeRequest_CREATE}
	getOldestKey := func(client pb.KVClient) string {
		response, err := client.Range(t.Context(), request)
		require.NoError(t, err)
		return string(response.Kvs[0].Key)
	}
	require.Equal(t, "b", getOldestKey(pb.NewKVClient(c.reference)))
	require.Equal(t, "c", getOldestKey(pb.NewKVClient(c.drawMember())))
}

// This transaction passes validation, because the delete is unbounded, and makes etcd panic in apply.
func TestPutOfDeletedKeyWithIgnoreValue(t *testing.T) {
	t.Parallel()
	key := []byte("a")
	client := pb.NewKVClient(dial(t, startTailrace(t).Endpoints()[0]))
	_, err := client.Put(t.Context(), &pb.PutRequest{Key: key, Value: []byte("old")})
	require.NoError(t, err)
	response, err := client.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, IgnoreValue: true}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
	}})
	require.NoError(t, err)
	created := response.Responses[2].GetResponseRange().Kvs[0]
	require.Empty(t, created.Value)
	require.Equal(t, response.Header.Revision, created.CreateRevision)
}
