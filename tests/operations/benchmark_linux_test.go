package operations_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/backup"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var benchmarkKeyCount = flag.Int64("keys", 100_000, "number of 1,000-byte values in BenchmarkRestoreAndBackup")

// generatedContents has values that compress 2:1.
type generatedContents struct{ keyCount int64 }

func (c generatedContents) GetSummary() state.Summary {
	return state.Summary{Revision: c.keyCount + 1, KeyCount: c.keyCount, Settings: command.DefaultSettings(), Auth: auth.NewState()}
}

func (generatedContents) ScanRequestIDs(func(id, record []byte) error) error { return nil }

func (c generatedContents) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	value := make([]byte, 1000)
	for index := range c.keyCount {
		rand.Read(value[:len(value)/2])
		if err := visit(&mvccpb.KeyValue{Key: fmt.Appendf(nil, "key/%012d", index), Value: value, CreateRevision: index + 2, ModRevision: index + 2, Version: 1}); err != nil {
			return err
		}
	}
	return nil
}

func BenchmarkRestoreAndBackup(b *testing.B) {
	file := testassert.RequireOK(os.Create(filepath.Join(b.TempDir(), "backup")))(b)
	require.NoError(b, backup.Write(file, generatedContents{*benchmarkKeyCount}))
	require.NoError(b, file.Close())
	for b.Loop() {
		store := teststore.Start(b, teststore.Devstore)
		restore := testcluster.NewCommand(b, time.Hour, "restore", file.Name(), "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint, "--work-dir", b.TempDir())
		restore.Stderr = os.Stderr
		start := time.Now()
		require.NoError(b, restore.Run())
		b.ReportMetric(time.Since(start).Seconds(), "restore-s")
		b.ReportMetric(float64(restore.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "restore-peak-MiB")

		member := testcluster.Start(b, testcluster.Options{MemberCount: 1, InitializedStore: store, ServeFlags: []string{"--cache-mib", "256"}}).Members[0]
		etcd := member.NewClient()
		require.Equal(b, *benchmarkKeyCount, testassert.RequireOK(etcd.Get(b.Context(), "key/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(b).Count)
		start = time.Now()
		size := testassert.RequireOK(io.Copy(io.Discard, testassert.RequireOK(etcd.Snapshot(b.Context()))(b)))(b)
		b.ReportMetric(time.Since(start).Seconds(), "backup-s")
		b.ReportMetric(float64(size)/1e6, "backup-MB")
		peak := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(testassert.RequireOK(os.ReadFile(fmt.Sprintf("/proc/%d/status", member.PID())))(b))
		b.ReportMetric(testassert.RequireOK(strconv.ParseFloat(string(peak[1]), 64))(b)/1024, "member-peak-MiB")
	}
}
