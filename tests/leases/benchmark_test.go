package leases_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const (
	benchmarkTTL   = time.Minute
	normalWriteP99 = 150 * time.Millisecond
)

var (
	benchmarkLeaseCount  = flag.Int("leases", 400_000, "number of leases in the benchmarks, each with one key")
	benchmarkClientCount = flag.Int("clients", 400, "number of stock clients that share the leases")
	benchmarkMemberCount = flag.Int("members", 3, "number of members in the benchmarks")
	benchmarkMemberCPUs  = flag.String("member-cpus", "", "CPU list of taskset that the members of the benchmarks share")
	benchmarkGrantTTL    = flag.Duration("grant-ttl", benchmarkTTL, "TTL in BenchmarkGrantBurst; with a shorter one, the renewals fill the processors sooner")
	benchmarkExecutable  = flag.String("executable", "", "tailrace binary for -member-cpus, instead of this build")
)

func startBenchmarkCluster(b *testing.B) *testcluster.Cluster {
	options := testcluster.Options{MemberCount: *benchmarkMemberCount, ServeFlags: []string{"--enable-pprof", "--cache-mib", "1024", "--memory-mib", "4096"}}
	if *benchmarkMemberCPUs != "" {
		executable := *benchmarkExecutable
		if executable == "" {
			executable = testtool.BuildTailrace(b)
		}
		options.ReleaseExecutable = filepath.Join(b.TempDir(), "tailrace")
		script := fmt.Sprintf("#!/bin/sh\nexec taskset -c '%s' '%s' \"$@\"\n", *benchmarkMemberCPUs, executable)
		require.NoError(b, os.WriteFile(options.ReleaseExecutable, []byte(script), 0o700))
	}
	cluster := startCluster(b, options)
	cluster.Store.UpdateFaults(b, func(faults *devstore.Faults) { faults.Placement = devstore.PlacementBefore })
	b.Log("members:", cluster.Endpoints())
	return cluster
}

// startProbe returns once a probe process sends requests. stop returns its summary.
func startProbe(b *testing.B, cluster *testcluster.Cluster) (stop func() workload.Summary) {
	path := filepath.Join(b.TempDir(), "probe.json")
	probe := testcluster.NewCommand(b, time.Hour, "bench", "probe", "--endpoints", strings.Join(cluster.Endpoints(), ","),
		"--duration", "10m", "--warm-up", "1s", "--json", path)
	progress := bufio.NewScanner(testassert.RequireOK(probe.StderrPipe())(b))
	require.NoError(b, probe.Start())
	for !strings.Contains(progress.Text(), "warm-up:") {
		require.True(b, progress.Scan(), "the probe ended before its warm-up")
	}
	time.Sleep(time.Second)
	return func() workload.Summary {
		require.NoError(b, probe.Process.Signal(os.Interrupt))
		for progress.Scan() {
			continue
		}
		_ = probe.Wait() // The probe fails after an outage, and its report says why.
		var report workload.Report
		require.NoError(b, json.Unmarshal(testassert.RequireOK(os.ReadFile(path))(b), &report))
		return report.Summary
	}
}

// reportWrites reports the latency and the errors of the probe's writes.
func reportWrites(b *testing.B, phase string, summary workload.Summary) {
	writes, errorCount := summary.Classes["write"], uint64(0)
	for name, count := range writes.ErrorCounts {
		b.Logf("%s: %d writes failed with %v", phase, count, name)
		errorCount += count
	}
	b.ReportMetric(writes.P99, phase+"-p99-ms")
	b.ReportMetric(writes.WorstSecondP99, phase+"-worst-second-p99-ms")
	b.ReportMetric(float64(errorCount), phase+"-errors")
}

// measureRecovery returns the time from start until the end of the last second with an error or a p99 above maxP99.
func measureRecovery(summary workload.Summary, start time.Time, maxP99 time.Duration) (recovery time.Duration) {
	for second, point := range summary.TimeSeries["write"] {
		if point.ErrorCount > 0 || point.P99 > float64(maxP99.Milliseconds()) {
			recovery = max(summary.MeasurementStart.Add(time.Duration(second+1)*time.Second).Sub(start), 0)
		}
	}
	return recovery
}

func listWriteP99s(summary workload.Summary) (milliseconds []int) {
	for _, point := range summary.TimeSeries["write"] {
		milliseconds = append(milliseconds, int(point.P99))
	}
	return milliseconds
}

// BenchmarkOutage keeps the leases alive through a store outage of 20 s. Afterwards all
// clients renew at the same moment, and again 20 s later.
func BenchmarkOutage(b *testing.B) {
	for b.Loop() {
		cluster := startBenchmarkCluster(b)
		clients := newClients(cluster, *benchmarkClientCount)
		held := holdLeases(b.Context(), b, clients, *benchmarkLeaseCount, benchmarkTTL)
		stopProbe := startProbe(b, cluster)
		time.Sleep(benchmarkTTL / 3)
		reportWrites(b, "before", stopProbe())
		b.ReportMetric(float64(held.countClosed()), "before-given-up")

		stopProbe = startProbe(b, cluster)
		cluster.CutFromStore(devstore.FailureTimeout)
		time.Sleep(20 * time.Second)
		cluster.HealStore()
		healedAt := time.Now()
		time.Sleep(4 * time.Second)
		stopLaterProbe := startProbe(b, cluster)
		time.Sleep(time.Until(healedAt.Add(10 * time.Second)))
		first := stopProbe()
		b.ReportMetric(measureRecovery(first, healedAt, normalWriteP99).Seconds(), "recovery-s")
		// By then a client has given up each lease without a response since the outage ended.
		time.Sleep(time.Until(healedAt.Add(benchmarkTTL + 5*time.Second)))
		later := stopLaterProbe()
		reportWrites(b, "after", later)
		b.ReportMetric(max(measureRecovery(first, healedAt, time.Second), measureRecovery(later, healedAt, time.Second)).Seconds(), "last-stall-s")
		b.Logf("write p99 in ms, for each second from %.0f s after the outage: %v", later.MeasurementStart.Sub(healedAt).Seconds(), listWriteP99s(later))
		b.ReportMetric(float64(held.countClosed()), "given-up")
		b.ReportMetric(float64(len(held)-countKeys(b.Context(), b, clients[0])), "expired")
	}
}

