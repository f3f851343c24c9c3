package scenarios_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Every second key has the lease, and there are enough of them for a tombstone.
func TestRevocationOfLargeLeaseIsOneRevision(t *testing.T) {
	t.Parallel()
	const keyCount, txnSize = 24_000, 120
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	ctx, client := t.Context(), c.Members[0].NewClient()
	leaseID := testassert.RequireOK(client.Grant(ctx, 600))(t).ID
	for start := 0; start < keyCount; start += txnSize {
		var puts []clientv3.Op
		for index := start; index < start+txnSize; index++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("key/%05d", index), "value", clientv3.WithLease(leaseID*clientv3.LeaseID(index%2))))
		}
		testassert.RequireOK(client.Txn(ctx).Then(puts...).Commit())(t)
	}
	liveWatch := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	revision := (<-liveWatch).Header.Revision + 1
	require.Equal(t, revision, testassert.RequireOK(client.Revoke(ctx, leaseID))(t).Header.Revision)

	c.Members[1].Restart()
	restarted := c.Members[1].NewClient()
	for readRevision, expectedCount := range map[int64]int64{revision - 1: keyCount, revision: keyCount / 2} {
		response := testassert.RequireOK(restarted.Get(ctx, "key/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithRev(readRevision)))(t)
		assert.Equal(t, expectedCount, response.Count)
	}
	historyWatch := restarted.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(revision))
	for _, watch := range []clientv3.WatchChan{liveWatch, historyWatch} {
		events := (<-watch).Events
		require.Len(t, events, keyCount/2)
		for index, event := range events {
			require.Equal(t, fmt.Sprintf("DELETE key/%05d@%d value", 2*index+1, revision),
				fmt.Sprintf("%v %s@%d %s", event.Type, event.Kv.Key, event.Kv.ModRevision, event.PrevKv.GetValue()))
		}
	}
}
