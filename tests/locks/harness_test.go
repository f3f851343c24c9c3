// Package locks_test tests logins, locks and elections on real member processes, with the stock client.
package locks_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	// testTimeout only turns a hang into a failure.
	testTimeout = 3 * time.Minute
	// longTTL is in seconds. No lease with it ends during a test.
	longTTL = 3600
)

// startTest marks t as parallel and returns the context for its requests.
func startTest(t *testing.T) context.Context {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startCluster uses the store of the reference load.
func startCluster(t testing.TB, options testcluster.Options) *testcluster.Cluster {
	options.Faults = testcluster.NewReferenceFaults(t)
	return testcluster.Start(t, options)
}

func grantLease(ctx context.Context, t testing.TB, client *clientv3.Client) int64 {
	return int64(testassert.RequireOK(client.Grant(ctx, longTTL))(t).ID)
}

func acquireLock(ctx context.Context, client *clientv3.Client, name string, leaseID int64) (key string, err error) {
	response, err := concurrencypb.NewLockClient(client.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte(name), Lease: leaseID})
	return string(response.GetKey()), err
}

func releaseLock(ctx context.Context, client *clientv3.Client, key string) error {
	_, err := concurrencypb.NewLockClient(client.ActiveConnection()).Unlock(ctx, &concurrencypb.UnlockRequest{Key: []byte(key)})
	return err
}

func countKeys(ctx context.Context, t testing.TB, client *clientv3.Client, prefix string) int64 {
	return testassert.RequireOK(client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count
}

func callWithTimeout(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}

func getError[Result any](_ Result, err error) error { return err }
