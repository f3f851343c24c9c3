package bounds_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/backup"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

var (
	benchmarkKeyCount = flag.Int("keys", 1_000_000, "number of keys in BenchmarkProbeBesideCostlyRequests")
	disturbanceTime   = flag.Duration("disturbance", 5*time.Second, "time for which BenchmarkProbeBesideCostlyRequests sends each kind of request")
	disturbanceFilter = flag.String("cases", "", "regular expression for the kinds of request that BenchmarkProbeBesideCostlyRequests sends")
	profileDirectory  = flag.String("profiles", "", "directory for a CPU profile of the first member in each case of BenchmarkProbeBesideCostlyRequests")
)

// generatedContents has keyCount keys with values of 16 bytes. In their upper half, all but one in 250 have largeLeaseID.
type generatedContents struct{ keyCount int }

func (c generatedContents) GetSummary() state.Summary {
	return state.Summary{
		Revision: int64(c.keyCount) + 1, KeyCount: int64(c.keyCount), Settings: command.DefaultSettings(), Auth: auth.NewState(),
		LeaseTTLs: map[int64]int64{largeLeaseID: command.MaxLeaseTTL, lockLeaseID: command.MaxLeaseTTL},
	}
}

func (generatedContents) ScanRequestIDs(func(id, record []byte) error) error { return nil }

func (c generatedContents) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	for index := range c.keyCount {
		key, revision := []byte(formatKey(keyPrefix, index)), int64(index)+2
		keyValue := &mvccpb.KeyValue{Key: key, Value: key, CreateRevision: revision, ModRevision: revision, Version: 1}
		if index >= c.keyCount/2 && index%250 != 0 {
			keyValue.Lease = largeLeaseID
		}
		if err := visit(keyValue); err != nil {
			return err
		}
	}
	return nil
}

func restoreGeneratedStore(b *testing.B) *teststore.Server {
	file := testassert.RequireOK(os.Create(filepath.Join(b.TempDir(), "backup")))(b)
	require.NoError(b, backup.Write(file, generatedContents{*benchmarkKeyCount}))
	require.NoError(b, file.Close())
	store := teststore.Start(b, teststore.Devstore)
	output, err := testcluster.NewCommand(b, time.Hour,
		"restore", file.Name(), "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint, "--work-dir", b.TempDir()).CombinedOutput()
	require.NoError(b, err, "%s", output)
	return store
}

// probeDuring returns the highest latencies of writes, reads and stale reads, in milliseconds, and the errors that a probe of every member saw during disturb.
func (f *fixture) probeDuring(disturb func()) (maxLatencies []float64, errorCount uint64) {
	t, reportPath := f.t, filepath.Join(f.t.TempDir(), "probe.json")
	probe := testcluster.NewCommand(t, time.Hour, "bench", "probe", "--endpoints", strings.Join(f.Endpoints(), ","), "--duration", "1h", "--json", reportPath)
	progress := bufio.NewScanner(testassert.RequireOK(probe.StderrPipe())(t))
	require.NoError(t, probe.Start())
	for progress.Scan() && !strings.Contains(progress.Text(), "warm-up") {
		continue
	}
	time.Sleep(workload.NewProbeConfig().WarmUp + time.Second)
	disturb()
	time.Sleep(2 * time.Second)
	require.NoError(t, probe.Process.Signal(os.Interrupt))
	for progress.Scan() {
		continue
	}
	_ = probe.Wait() // The report says what failed.
	var report struct{ Summary workload.Summary }
	require.NoError(t, json.Unmarshal(testassert.RequireOK(os.ReadFile(reportPath))(t), &report))
	require.NotEmpty(t, report.Summary.Classes)
	for _, name := range []string{"write", "read", "stale-read"} {
		figures := report.Summary.Classes[name]
		maxLatencies = append(maxLatencies, figures.Max)
		for _, count := range figures.ErrorCounts {
			errorCount += count
		}
	}
	return maxLatencies, errorCount
}

// sendRepeatedly sends requests from senderCount goroutines for the duration, and counts their status codes.
// With no duration, each sends one.
func (f *fixture) sendRepeatedly(senderCount int, duration time.Duration, send func(context.Context) error) map[string]int {
	ctx, outcomes := f.ctx, make(chan error)
	if duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, duration)
		defer cancel()
	}
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for {
				err := send(ctx)
				if ctx.Err() == nil {
					outcomes <- err
				}
				if duration == 0 || ctx.Err() != nil {
					return
				}
			}
		})
	}
	go func() {
		senders.Wait()
		close(outcomes)
	}()
	counts := map[string]int{}
	for err := range outcomes {
		code := status.Code(err)
		if converted := (rpctypes.EtcdError{}); errors.As(err, &converted) {
			code = converted.Code()
		}
		counts[code.String()]++
	}
	return counts
}

