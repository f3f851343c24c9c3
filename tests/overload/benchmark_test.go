package overload

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var memberExecutable = flag.String("member", "", "the tailrace binary that the benchmarks measure (default: a build of this tree)")

const (
	warmUpTime      = 3 * time.Second
	measurementTime = 5 * time.Second
	probeRate       = 200
)

// noisyClient keeps callCount calls in flight on each member. Each writes putCount values of valueBytes.
type noisyClient struct {
	name                            string
	callCount, putCount, valueBytes int
}

// BenchmarkNoisyClient measures a light client's writes beside a client that writes as fast as it can:
//
//	go test ./tests/overload -run none -bench NoisyClient -benchtime 1x
func BenchmarkNoisyClient(b *testing.B) {
	for _, noisy := range []noisyClient{{"none", 0, 0, 0}, {"small-puts", 10_000, 1, 100}, {"transactions", 256, 128, 1000}, {"large-puts", 48, 1, 1 << 20}} {
		b.Run(noisy.name, func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{Faults: testcluster.NewReferenceFaults(b)})
			if *memberExecutable != "" {
				for _, member := range cluster.Members {
					member.Executable = *memberExecutable
					member.Restart()
				}
			}
			var succeededCount, failedCount atomic.Int64
			for _, member := range cluster.Members {
				kv := pb.NewKVClient(dial(b, member))
				value := make([]byte, noisy.valueBytes)
				rand.Read(value[:len(value)/2])
				startLoops(b, noisy.callCount, func(ctx context.Context, _ int) {
					if _, err := kv.Txn(ctx, newTxn(noisy.putCount, value)); err == nil {
						succeededCount.Add(1)
					} else {
						failedCount.Add(1)
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
			time.Sleep(warmUpTime)
			succeededCount.Store(0)
			failedCount.Store(0)
			var putRate float64
			var rateSample sync.WaitGroup
			rateSample.Go(func() {
				time.Sleep(measurementTime)
				putRate = float64(succeededCount.Load()) * float64(noisy.putCount) / measurementTime.Seconds()
			})
			latencies, errorCount := runProbe(b, pb.NewKVClient(dial(b, cluster.Members[0])))
			rateSample.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(errorCount), "errors")
			b.ReportMetric(putRate, "noisy-puts/s")
			b.ReportMetric(float64(failedCount.Load()), "noisy-errors")
		})
	}
}

func newTxn(putCount int, value []byte) *pb.TxnRequest {
	txn, prefix := new(pb.TxnRequest), mathrand.Uint64()
	for index := range putCount {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "noisy/%x/%d", prefix, index), Value: value}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return txn
}

// runProbe returns the sorted latencies of open-loop puts, from their intended send times, failed ones included.
func runProbe(b *testing.B, kv pb.KVClient) (latencies []time.Duration, errorCount int64) {
	latencies = make([]time.Duration, probeRate*measurementTime/time.Second)
	var puts sync.WaitGroup
	var failedCount atomic.Int64
	dueAt := time.Now()
	for index := range latencies {
		dueAt = dueAt.Add(time.Duration(mathrand.ExpFloat64() / probeRate * float64(time.Second)))
		time.Sleep(time.Until(dueAt))
		intendedAt := dueAt
		puts.Go(func() {
			if _, err := kv.Put(b.Context(), &pb.PutRequest{Key: fmt.Append(nil, "probe/", index)}); err != nil {
				failedCount.Add(1)
			}
			latencies[index] = time.Since(intendedAt)
		})
	}
	puts.Wait()
	slices.Sort(latencies)
	return latencies, failedCount.Load()
}
