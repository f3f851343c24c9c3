package overload

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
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