func (f *fixture) newTxnSender(compares []clientv3.Cmp, operations ...clientv3.Op) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := f.client.Txn(ctx).If(compares...).Then(operations...).Commit()
		return err
	}
}

// nestOperations returns width transactions of width operations.
func nestOperations(width int, newOperation func(index int) clientv3.Op) (txns []clientv3.Op) {
	for outer := range width {
		var operations []clientv3.Op
		for inner := range width {
			operations = append(operations, newOperation(outer*width+inner))
		}
		txns = append(txns, clientv3.OpTxn(nil, operations, nil))
	}
	return txns
}

// newSparseCompare returns a comparison that holds for the first keyCount keys of those with largeLeaseID.
func newSparseCompare(keyCount int) clientv3.Cmp {
	first := *benchmarkKeyCount / 2
	return clientv3.Compare(clientv3.Version(formatKey(keyPrefix, first)), ">", 0).WithRange(formatKey(keyPrefix, first+keyCount))
}

// compactionCase needs finished deletions, because a compaction frees no key of an unfinished one.
const compactionCase = "compaction, then such comparisons"

// waitForDeletions returns once the steps of deferred deletions no longer change the size of the database. A fast store shortens the wait.
func (f *fixture) waitForDeletions() {
	f.Store.UpdateFaults(f.t, func(faults *devstore.Faults) { *faults = devstore.Faults{} })
	defer f.Store.UpdateFaults(f.t, func(faults *devstore.Faults) { *faults = *testcluster.NewReferenceFaults(f.t) })
	for previous, size := int64(-1), int64(0); size != previous; time.Sleep(2 * time.Second) {
		previous, size = size, testassert.RequireOK(f.client.Status(f.ctx, f.Members[0].Endpoint()))(f.t).DbSize
	}
}

