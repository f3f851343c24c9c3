package proxy_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestIdleWatchOfGoClientResumesAfterCompaction(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: client.DialOptions(client.Options{ProbeInterval: time.Minute})})
	revision := testassert.RequireOK(etcd.Put(ctx, "other", "value"))(t).Header.Revision
	watch := etcd.Watch(ctx, "key", clientv3.WithCreatedNotify(), clientv3.WithRev(revision))
	watchWithoutRevision := etcd.Watch(ctx, "unwritten")
	member := findMember(c, (<-watch).Header)
	testassert.RequireOK(etcd.Put(ctx, "other", "value"))(t)
	testassert.RequireOK(etcd.Compact(ctx, testassert.RequireOK(member.NewClient().Put(ctx, "other", "value"))(t).Header.Revision))(t)
	time.Sleep(16 * time.Second) // The client requests progress every 5 s, and hides the responses.
	member.Kill()
	testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t)
	response := <-watch
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
	testassert.RequireOK(etcd.Put(ctx, "unwritten", "value"))(t)
	response = <-watchWithoutRevision
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
}

func TestFirstChunkOfRangeStreamRaisesMinRevision(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	var revision int64
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		revision = testassert.RequireOK(c.NewClient().Put(ctx, key, strings.Repeat("x", 1<<20)))(t).Header.Revision
	}
	for _, endpoints := range [][]string{c.Endpoints(), {c.StartProxy(c.Endpoints()).Endpoint()}} {
		var revisions client.RevisionTracker
		etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: endpoints, DialOptions: client.DialOptions(client.Options{Revisions: &revisions})})
		streamCtx, cancel := context.WithCancel(ctx)
		stream := testassert.RequireOK(pb.NewKVClient(etcd.ActiveConnection()).RangeStream(streamCtx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Serializable: true}))(t)
		require.Nil(t, testassert.RequireOK(stream.Recv())(t).RangeResponse.Header, "only the last chunk has a header")
		cancel()
		require.Equal(t, revision, revisions.GetHighest())
	}
}
