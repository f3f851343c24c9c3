package proxy_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestIdleWatchSurvivesKillRightAfterCompaction(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"Go client", "proxy"} {
		t.Run(path, func(t *testing.T) {
			ctx := startTest(t)
			c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
			config := clientv3.Config{Endpoints: c.Endpoints(), DialOptions: client.DialOptions(client.Options{ProbeInterval: time.Minute})}
			if path == "proxy" {
				config = clientv3.Config{Endpoints: []string{c.StartProxy(c.Endpoints()).Endpoint()}}
			}
			watch := testcluster.NewClient(t, config).Watch(ctx, "key", clientv3.WithCreatedNotify())
			member := findMember(c, (<-watch).Header)
			writer := c.Members[0].NewClient()
			if member == c.Members[0] {
				writer = c.Members[1].NewClient()
			}
			put := func(key string) int64 { return testassert.RequireOK(writer.Put(ctx, key, "value"))(t).Header.Revision }
			requireEvent(t, put("key"), watch)
			put("other")
			put("other")
			testassert.RequireOK(writer.Compact(ctx, put("other")))(t)
			member.Kill()
			requireEvent(t, put("key"), watch)
		})
	}
}

func TestGoClientHidesEventsBeforeItsWatch(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: client.DialOptions(client.Options{})})
	var revision int64
	for _, valueLength := range []int{1, 100 << 10} {
		testassert.RequireOK(etcd.Put(ctx, "key", strings.Repeat("x", valueLength)))(t)
		watch := etcd.Watch(ctx, "key")
		revision = testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t).Header.Revision
		requireEvent(t, revision, watch)
	}
	testassert.RequireOK(etcd.Compact(ctx, revision))(t)
	response := <-etcd.Watch(ctx, "unwritten", clientv3.WithRev(revision-1))
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
}

func requireEvent(t *testing.T, revision int64, watch clientv3.WatchChan) {
	t.Helper()
	response := <-watch
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
	require.Equal(t, revision, response.Events[0].Kv.ModRevision)
}

func TestWatchCreatedRightAfterPutSurvivesKillAfterCompaction(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{c.StartProxy(c.Endpoints()).Endpoint()}})
	put := func(key string) int64 { return testassert.RequireOK(etcd.Put(ctx, key, "value"))(t).Header.Revision }
	put("key")
	for _, member := range c.Members {
		testassert.RequireOK(member.NewClient().Get(ctx, "key"))(t)
	}
	watch := etcd.Watch(ctx, "key", clientv3.WithCreatedNotify())
	member := findMember(c, (<-watch).Header)
	put("other")
	put("other")
	testassert.RequireOK(member.NewClient().Compact(ctx, put("other")))(t)
	member.Kill()
	requireEvent(t, put("key"), watch)
}
