package proxy_test

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// connectToTwoProxies returns a Go client whose calls go to active until the test starts standby.
func connectToTwoProxies(t *testing.T, c *testcluster.Cluster) (etcd *clientv3.Client, active, standby *testcluster.Proxy) {
	active, standby = c.StartProxy(c.Endpoints()), c.StartProxy(c.Endpoints())
	standby.Kill()
	return testcluster.NewClient(t, clientv3.Config{Endpoints: []string{active.Endpoint(), standby.Endpoint()}, DialOptions: client.DialOptions(client.Options{})}), active, standby
}

// waitForLockConfirmation waits until the client has probed the proxy, and the proxy its member.
// Calls are sent without that if the probes time out, but they cannot fail over.
func waitForLockConfirmation(ctx context.Context, t *testing.T, etcd *clientv3.Client) {
	locks := concurrencypb.NewLockClient(etcd.ActiveConnection())
	testassert.WaitUntil(t, "the proxy confirms an attempt", func() bool {
		var header metadata.MD
		held := testassert.RequireOK(locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte("confirmation")}, grpc.WaitForReady(true), grpc.Header(&header)))(t)
		testassert.RequireOK(etcd.Delete(ctx, string(held.Key)))(t)
		return len(header[client.LockSingleAttemptKey]) > 0
	})
}

func TestLockOfGoClientSurvivesPauseOfProxy(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	admin := c.NewClient()
	etcd, active, standby := connectToTwoProxies(t, c)
	waitForLockConfirmation(ctx, t, etcd)
	testassert.RequireOK(admin.Put(ctx, "lock/owner", ""))(t)
	candidates, result := admin.Watch(ctx, "lock/", clientv3.WithPrefix()), make(chan error, 1)
	go func() {
		_, err := concurrencypb.NewLockClient(etcd.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")})
		result <- err
	}()
	queued := (<-candidates).Events[0].Kv
	standby.Start()
	time.Sleep(3 * time.Second) // The client reconnects every 2 s.
	require.NoError(t, syscall.Kill(active.PID(), syscall.SIGSTOP))
	time.Sleep(3 * time.Second)
	require.NoError(t, syscall.Kill(active.PID(), syscall.SIGCONT))
	testassert.RequireOK(admin.Delete(ctx, "lock/owner"))(t)
	require.NoError(t, <-result)
	keys := testassert.RequireOK(admin.Get(ctx, "lock/", clientv3.WithPrefix()))(t).Kvs
	require.Len(t, keys, 1)
	require.Equal(t, queued.CreateRevision, keys[0].CreateRevision)
}

func TestLockOfGoClientFailsOverBetweenProxies(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	admin := c.NewClient()
	etcd, active, standby := connectToTwoProxies(t, c)
	waitForLockConfirmation(ctx, t, etcd)
	testassert.RequireOK(admin.Put(ctx, "lock/owner", ""))(t)
	candidates, result := admin.Watch(ctx, "lock/", clientv3.WithPrefix()), make(chan error, 1)
	go func() {
		_, err := concurrencypb.NewLockClient(etcd.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")}, grpc.WaitForReady(true))
		result <- err
	}()
	require.NotEmpty(t, (<-candidates).Events)
	standby.Start()
	active.Kill()
	testassert.RequireOK(admin.Delete(ctx, "lock/owner"))(t)
	require.NoError(t, <-result)
}

func TestIdleWatchOfGoClientMovesBetweenProxiesAfterCompaction(t *testing.T) {
	t.Parallel()
	for name, hasFutureWatch := range map[string]bool{"alone": false, "beside a future watch": true} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
			admin := c.NewClient()
			putKey := func(key string) int64 { return testassert.RequireOK(admin.Put(ctx, key, "value"))(t).Header.Revision }
			etcd, active, standby := connectToTwoProxies(t, c)
			creationRevision := putKey("written")
			written, unwritten := etcd.Watch(ctx, "written"), etcd.Watch(ctx, "unwritten")
			if hasFutureWatch {
				etcd.Watch(ctx, "future", clientv3.WithRev(creationRevision+1000))
			}
			standby.Start()
			putKey("other")
			putKey("other")
			testassert.RequireOK(admin.Compact(ctx, putKey("other")))(t)
			time.Sleep(8 * time.Second) // The client requests progress every 5 s, and hides the responses.
			active.Kill()
			requireEvent(t, putKey("unwritten"), unwritten)
			requireEvent(t, creationRevision, written) // clientv3 resumes a watch without events at the revision of its creation.
			requireEvent(t, putKey("written"), written)
		})
	}
}

func TestGoClientHidesEventsBeforeItsWatchThroughProxy(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	etcd, _, _ := connectToTwoProxies(t, c)
	for _, valueLength := range []int{1, 100 << 10} {
		testassert.RequireOK(etcd.Put(ctx, "key", strings.Repeat("x", valueLength)))(t)
		watch := etcd.Watch(ctx, "key")
		requireEvent(t, testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t).Header.Revision, watch)
	}
}