// BenchmarkProbeBesideCostlyRequests runs on three members and the store of the reference load. Use -benchtime 1x.
func BenchmarkProbeBesideCostlyRequests(b *testing.B) {
	f := newFixture(b, testcluster.Options{InitializedStore: restoreGeneratedStore(b), ServeFlags: []string{"--enable-pprof"}}, 2*time.Hour)
	f.putKeys(valuePrefix, 100, largeValue)
	f.Store.UpdateFaults(b, func(faults *devstore.Faults) { *faults = *testcluster.NewReferenceFaults(b) })
	put, newest := clientv3.OpPut("result", ""), clientv3.OpGet(keyPrefix, clientv3.WithLastRev()...)
	compares := listUnchangedCompares(command.MaxTxnOperations, 1<<62)
	keysPerRange := *benchmarkKeyCount / 1000
	var rangeDeletions []clientv3.Op
	for index := range command.MaxTxnOperations {
		rangeDeletions = append(rangeDeletions,
			clientv3.OpDelete(formatKey(keyPrefix, index*keysPerRange), clientv3.WithRange(formatKey(keyPrefix, (index+1)*keysPerRange))))
	}
	// Apply evaluates the second comparison itself once the deleted keys are compacted.
	sparseCompare, shortCompare := newSparseCompare(400_000), newSparseCompare(30_000)
	for _, disturbance := range slices.Concat(f.listServiceDisturbances(), []disturbance{
		{"nothing", 0, true, nil},
		{"128 range comparisons", 1, true, f.newTxnSender(compares, put)},
		{"128 range comparisons, 100 at once", 100, false, f.newTxnSender(compares, put)},
		{"sorted range in a write", 20, false, f.newTxnSender(nil, put, newest)},
		{"read-only, 128 sorted ranges", 100, false, f.newTxnSender(compares[:1], slices.Repeat([]clientv3.Op{newest}, 128)...)},
		{"100 ignore_value puts of 1 MiB", 300, false, f.newTxnSender(nil, listTouches(100)...)},
		{"15 ignore_value puts of 1 MiB", 300, false, f.newTxnSender(nil, listTouches(15)...)},
		{"4,096 nested puts", 100, false, f.newTxnSender(nil, nestOperations(64, func(index int) clientv3.Op { return clientv3.OpPut(strconv.Itoa(index), "") })...)},
		{"4,096 nested counts", 20, false, f.newTxnSender(nil, nestOperations(64, func(index int) clientv3.Op {
			return clientv3.OpGet(formatKey(keyPrefix, index*100), clientv3.WithRange(formatKey(keyPrefix, index*200+1000)), clientv3.WithCountOnly())
		})...)},
		{"request IDs with one timestamp", 1000, false, f.newSameTimestampSender()},
		{"128 range deletions", 1, true, f.newTxnSender(nil, rangeDeletions...)},
		{"revocation of half of the keys", 1, true, func(ctx context.Context) error { return dropResponse(f.client.Revoke(ctx, largeLeaseID)) }},
		{"comparisons over deleted keys", 100, false, f.newTxnSender([]clientv3.Cmp{sparseCompare}, put)},
		{"grants and revocations of that ID", 100, false, f.regrantLease},
		{compactionCase, 300, false, newSenderAfter(f.compactHistory, f.newTxnSender([]clientv3.Cmp{shortCompare}, put))},
		{"deletion of all with prev_kv", 1, true, func(ctx context.Context) error {
			_, err := f.client.Delete(withRequestID(ctx, "deletion"), keyPrefix, clientv3.WithPrefix(), clientv3.WithPrevKV())
			return err
		}},
	}) {
		if !regexp.MustCompile(*disturbanceFilter).MatchString(disturbance.name) {
			continue
		}
		if disturbance.name == compactionCase {
			f.waitForDeletions()
		}
		duration := *disturbanceTime
		if disturbance.isSentOnce {
			duration = 0
		}
		var outcomes map[string]int
		var elapsed time.Duration
		maxLatencies, errorCount := f.probeDuring(func() {
			defer f.startProfile(disturbance.name)()
			start := time.Now()
			outcomes, elapsed = f.sendRepeatedly(disturbance.senderCount, duration, disturbance.send), time.Since(start)
		})
		fmt.Printf("%-34s %4.0f ms, %d errors; %.1f s %v\n", disturbance.name, maxLatencies, errorCount, elapsed.Seconds(), outcomes)
	}
}

// startProfile records the first member for -disturbance, if -profiles is set. wait returns once the file is written.
func (f *fixture) startProfile(name string) (wait func()) {
	var download errgroup.Group
	if *profileDirectory != "" {
		download.Go(func() error {
			response, err := http.Get(fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", f.Members[0].Address, disturbanceTime.Seconds()))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			profile, err := io.ReadAll(response.Body)
			return errors.Join(err, os.WriteFile(filepath.Join(*profileDirectory, strings.ReplaceAll(name, " ", "-")+".pprof"), profile, 0o644))
		})
	}
	return func() { require.NoError(f.t, download.Wait()) }
}

// waitUntilApplied returns once the first member has applied all that it has accepted.
func (f *fixture) waitUntilApplied() {
	for {
		_, err := f.client.Get(f.ctx, "none")
		if require.NoError(f.t, f.ctx.Err()); err == nil {
			return
		}
		time.Sleep(time.Second)
	}
}

func (f *fixture) readPeakMiB() float64 {
	processStatus := testassert.RequireOK(os.ReadFile(fmt.Sprintf("/proc/%d/status", f.Members[0].PID())))(f.t)
	return testassert.RequireOK(strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(processStatus)[1]), 64))(f.t) / 1024
}

