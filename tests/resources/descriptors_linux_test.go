package resources

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var frequentCheckpoints = []string{"--checkpoint-interval", "500ms"}

func TestIdleConnectionsLeaveDescriptors(t *testing.T) {
	t.Parallel()
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: frequentCheckpoints}).Members[0]
	restartAfter(t, member, "ulimit -n 512")
	client := member.NewClient()
	watcher := client.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-watcher).Created)

	for index := range 900 {
		// They stay unclassified, become gRPC or become HTTP/1.1. An evicted one may fail the write.
		_, _ = io.WriteString(dialTCP(t, member), []string{"", http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "GET /"}[index%3])
	}
	testassert.WaitUntil(t, "connections are evicted", func() bool { return readMetric(t, member, "client_connections_evicted_total") > 500 })
	position := readMetric(t, member, "log_applied_position")
	testassert.RequireOK(member.NewClient().Put(t.Context(), "key", "value"))(t)
	require.Len(t, (<-watcher).Events, 1)
	testassert.WaitUntil(t, "a checkpoint is written", func() bool { return readMetric(t, member, "checkpoint_position") > position })
	require.True(t, member.IsReady())
	require.NotContains(t, member.ReadLog(), "too many open files")
	requireDatabaseKept(t, member)
}

func TestDescriptorShortageKeepsTheDatabase(t *testing.T) {
	t.Parallel()
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--log-retention", "1s"}}).Members[0]
	client := member.NewClient()
	putValues(t, client, 10, 100)

	var limit unix.Rlimit
	require.NoError(t, unix.Prlimit(member.PID(), unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(t, unix.Prlimit(member.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, _ = client.Put(ctx, "key", "value") // It causes a flush, which may fail first.
	waitForLog(t, member, "retry_delay=800ms")
	require.NoError(t, unix.Prlimit(member.PID(), unix.RLIMIT_NOFILE, &limit, nil))

	member.WaitReady()
	require.Len(t, testassert.RequireOK(member.NewClient().Get(t.Context(), "data/", clientv3.WithPrefix()))(t).Kvs, 10)
	requireDatabaseKept(t, member)
}
