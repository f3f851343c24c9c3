package proxy_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestIdleWatchSurvivesDowntimeAfterCompaction(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	member, caller := cluster.Members[0], cluster.StartProxy(cluster.Endpoints()).NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	putKey := func(key string) int64 {
		return testassert.RequireOK(member.NewClient().Put(ctx, key, ""))(t).Header.Revision
	}
	responses := caller.Watch(ctx, "key", clientv3.WithRev(putKey("key")))
	require.Len(t, (<-responses).Events, 1)
	putKey("other")
	testassert.RequireOK(caller.Compact(ctx, putKey("other")))(t)

	member.Stop()
	time.Sleep(10 * time.Second)
	member.Start()
	member.WaitReady()
	revision := putKey("key")
	response := <-responses
	if response.IsProgressNotify() {
		response = <-responses
	}
	require.NoError(t, ctx.Err())
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
	require.Equal(t, revision, response.Events[0].Kv.ModRevision)
}
