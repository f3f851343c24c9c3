package tailrace_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/ops/move"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestMemberFollowsMove(t *testing.T) {
	cluster := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints()})
	lease := testassert.RequireOK(client.Grant(t.Context(), 600))(t)
	first := testassert.RequireOK(client.Put(t.Context(), "key", "first", clientv3.WithLease(lease.ID)))(t)
	events := client.Watch(t.Context(), "key", clientv3.WithRev(first.Header.Revision+1))

	store := cluster.Configs[0].Store
	plan := testassert.RequireOK(move.NewPlan(t.Context(), move.Config{
		Source: testassert.RequireOK(devcluster.OpenStore(t.Context(), store.Endpoint, store.URL, "test"))(t),
		Target: testassert.RequireOK(devcluster.OpenStore(t.Context(), store.Endpoint, store.URL+"-moved", "test"))(t),
		Logger: slog.New(slog.DiscardHandler),
	}))(t)
	require.NoError(t, plan.Run(t.Context()))

	// The client repeats a read, and only a member that uses the target can answer it.
	read := testassert.RequireOK(client.Get(t.Context(), "key"))(t)
	require.Len(t, read.Kvs, 1)
	assert.Equal(t, first.Header.ClusterId, read.Header.ClusterId)
	second := testassert.RequireOK(client.Put(t.Context(), "key", "second", clientv3.WithLease(lease.ID)))(t)
	assert.Equal(t, first.Header.Revision+1, second.Header.Revision)
	response := <-events
	require.Len(t, response.Events, 1)
	assert.Equal(t, "second", string(response.Events[0].Kv.Value))
}
