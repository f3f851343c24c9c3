package overload

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestLaggingMemberWithStalledWritesRenewsLeases(t *testing.T) {
	cluster := startSmallCluster(t)
	stalled, healthy := cluster.Members[0], cluster.Members[2].NewClient()
	stalls := []func() func(){restartOnOwnDisk(t, stalled), restartOnOwnDisk(t, cluster.Members[1])}
	leaseID := testassert.RequireOK(healthy.Grant(t.Context(), 600))(t).ID
	for _, stall := range stalls {
		stall()
	}
	value := make([]byte, 512<<10)
	rand.Read(value)
	defer startLoops(t, 2, func(ctx context.Context, _ int) {
		_, _ = healthy.Put(ctx, "filler", string(value))
		time.Sleep(10 * time.Millisecond)
	})()
	waitForLog(t, stalled, "it goes on serving, because too few other members keep up")
	client := stalled.NewClient()
	defer startLoops(t, 1, func(ctx context.Context, _ int) {
		ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		defer cancel()
		_, _ = client.KeepAliveOnce(ctx, leaseID)
		<-ctx.Done()
	})()
	testassert.WaitUntil(t, "the backlog is full", func() bool { return readMetric(t, stalled, "log_write_stall_seconds") > 3 })

	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(t.Context()), callTimeout)
	defer cancel()
	require.NoError(t, getError(client.KeepAliveOnce(ctx, leaseID)))
	stalled.WaitReady()
}

func TestLeaseOutlastsALaggingMajorityWithoutPeerLinks(t *testing.T) {
	const ttl = 10 * time.Second
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServeFlags: []string{"--memory-mib", "512"}, ProxyPeerLinks: true})
	lagging, healthy := cluster.Members[:2], cluster.Members[2].NewClient()
	stalls := []func() func(){restartOnOwnDisk(t, lagging[0]), restartOnOwnDisk(t, lagging[1])}
	cluster.CutFromPeers(cluster.Members...)
	leaseID := testassert.RequireOK(healthy.Grant(t.Context(), int64(ttl.Seconds())))(t).ID
	client := lagging[0].NewClient()
	client.SetEndpoints(lagging[0].Endpoint(), lagging[1].Endpoint())
	defer startLoops(t, 1, func(ctx context.Context, _ int) {
		if responses, err := client.KeepAlive(ctx, leaseID); err == nil {
			for range responses {
			}
		}
		time.Sleep(100 * time.Millisecond)
	})()
	resumes := []func(){stalls[0](), stalls[1]()}
	value := make([]byte, 512<<10)
	rand.Read(value)
	stopWrites := startLoops(t, 2, func(ctx context.Context, _ int) {
		_, _ = healthy.Put(ctx, "filler", string(value))
		time.Sleep(50 * time.Millisecond)
	})
	testassert.WaitUntil(t, "the backlog is full", func() bool {
		return max(readMetric(t, lagging[0], "log_write_stall_seconds"), readMetric(t, lagging[1], "log_write_stall_seconds")) > 3
	})
	stopWrites()

	time.Sleep(2 * ttl)
	require.NotEqualValues(t, -1, testassert.RequireOK(healthy.TimeToLive(t.Context(), leaseID))(t).TTL, "the lease expired during the lag")
	for _, resume := range resumes {
		resume()
	}
	for _, member := range lagging {
		waitForLog(t, member, "this member has caught up with the log")
	}
	require.NoError(t, getError(healthy.KeepAliveOnce(t.Context(), leaseID)))
}
