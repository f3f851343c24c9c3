package faults

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestMemberThatMissesMoveAndDeletionServesNoStaleRead(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Options{
		MemberCount: 2, SegmentSize: segmentSize, ProxyPeerLinks: true, Faults: &devstore.Faults{Latency: parseLatency(t, "uniform:20ms-60ms")},
	})}
	ctx, late, current := t.Context(), f.Members[0], f.Members[1]
	lateClient := pb.NewKVClient(late.NewClient().ActiveConnection())
	testassert.RequireOK(lateClient.Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: []byte("old")}))(t)
	time.Sleep(time.Second) // A claim in flight would have the member check cluster.json.
	f.CutFromPeers(late)
	late.Pause()
	f.moveCluster(devcluster.StoreURL, secondStoreURL)
	client := current.NewClient()
	testassert.WaitUntil(t, "a write", func() bool { _, err := client.Put(ctx, "key", "new"); return err == nil })
	time.Sleep(integrity.TailTimeout) // No member need notice a seal that is deleted sooner.

	source := f.Store.Open(t, devcluster.StoreURL)
	var keys []string
	for _, object := range testassert.RequireOK(source.List(ctx, "", 0))(t) {
		keys = append(keys, object.Key)
	}
	require.NoError(t, source.Delete(ctx, keys...))
	late.Resume()
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		response, err := lateClient.Range(callContext, &pb.RangeRequest{Key: []byte("key")})
		cancel()
		if err == nil {
			require.Equal(t, "new", string(response.Kvs[0].Value))
		}
	}
	require.Error(t, late.WaitExit())
}
