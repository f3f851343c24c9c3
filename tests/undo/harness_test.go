// Package undo_test runs the commands and procedures of docs/backup-and-restore.md on real processes.
package undo_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// commandTimeout only turns a hang into a failure.
const commandTimeout = 2 * time.Minute

// fixture is a cluster that takes checkpoints and truncates its log all the time.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *clientv3.Client
	bucket objectstore.Backend
}

func startFixture(t *testing.T, memberCount int, window time.Duration) *fixture {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.RecoveryWindow = window
	return newFixture(t, testcluster.Options{
		MemberCount: memberCount, SegmentSize: 16, Settings: settings, ServeFlags: []string{"--checkpoint-interval", "300ms", "--log-retention", "1s"},
	})
}

func newFixture(t *testing.T, options testcluster.Options) *fixture {
	c := testcluster.Start(t, options)
	return &fixture{Cluster: c, t: t, client: c.NewClient(), bucket: c.Store.Open(t, devcluster.StoreURL)}
}

// runCommand runs tailrace on the cluster of store, and checks that it leaves no temporary file. An error holds the standard error.
func runCommand(t *testing.T, store *teststore.Server, arguments ...string) (string, error) {
	command, directory := testcluster.NewCommand(t, commandTimeout, arguments...), t.TempDir()
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	command.Env = append(command.Env, "TAILRACE_STORE="+devcluster.StoreURL, "TAILRACE_S3_ENDPOINT="+store.Endpoint, "TAILRACE_WORK_DIR="+directory)
	output, err := command.Output()
	require.Empty(t, testassert.RequireOK(os.ReadDir(directory))(t))
	if err != nil {
		err = fmt.Errorf("%w: %s", err, errorOutput.String())
	}
	return string(output), err
}

func (f *fixture) requireOutput(arguments ...string) string {
	f.t.Helper()
	return testassert.RequireOK(runCommand(f.t, f.Store, arguments...))(f.t)
}

func (f *fixture) formatEndpointsFlag() string {
	return "--endpoints=" + strings.Join(f.Endpoints(), ",")
}

func decodeLines[Line any](t *testing.T, output string) (lines []Line) {
	for text := range strings.Lines(output) {
		var line Line
		require.NoError(t, json.Unmarshal([]byte(text), &line), text)
		lines = append(lines, line)
	}
	return lines
}

func (f *fixture) readStatus() inspect.Status {
	return decodeLines[inspect.Status](f.t, f.requireOutput("status", "-w", "json"))[0]
}

func (f *fixture) putKey(key, value string, options ...clientv3.OpOption) int64 {
	f.t.Helper()
	return testassert.RequireOK(f.client.Put(f.t.Context(), key, value, options...))(f.t).Header.Revision
}

func (f *fixture) grantLease() clientv3.LeaseID {
	return testassert.RequireOK(f.client.Grant(f.t.Context(), 3600))(f.t).ID
}

func (f *fixture) readValues(prefix string) map[string]string {
	values := map[string]string{}
	for _, keyValue := range testassert.RequireOK(f.client.Get(f.t.Context(), prefix, clientv3.WithPrefix()))(f.t).Kvs {
		values[string(keyValue.Key)] = string(keyValue.Value)
	}
	return values
}

func (f *fixture) countObjects(prefix string) int {
	return len(testassert.RequireOK(f.bucket.List(f.t.Context(), prefix, 0))(f.t))
}

// writeUntil changes an unrelated key until condition holds.
func (f *fixture) writeUntil(description string, condition func() bool) {
	f.t.Helper()
	testassert.WaitUntil(f.t, description, func() bool {
		f.putKey("unrelated", "")
		return condition()
	})
}

// retainCheckpoints waits until count more checkpoints are retained.
func (f *fixture) retainCheckpoints(count int) {
	f.t.Helper()
	expectedCount := f.countObjects("checkpoints/retained/") + count
	f.writeUntil("checkpoints are retained", func() bool { return f.countObjects("checkpoints/retained/") >= expectedCount })
}

func (f *fixture) compactHistory() {
	testassert.RequireOK(f.client.Compact(f.t.Context(), f.putKey("unrelated", "")))(f.t)
}

// markTime returns a time of the log that follows every write so far, and precedes every later one.
// It comes from the entries, because the members' estimates of the store's clock differ from the test's.
func (f *fixture) markTime() string {
	readNewestTime := func() (newest time.Time) {
		for _, entry := range decodeLines[inspect.Entry](f.t, f.requireOutput("log", "--count", "100", "-w", "json")) {
			if entry.Time.After(newest) {
				newest = entry.Time
			}
		}
		return newest
	}
	marked := readNewestTime()
	f.writeUntil("the log's time has advanced", func() bool { return readNewestTime().After(marked) })
	return replay.FormatTime(marked)
}
