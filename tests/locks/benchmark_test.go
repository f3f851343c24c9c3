package locks_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Each benchmark runs once, whatever b.N is: use -benchtime 1x.
const measurementTime = 6 * time.Second

// measureRate repeats the step of each worker, and returns the successes a second from the end of prepare on.
func measureRate(b *testing.B, workerCount int, step func(ctx context.Context, worker int) (succeeded bool, err error), prepare func()) float64 {
	ctx, cancel := context.WithCancel(b.Context())
	var count atomic.Int64
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				if succeeded, err := step(ctx, worker); err != nil && ctx.Err() == nil {
					b.Error(err)
					return
				} else if succeeded {
					count.Add(1)
				}
			}
		})
	}
	prepare()
	count.Store(0)
	time.Sleep(measurementTime)
	rate := float64(count.Load()) / measurementTime.Seconds()
	cancel()
	workers.Wait()
	return rate
}

func BenchmarkHandOffs(b *testing.B) {
	client := startCluster(b, testcluster.Options{}).NewClient()
	for _, size := range []struct{ waiterCount, observerCount int }{{8, 0}, {10_000, 1000}} {
		b.Run(fmt.Sprintf("service/waiters=%d/observers=%d", size.waiterCount, size.observerCount), func(b *testing.B) {
			leaseIDs := grantLeases(b.Context(), b, client, size.waiterCount)
			for range size.observerCount {
				observer := testassert.RequireOK(concurrencypb.NewElectionClient(client.ActiveConnection()).Observe(b.Context(), &concurrencypb.LeaderRequest{Name: []byte(b.Name())}))(b)
				go func() {
					for getError(observer.Recv()) == nil {
						continue
					}
				}()
			}
			b.ReportMetric(measureRate(b, size.waiterCount, func(ctx context.Context, worker int) (bool, error) {
				key, err := acquireLock(ctx, client, b.Name(), leaseIDs[worker])
				if err == nil {
					err = releaseLock(ctx, client, key)
				}
				return err == nil, err
			}, func() {
				testassert.WaitUntil(b, "the queue is full", func() bool { return countKeys(b.Context(), b, client, b.Name()) >= int64(size.waiterCount-2) })
			}), "hand-offs/s")
		})
	}
	for kind, newMutex := range mutexKinds {
		b.Run(kind+"-mutex/waiters=8", func(b *testing.B) {
			var mutexes []mutex
			for range 8 {
				mutexes = append(mutexes, newMutex(newSession(b, client), b.Name()))
			}
			b.ReportMetric(measureRate(b, len(mutexes), func(ctx context.Context, worker int) (bool, error) {
				err := mutexes[worker].Lock(ctx)
				if err == nil {
					err = mutexes[worker].Unlock(ctx)
				}
				return err == nil, err
			}, func() {}), "hand-offs/s")
		})
	}
	b.Run("compare-and-swap/clients=32", func(b *testing.B) {
		revisions := make([]int64, 32)
		b.ReportMetric(measureRate(b, len(revisions), func(ctx context.Context, worker int) (bool, error) {
			response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("hot"), "=", revisions[worker])).
				Then(clientv3.OpPut("hot", ""), clientv3.OpGet("hot")).Else(clientv3.OpGet("hot")).Commit()
			if err != nil {
				return false, err
			}
			revisions[worker] = response.Responses[len(response.Responses)-1].GetResponseRange().Kvs[0].ModRevision
			return response.Succeeded, nil
		}, func() {}), "successes/s")
	})
}

func reportMedianTime(b *testing.B, run func()) {
	times := make([]time.Duration, 7)
	for index := range times {
		start := time.Now()
		run()
		times[index] = time.Since(start)
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Milliseconds()), "median-ms")
}

