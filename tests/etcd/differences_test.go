package etcd_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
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
	chunk, err := testassert.RequireOK(pb.NewKVClient(c.drawMember()).RangeStream(t.Context(), request))(t).Recv()
	require.NoError(t, err)
	require.Equal(t, "c", string(chunk.RangeResponse.Kvs[0].Key))
}

// etcd 3.7 omits the lease, which 3.4 returns and Vitess needs.
func TestKeysOnlyRangeHasLease(t *testing.T) {
	t.Parallel()
	conn := dial(t, startTailrace(t).Endpoints()[0])
	client, key := pb.NewKVClient(conn), []byte("a")
	lease := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 600}))(t).ID
	request := &pb.RangeRequest{Key: key, RangeEnd: []byte("b"), KeysOnly: true}
	testassert.RequireOK(client.Put(t.Context(), &pb.PutRequest{Key: key, Value: key, Lease: lease}))(t)
	txn := testassert.RequireOK(client.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: request}},
	}}))(t)
	chunk := testassert.RequireOK(testassert.RequireOK(client.RangeStream(t.Context(), request))(t).Recv())(t)
	for _, response := range []*pb.RangeResponse{txn.Responses[0].GetResponseRange(), testassert.RequireOK(client.Range(t.Context(), request))(t), chunk.RangeResponse} {
		require.Equal(t, lease, response.Kvs[0].Lease)
		require.Empty(t, response.Kvs[0].Value)
	}
}

// This transaction passes etcd's validation, because the delete is unbounded, and makes etcd panic in apply.
func TestPutOfDeletedKeyWithIgnoreValue(t *testing.T) {
	t.Parallel()
	key := []byte("a")
	client := pb.NewKVClient(dial(t, startTailrace(t).Endpoints()[0]))
	_, err := client.Put(t.Context(), &pb.PutRequest{Key: key, Value: []byte("old")})
	require.NoError(t, err)
	_, err = client.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, IgnoreValue: true}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
	}})
	require.ErrorContains(t, err, "duplicate key given in txn request")
	require.Equal(t, "old", string(testassert.RequireOK(client.Range(t.Context(), &pb.RangeRequest{Key: key}))(t).Kvs[0].Value))
}
