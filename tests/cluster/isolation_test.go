package cluster

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const isolationMessage = "has lost the store and most of its peers"

func TestStockClientsLeaveAnIsolatedMember(t *testing.T) {
	t.Parallel()
	const clientCount, writeCount = 4, 12
	cluster := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true})
	isolated, ctx := cluster.Members[0], t.Context()
	local := isolated.NewClient()
	testassert.RequireOK(local.Put(ctx, "old", "value"))(t)
	localWatcher := local.Watch(ctx, "watched", clientv3.WithCreatedNotify())
	require.True(t, (<-localWatcher).Created)
	var clients []*clientv3.Client
	var watchers []clientv3.WatchChan
	for range clientCount {
		// Its watch starts on the member that will be isolated.
		client := isolated.NewClient()
		watcher := client.Watch(ctx, "watched", clientv3.WithCreatedNotify())
		require.True(t, (<-watcher).Created)
		client.SetEndpoints(cluster.Endpoints()...)
		clients, watchers = append(clients, client), append(watchers, watcher)
	}
	// An idle watch would resume at a compacted revision.
	for range 3 {
		testassert.RequireOK(local.Put(ctx, "other", "value"))(t)
	}
	testassert.RequireOK(local.Compact(ctx, testassert.RequireOK(local.Get(ctx, "other"))(t).Header.Revision))(t)
	testassert.WaitUntil(t, "the member has linked to its peers", func() bool { return cluster.GetPeerByteCount(cluster.Members[1], isolated) > 0 })
	time.Sleep(time.Second)

	cluster.CutFromPeers(isolated)
	cluster.CutFromStore(devstore.FailureTimeout, isolated)
	testassert.WaitUntil(t, "the member is isolated", func() bool { return strings.Contains(isolated.ReadLog(), isolationMessage) })
	for _, client := range clients {
		for range writeCount {
			lease := testassert.RequireOK(client.Grant(ctx, 600))(t)
			testassert.RequireOK(client.Put(ctx, "counter", "value", clientv3.WithLease(lease.ID)))(t)
		}
	}
	require.EqualValues(t, clientCount*writeCount, testassert.RequireOK(clients[0].Get(ctx, "counter"))(t).Kvs[0].Version)
	testassert.RequireOK(clients[0].Put(ctx, "watched", "value"))(t)
	for _, watcher := range watchers {
		require.Len(t, receiveEvents(t, watcher), 1)
	}

	// A client without another member keeps its stale reads and its watch, and its write waits for the store.
	require.Len(t, testassert.RequireOK(local.Get(ctx, "old", clientv3.WithSerializable()))(t).Kvs, 1)
	shortCtx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	_, err := local.Put(shortCtx, "other", "value")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	cluster.HealStore()
	require.Len(t, receiveEvents(t, localWatcher), 1)
}

func receiveEvents(t *testing.T, watcher clientv3.WatchChan) []*clientv3.Event {
	for response := range watcher {
		if require.NoError(t, response.Err()); len(response.Events) > 0 {
			return response.Events
		}
	}
	return nil
}

func TestOutageOfTheStoreIsolatesNoMember(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	client := cluster.NewClient()
	testassert.RequireOK(client.Put(t.Context(), "key", "value"))(t)
	cluster.CutFromStore(devstore.FailureTimeout, cluster.Members...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := client.Put(ctx, "key", "value")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	for _, member := range cluster.Members {
		require.NotContains(t, member.ReadLog(), isolationMessage)
	}
}