// killWhenLarge kills the first member once write has returned or the member has 2 GiB, and cancels write.
func (f *fixture) killWhenLarge(write func(*fixture)) {
	const maxMiB = 2048
	writer := *f
	var cancel context.CancelFunc
	writer.ctx, cancel = context.WithCancel(f.ctx)
	var writes sync.WaitGroup
	writes.Go(func() {
		defer cancel()
		write(&writer)
	})
	for writer.ctx.Err() == nil && f.readPeakMiB() < maxMiB {
		time.Sleep(10 * time.Millisecond)
	}
	f.Members[0].Kill()
	cancel()
	writes.Wait()
}

// BenchmarkMemoryOnBucketOfPreviousRelease opens buckets whose writer could not survive
// their logs. Use -benchtime 1x, under a memory limit of 4 GiB.
func BenchmarkMemoryOnBucketOfPreviousRelease(b *testing.B) {
	for _, scenario := range []struct {
		name                         string
		valueCount, expectedKeyCount int
		write                        func(*fixture)
	}{
		{"5000 compressible puts", 5000, 5000, func(*fixture) {}},
		{"prev_kv deletion of 10000 values", 10_000, 0, func(f *fixture) {
			_, _ = f.client.Delete(withRequestID(f.ctx, "deletion"), valuePrefix, clientv3.WithPrefix(), clientv3.WithPrevKV()) // The member is killed.
		}},
		{"300 Txns of 100 ignore_value puts", 100, 100, func(f *fixture) { f.sendRepeatedly(300, 0, f.newTxnSender(nil, listTouches(100)...)) }},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			flags := []string{"--checkpoint-interval", "24h"}
			f := newFixture(b, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion2Release, ServeFlags: append(flags, "--cache-mib", "256")}, time.Hour)
			f.putKeys(valuePrefix, scenario.valueCount, largeValue)
			// The latency puts the concurrent transactions into few entries.
			f.Store.UpdateFaults(b, func(faults *devstore.Faults) { *faults = *testcluster.NewReferenceFaults(b) })
			f.killWhenLarge(scenario.write)
			f.Store.UpdateFaults(b, func(faults *devstore.Faults) { *faults = devstore.Faults{} })
			member := f.Members[0]
			member.Wipe()
			member.Executable, member.ServeFlags = testtool.BuildTailrace(b), flags
			member.Start()
			start := time.Now()
			f.waitUntilApplied()
			b.ReportMetric(time.Since(start).Seconds(), "replay-s")
			b.ReportMetric(f.readPeakMiB(), "replay-peak-MiB")
			values := testassert.RequireOK(f.client.Get(f.ctx, valuePrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))(b)
			require.EqualValues(b, scenario.expectedKeyCount, values.Count)
			b.ReportMetric(float64(values.Header.Revision), "revision")
		})
	}
}

// BenchmarkBulkLoad writes new keys through transactions of 128 puts, on three members and the store of the reference load:
// with the previous release and with this one. The probe is a light client, for which admission slows the load.
func BenchmarkBulkLoad(b *testing.B) {
	const senderCount = 400
	for name, options := range map[string]testcluster.Options{"previous": {UsePreviousRelease: true}, "default": {}} {
		b.Run(name, func(b *testing.B) {
			options.Faults = testcluster.NewReferenceFaults(b)
			f := newFixture(b, options, time.Hour)
			var txnCount atomic.Int64
			send := func(ctx context.Context) error {
				first, operations := int(txnCount.Add(1))*command.MaxTxnOperations, []clientv3.Op{}
				for index := range command.MaxTxnOperations {
					operations = append(operations, clientv3.OpPut(formatKey(keyPrefix, first+index), "sixteen bytes..."))
				}
				return f.newTxnSender(nil, operations...)(ctx)
			}
			var outcomes map[string]int
			maxLatencies, errorCount := f.probeDuring(func() { outcomes = f.sendRepeatedly(senderCount, *disturbanceTime, send) })
			b.ReportMetric(slices.Max(maxLatencies), "probe-ms")
			b.ReportMetric(float64(outcomes[codes.ResourceExhausted.String()]), "refusals")
			b.ReportMetric(float64(errorCount), "probe-errors")
			b.ReportMetric(float64(outcomes[codes.OK.String()]*command.MaxTxnOperations)/disturbanceTime.Seconds(), "puts/s")
		})
	}
}
