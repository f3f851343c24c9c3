package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// No attempt times out, so only hedges and moved streams get past the paused member.
func TestClientHidesPausedMember(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Faults: testcluster.NewReferenceFaults(t)})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: client.DialOptions(client.Options{AttemptTimeout: time.Hour})})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	firstRevision := testassert.RequireOK(etcd.Put(ctx, "other", ""))(t).Header.Revision + 1
	watch := etcd.Watch(ctx, "key", clientv3.WithRev(firstRevision), clientv3.WithCreatedNotify())
	watchMemberID := (<-watch).Header.MemberId

	const putCount = 40
	for index := range int64(putCount) {
		if index == putCount/2 {
			for _, member := range c.Members {
				if testassert.RequireOK(member.NewClient().Get(ctx, "key"))(t).Header.MemberId == watchMemberID {
					member.Pause()
				}
			}
		}
		require.Equal(t, firstRevision+index, testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t).Header.Revision)
	}
	for version := int64(1); version <= putCount; {
		response, isOpen := <-watch
		require.True(t, isOpen, "the watch ended before version %d", version)
		for _, event := range response.Events {
			require.Equal(t, version, event.Kv.Version)
			version++
		}
	}
}