// BenchmarkGrantBurst grants the leases from 4,000 callers for at most benchmarkTTL, and times their first renewals, for which clientv3 waits 5 s.
func BenchmarkGrantBurst(b *testing.B) {
	for b.Loop() {
		clients, start := newClients(startBenchmarkCluster(b), *benchmarkClientCount), time.Now()
		ctx, cancel := context.WithTimeout(b.Context(), benchmarkTTL)
		delays := make([]time.Duration, *benchmarkLeaseCount)
		held := make(keepAlives, len(delays))
		var firstResponses sync.WaitGroup
		var timeoutCount atomic.Int64
		runConcurrently(b, len(delays), 4000, func(index int) error {
			if time.Since(start) > benchmarkTTL {
				return nil
			}
			client := clients[index%len(clients)]
			id, err := grantWithKey(ctx, client, *benchmarkGrantTTL)
			if time.Since(start) > benchmarkTTL {
				return nil
			}
			if errors.Is(err, rpctypes.ErrTimeout) {
				timeoutCount.Add(1)
				return nil
			}
			if err != nil {
				return err
			}
			sentAt := time.Now()
			responses, err := client.KeepAlive(context.Background(), id)
			firstResponses.Go(func() {
				<-responses
				held[index], delays[index] = responses, time.Since(sentAt)
			})
			return err
		})
		b.ReportMetric(time.Since(start).Seconds(), "grants-s")
		cancel()
		firstResponses.Wait()
		delays = slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay == 0 })
		slices.Sort(delays)
		b.ReportMetric(float64(len(delays)), "granted")
		b.ReportMetric(float64(timeoutCount.Load()), "timed-out")
		b.ReportMetric(delays[len(delays)*99/100].Seconds(), "first-response-p99-s")
		b.ReportMetric(delays[len(delays)-1].Seconds(), "first-response-max-s")
		b.ReportMetric(float64(held.countClosed()), "given-up")
	}
}

// BenchmarkMassExpiry lets all leases end within one second after a common deadline.
func BenchmarkMassExpiry(b *testing.B) {
	for b.Loop() {
		ctx, cluster := b.Context(), startBenchmarkCluster(b)
		clients := newClients(cluster, *benchmarkClientCount)
		deadline := time.Now().Add(benchmarkTTL)
		runConcurrently(b, *benchmarkLeaseCount, 4000, func(index int) error {
			_, err := grantWithKey(ctx, clients[index%len(clients)], time.Duration(math.Ceil(time.Until(deadline).Seconds()))*time.Second)
			return err
		})
		require.Greater(b, time.Until(deadline), 5*time.Second, "the grants took too long")
		time.Sleep(time.Until(deadline) - 4*time.Second)
		stopProbe := startProbe(b, cluster)
		require.Equal(b, *benchmarkLeaseCount, countKeys(ctx, b, clients[0]))
		for countKeys(ctx, b, clients[0]) > 0 {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(time.Since(deadline).Seconds(), "last-expiry-s")
		reportWrites(b, "expiry", stopProbe())
	}
}

// BenchmarkLargeCalls times the operations whose work grows with the number of leases or of attached keys.
func BenchmarkLargeCalls(b *testing.B) {
	for b.Loop() {
		ctx, cluster, count := b.Context(), startBenchmarkCluster(b), *benchmarkLeaseCount
		clients, ids := newClients(cluster, 10), make([]clientv3.LeaseID, count)
		runConcurrently(b, count, 4000, func(index int) error {
			granted, err := retryWhileRefused(func() (*clientv3.LeaseGrantResponse, error) { return clients[index%len(clients)].Grant(ctx, 3600) })
			if err == nil {
				ids[index] = granted.ID
			}
			return err
		})
		runConcurrently(b, count, 4000, func(index int) error { return attachKey(ctx, clients[index%len(clients)], index, ids[0]) })
		measure := func(name string, run func()) {
			start := time.Now()
			run()
			b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		}
		stopProbe := startProbe(b, cluster)
		measure("list", func() { require.Len(b, testassert.RequireOK(clients[0].Leases(ctx))(b).Leases, count) })
		measure("attached-keys", func() {
			require.Len(b, testassert.RequireOK(clients[0].TimeToLive(ctx, ids[0], clientv3.WithAttachedKeys()))(b).Keys, count)
		})
		measure("one-stream", func() { renewOnOneStream(b, clients[0], ids) })
		reportWrites(b, "calls", stopProbe())
		cluster.Members[0].Stop()
		measure("restart", cluster.Members[0].Restart)
	}
}

func renewOnOneStream(t testing.TB, client *clientv3.Client, ids []clientv3.LeaseID) {
	stream := testassert.RequireOK(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(t.Context()))(t)
	go func() {
		for _, id := range ids {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv returns the error.
		}
		_ = stream.CloseSend()
	}()
	for _, id := range ids {
		if response, err := stream.Recv(); err != nil || response.ID != int64(id) || response.TTL <= 0 {
			t.Fatalf("renewal of lease %x: response %v, error %v", id, response, err)
		}
	}
	_, err := stream.Recv()
	require.ErrorIs(t, err, io.EOF)
}
