// Package leases_test checks leases on member processes, with stock clients and a store at 20-80 ms.
package leases_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	keyPrefix = "leased/"
	// maxGracePeriod is the documented time to renew after an interruption.
	maxGracePeriod = 10 * time.Second
)

var usesPreviousRelease = flag.Bool("previous-release", false, "run the members of the previous release, for comparison")

func startCluster(t testing.TB, options testcluster.Options) *testcluster.Cluster {
	options.Faults, options.UsePreviousRelease = testcluster.NewReferenceFaults(t), *usesPreviousRelease
	return testcluster.Start(t, options)
}

// startTest marks t as parallel.
func startTest(t *testing.T) context.Context {
	t.Parallel()
	return startSerialTest(t)
}

// startSerialTest is for a test with thousands of concurrent callers, or one that needs a prompt store, because
// this process runs the stores of all its tests. The timeout of its result only turns a hang into a failure.
func startSerialTest(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// grantWithKey grants a lease and attaches one key to it.
func grantWithKey(ctx context.Context, client *clientv3.Client, ttl time.Duration) (clientv3.LeaseID, error) {
	granted, err := retryWhileRefused(func() (*clientv3.LeaseGrantResponse, error) { return client.Grant(ctx, int64(ttl/time.Second)) })
	if err != nil {
		return 0, err
	}
	return granted.ID, attachKey(ctx, client, rand.Int(), granted.ID)
}

func attachKey(ctx context.Context, client *clientv3.Client, keyNumber int, id clientv3.LeaseID) error {
	_, err := retryWhileRefused(func() (*clientv3.PutResponse, error) {
		return client.Put(ctx, fmt.Sprintf("%s%016x", keyPrefix, keyNumber), "address", clientv3.WithLease(id))
	})
	return err
}

// runConcurrently calls run for each index below count.
func runConcurrently(t testing.TB, count, concurrency int, run func(index int) error) {
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range concurrency {
		group.Go(func() (err error) {
			for index := int(nextIndex.Add(1) - 1); err == nil && index < count; index = int(nextIndex.Add(1) - 1) {
				err = run(index)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func countKeys(ctx context.Context, t testing.TB, client *clientv3.Client) int {
	return int(testassert.RequireOK(client.Get(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
}

// keepAlives holds the channels of clientv3's KeepAlive, which closes one when it gives up the lease.
type keepAlives []<-chan *clientv3.LeaseKeepAliveResponse

// waitForResponses consumes one response of each lease.
func (k keepAlives) waitForResponses(t testing.TB) {
	for _, responses := range k {
		require.NotNil(t, <-responses)
	}
}

// countClosed also empties the channels.
func (k keepAlives) countClosed() (closedCount int) {
	for _, responses := range k {
		for len(responses) > 0 {
			<-responses
		}
		select {
		case _, isOpen := <-responses:
			if !isOpen {
				closedCount++
			}
		default:
		}
	}
	return closedCount
}

// holdLeases grants leaseCount leases, and keeps them alive through clients in turn until those are closed.
func holdLeases(ctx context.Context, t testing.TB, clients []*clientv3.Client, leaseCount int, ttl time.Duration) keepAlives {
	held := make(keepAlives, leaseCount)
	runConcurrently(t, leaseCount, min(leaseCount, 4000), func(index int) error {
		client := clients[index%len(clients)]
		id, err := grantWithKey(ctx, client, ttl)
		if err == nil {
			held[index], err = client.KeepAlive(context.Background(), id) // Another context would cost a goroutine.
		}
		return err
	})
	return held
}

func retryWhileRefused[Result any](call func() (Result, error)) (Result, error) {
	for {
		if result, err := call(); !errors.Is(err, rpctypes.ErrTooManyRequests) {
			return result, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func newClients(cluster *testcluster.Cluster, count int) (clients []*clientv3.Client) {
	for range count {
		clients = append(clients, cluster.NewClient())
	}
	return clients
}