func BenchmarkListing(b *testing.B) {
	const pageCount, pageSize, valueBytes = 20, 500, 1000
	ctx, client := b.Context(), startCluster(b, testcluster.Options{}).NewClient()
	var puts errgroup.Group
	puts.SetLimit(500)
	for index := range pageCount * pageSize {
		puts.Go(func() error {
			return getError(client.Put(ctx, fmt.Sprintf("key/%06d", index), string(make([]byte, valueBytes))))
		})
	}
	require.NoError(b, puts.Wait())
	listPages := func(laterOptions ...clientv3.OpOption) {
		common := []clientv3.OpOption{clientv3.WithRange("key0"), clientv3.WithLimit(pageSize)}
		page := testassert.RequireOK(client.Get(ctx, "key/", common...))(b)
		laterOptions = slices.Concat(common, laterOptions, []clientv3.OpOption{clientv3.WithRev(page.Header.Revision)})
		for page.More {
			page = testassert.RequireOK(client.Get(ctx, string(page.Kvs[pageSize-1].Key)+"\x00", laterOptions...))(b)
		}
	}
	b.Run("default", func(b *testing.B) { reportMedianTime(b, func() { listPages() }) })
	b.Run("stale", func(b *testing.B) { reportMedianTime(b, func() { listPages(clientv3.WithSerializable()) }) })
	b.Run("stream", func(b *testing.B) {
		reportMedianTime(b, func() {
			stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")})
			for err == nil {
				_, err = stream.Recv()
			}
			require.True(b, errors.Is(err, io.EOF), err)
		})
	})
}

// reportTrials runs trials on names of their own, and reports how many acquired
// the lock, and how many failed and still own it.
func reportTrials(b *testing.B, client *clientv3.Client, trialCount int, runTrial func(name string) (hasAcquired bool)) {
	var acquiredCount atomic.Int64
	var trials errgroup.Group
	trials.SetLimit(40)
	prefix := b.Name() + "/"
	for index := range trialCount {
		trials.Go(func() error {
			if runTrial(fmt.Sprint(prefix, index)) {
				acquiredCount.Add(1)
			}
			return nil
		})
	}
	require.NoError(b, trials.Wait())
	time.Sleep(time.Second)
	b.ReportMetric(float64(trialCount), "trials")
	b.ReportMetric(float64(acquiredCount.Load()), "acquired")
	b.ReportMetric(float64(countKeys(b.Context(), b, client, prefix)-acquiredCount.Load()), "stuck")
}

// BenchmarkFailedLocks releases the lock near the deadline of the second of two attempts under one lease.
func BenchmarkFailedLocks(b *testing.B) {
	ctx, client := b.Context(), startCluster(b, testcluster.Options{}).NewClient()
	holderLease, leaseID := grantLease(ctx, b, client), grantLease(ctx, b, client)
	reportTrials(b, client, 400, func(name string) bool {
		key, err := acquireLock(ctx, client, name, holderLease)
		if err != nil {
			b.Error(err)
		}
		time.AfterFunc(2*lockTimeout-100*time.Millisecond+rand.N(120*time.Millisecond), func() { _ = releaseLock(ctx, client, key) })
		attempt := func(ctx context.Context) error { return getError(acquireLock(ctx, client, name, leaseID)) }
		if callWithTimeout(ctx, lockTimeout, attempt) == nil {
			return true
		}
		return callWithTimeout(ctx, lockTimeout, attempt) == nil
	})
}

// BenchmarkMutexDeadlines locks a free mutex with deadlines of 0-250 ms. The fall of "acquired" is the needless refusals.
func BenchmarkMutexDeadlines(b *testing.B) {
	for _, percentile := range []int{0, 10, 50, 90, 100} {
		b.Run(fmt.Sprint("percentile=", percentile), func(b *testing.B) {
			client := startCluster(b, testcluster.Options{ServeFlags: []string{"--lock-deadline-percentile", strconv.Itoa(percentile)}}).NewClient()
			for range 15 {
				require.NoError(b, getError(client.Put(b.Context(), "key", "")))
			}
			session := testassert.RequireOK(concurrency.NewSession(client))(b)
			const trialCount, stride, maxTimeout = 2000, 769, 250 * time.Millisecond
			var index atomic.Int64
			reportTrials(b, client, trialCount, func(name string) bool {
				// Every run has the same deadlines, evenly spaced and in mixed order.
				timeout := maxTimeout * time.Duration(index.Add(stride)%trialCount) / trialCount
				return callWithTimeout(b.Context(), timeout, concurrency.NewMutex(session, name).Lock) == nil
			})
		})
	}
}
