package undo_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var (
	dataSize = flag.String("data-size", "200MB", "the size of the data")
	loadTime = flag.Duration("load-time", time.Minute, "how long the reference load's writes follow the mistake")
)

// BenchmarkUndo deletes a prefix of 10,000 keys, continues to write, and prints the seconds that each way back takes.
func BenchmarkUndo(b *testing.B) {
	settings := command.DefaultSettings()
	settings.RecoveryWindow = 24 * time.Hour
	c := testcluster.Start(b, testcluster.Options{Settings: settings, Faults: testcluster.NewReferenceFaults(b)})
	client, ctx := c.NewClient(), b.Context()
	timeCommand := func(arguments ...string) float64 {
		command, startTime := testcluster.NewCommand(b, 24*time.Hour, arguments...), time.Now()
		command.Env = append(command.Env, "TAILRACE_STORE="+devcluster.StoreURL, "TAILRACE_S3_ENDPOINT="+c.Store.Endpoint)
		output, err := command.CombinedOutput()
		require.NoError(b, err, "%s", output[max(len(output)-2000, 0):])
		return time.Since(startTime).Seconds()
	}
	endpoints := "--endpoints=" + strings.ReplaceAll(strings.Join(c.Endpoints(), ","), "http://", "")
	timeCommand("bench", "preload", endpoints, "--data-size", *dataSize)
	timeCommand("bench", "preload", endpoints, "--prefix", "/routes/", "--keys", "10000")
	backup := testassert.RequireOK(os.Create(filepath.Join(b.TempDir(), "backup")))(b)
	stream := testassert.RequireOK(client.Snapshot(ctx))(b)
	testassert.RequireOK(io.Copy(backup, stream))(b)
	require.NoError(b, backup.Close())
	require.NoError(b, stream.Close())

	since := time.Now().Add(-time.Second).Format(time.RFC3339)
	revision := testassert.RequireOK(client.Delete(ctx, "/routes/", clientv3.WithPrefix()))(b).Header.Revision - 1
	timeCommand("bench", endpoints, "--data-size", *dataSize, "--duration", loadTime.String(), "--read-rate=0", "--watches=0", "--event-rate=0", "--clients=400")
	lastRevision := testassert.RequireOK(client.Get(ctx, "key"))(b).Header.Revision
	b.ReportMetric(timeCommand("history", "/bench/data/fa", "--prefix", "--since", min(*loadTime, 4*time.Minute).String(), endpoints), "members-history-s")
	testassert.RequireOK(client.Compact(ctx, lastRevision))(b)
	b.ReportMetric(timeCommand("history", "/routes/", "--prefix", "--since", since), "history-s")
	b.ReportMetric(timeCommand("restore", backup.Name(), "--store", "s3://tailrace/plain"), "plain-restore-s")
	b.ReportMetric(timeCommand("restore", "--from", devcluster.StoreURL, "--revision", fmt.Sprint((revision+lastRevision)/2), "--store", "s3://tailrace/fork"), "restore-s")
	b.ReportMetric(timeCommand("revert", "/routes/", "--prefix", "--revision", fmt.Sprint(revision), "--yes", "--allow-split", endpoints), "revert-s")
}
