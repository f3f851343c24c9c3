package etcd_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var followKeyCount = flag.Int("follow-keys", 2_000_000, "keys of 1 KB in BenchmarkCutOver")

// newRandomPut has a value of 1,000 bytes that compresses 2:1.
func newRandomPut(keyIndex int) clientv3.Op {
	value := make([]byte, 1000)
	for index := range len(value) / 2 {
		value[index] = byte(rand.Uint32())
	}
	return clientv3.OpPut(fmt.Sprintf("key/%09d", keyIndex), string(value))
}

// BenchmarkCutOver follows an etcd with 4,000 leases and 2,000 writes a second. It reports the
// time from the last write in etcd to the first one in Tailrace, on a store with 20-80 ms.
func BenchmarkCutOver(b *testing.B) {
	const leaseCount, writerCount, writesPerSecond, txnPutCount = 4000, 100, 2000, 100
	source := startEtcd(b)
	client := testcluster.NewClient(b, clientv3.Config{Endpoints: []string{source}})
	var group errgroup.Group
	group.SetLimit(8)
	for first := 0; first < *followKeyCount; first += txnPutCount {
		group.Go(func() error {
			var puts []clientv3.Op
			for index := range txnPutCount {
				puts = append(puts, newRandomPut(first+index))
			}
			_, err := client.Txn(b.Context()).Then(puts...).Commit()
			return err
		})
	}
	require.NoError(b, group.Wait())
	for range leaseCount {
		testassert.RequireOK(client.Grant(b.Context(), 3600))(b)
	}
	testassert.RequireOK(client.Compact(b.Context(), testassert.RequireOK(client.Get(b.Context(), "key"))(b).Header.Revision, clientv3.WithCompactPhysical()))(b)

	writing, stopWriting := context.WithCancel(b.Context())
	defer stopWriting()
	var writeCount atomic.Int64
	startTime := time.Now()
	group.SetLimit(-1)
	for range writerCount {
		group.Go(func() (err error) {
			for due := startTime; err == nil && writing.Err() == nil; due = due.Add(time.Second * writerCount / writesPerSecond) {
				time.Sleep(time.Until(due))
				_, err = client.Do(b.Context(), newRandomPut(rand.IntN(*followKeyCount)))
				writeCount.Add(1)
			}
			return err
		})
	}
	follower := testcluster.StartFollower(b, testcluster.NewReferenceFaults(b), "--endpoints", source)
	b.ReportMetric(time.Since(startTime).Seconds(), "s-to-catch-up")
	member := follower.AddMember()
	time.Sleep(time.Minute)

	stopWriting()
	pauseTime := time.Now()
	require.NoError(b, group.Wait())
	b.ReportMetric(float64(writeCount.Load())/pauseTime.Sub(startTime).Seconds(), "writes/s")
	follower.FinishCutOver()
	b.ReportMetric(time.Since(pauseTime).Seconds(), "s-to-activate")
	member.WaitReady()
	testassert.RequireOK(member.NewClient().Put(b.Context(), "key", "value"))(b)
	b.ReportMetric(time.Since(pauseTime).Seconds(), "s-pause")
	b.Log(strings.TrimSpace(follower.ReadOutput()[strings.LastIndex(follower.ReadOutput(), "Loaded and"):]))

	exportTime := time.Now()
	output, err := testcluster.NewCommand(b, time.Hour, "export", "--endpoints", member.Endpoint(), "--to-endpoints", startEtcd(b)).CombinedOutput()
	require.NoError(b, err, "%s", output)
	b.ReportMetric(time.Since(exportTime).Seconds(), "s-to-export")
}
