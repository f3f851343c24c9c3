package overload

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// restartOnOwnDisk starts member on a new file system. stall blocks all writes to that until resume is called.
func restartOnOwnDisk(t *testing.T, member *testcluster.Member) (stall func() (resume func())) {
	member.Wipe()
	require.NoError(t, os.MkdirAll(member.DataDirectory, 0o700))
	image := filepath.Join(t.TempDir(), "disk")
	setup := exec.Command("sh", "-ec", `truncate -s 4G "$0"; mkfs.ext4 -q "$0"; mount -o loop "$0" "$1"; rmdir "$1/lost+found"`, image, member.DataDirectory)
	if output, err := setup.CombinedOutput(); err != nil {
		testtool.SkipOutsideCI(t, "cannot mount a file system: %v: %s", err, output)
	}
	t.Cleanup(func() {
		defer func() { require.NoError(t, exec.Command("umount", "--lazy", member.DataDirectory).Run()) }()
		member.Kill()
	})
	member.Restart()
	return func() func() {
		// A process that waits for a frozen file system cannot be killed, so the thaw must not depend on this one.
		freezer := exec.Command("sh", "-ec", `fsfreeze --freeze "$0"; echo; read -r _ || true; fsfreeze --unfreeze "$0"`, member.DataDirectory)
		input, output := testassert.RequireOK(freezer.StdinPipe())(t), testassert.RequireOK(freezer.StdoutPipe())(t)
		require.NoError(t, freezer.Start())
		resume := sync.OnceFunc(func() {
			input.Close()
			require.NoError(t, freezer.Wait())
		})
		t.Cleanup(resume)
		testassert.RequireOK(output.Read(make([]byte, 1)))(t)
		return resume
	}
}

// startSmallCluster returns members whose memtables fill soon.
func startSmallCluster(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{ServeFlags: []string{"--memory-mib", "512"}})
}

// writeUntilLagging writes through writer until members, whose disks are stalled, have stopped applying.
// A lag from a lack of CPU time ends without further writes, so each lag must outlast them.
func writeUntilLagging(t *testing.T, writer *testcluster.Member, members ...*testcluster.Member) {
	testassert.WaitUntil(t, "the lag outlasts the writes", func() bool {
		writeUntilFirstLag(t, writer, members)
		time.Sleep(2 * time.Second)
		return !slices.ContainsFunc(members, func(member *testcluster.Member) bool { return readMetric(t, member, "log_lag_seconds") < 2.5 })
	})
}

func writeUntilFirstLag(t *testing.T, writer *testcluster.Member, members []*testcluster.Member) {
	client, value := writer.NewClient(), make([]byte, 512<<10)
	rand.Read(value)
	defer startLoops(t, 2, func(ctx context.Context, index int) {
		_, _ = client.Put(ctx, fmt.Sprint("filler", index), string(value))
		time.Sleep(10 * time.Millisecond)
	})()
	for _, member := range members {
		testassert.WaitUntil(t, member.Name+" lags", func() bool { return readMetric(t, member, "log_lag_seconds") > 1 })
	}
}

func requireStaleRead(t *testing.T, member *testcluster.Member) {
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	require.NoError(t, getError(member.NewClient().Get(ctx, "key", clientv3.WithSerializable())))
}

func TestMemberWithStalledDiskSendsClientsAwayAndReturns(t *testing.T) {
	cluster := startSmallCluster(t)
	stalled, healthy := cluster.Members[0], cluster.Members[1]
	stall := restartOnOwnDisk(t, stalled)

	// The watch starts on the stalled member, because the client learns of the others only afterwards.
	client := stalled.NewClient()
	events := client.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-events).Created)
	client.SetEndpoints(cluster.Endpoints()...)
	leaderEvents := stalled.NewClient().Watch(clientv3.WithRequireLeader(t.Context()), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-leaderEvents).Created)

	resume := stall()
	writeUntilLagging(t, healthy, stalled)
	revision := testassert.RequireOK(healthy.NewClient().Put(t.Context(), "key", "value"))(t).Header.Revision
	waitForLog(t, stalled, "it sends its clients to the other members")
	require.Contains(t, stalled.ReadLog(), "check the disk")

	require.Equal(t, revision, (<-events).Events[0].Kv.ModRevision)
	ended := <-leaderEvents
	require.ErrorIs(t, ended.Err(), rpctypes.ErrNoLeader)
	for range 3 * len(cluster.Members) {
		testassert.RequireOK(client.Put(t.Context(), "other", "value"))(t)
	}
	statusCode, body := getHTTP(t, stalled, "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "cannot keep up with the log")
	require.Equal(t, "lagging", readMemberStatus(t, cluster, stalled).State)
	require.Regexp(t, `Slow +`+stalled.Name+`: `, string(runStatus(t, cluster)))

	resume()
	stalled.WaitReady()
	require.Equal(t, revision, testassert.RequireOK(stalled.NewClient().Get(t.Context(), "key"))(t).Kvs[0].ModRevision)
}

func TestLaggingMajorityGoesOnServing(t *testing.T) {
	cluster := startSmallCluster(t)
	stalled := cluster.Members[:2]
	stalls := []func() func(){restartOnOwnDisk(t, stalled[0]), restartOnOwnDisk(t, stalled[1])}
	leaseID := testassert.RequireOK(cluster.NewClient().Grant(t.Context(), 600))(t).ID
	for _, stall := range stalls {
		stall()
	}
	writeUntilLagging(t, cluster.Members[2], stalled...)
	for _, member := range stalled {
		waitForLog(t, member, "it goes on serving, because too few other members keep up")
	}
	for _, member := range stalled {
		member.WaitReady()
		requireStaleRead(t, member)
	}
	for _, member := range stalled {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		require.NoError(t, getError(member.NewClient().KeepAliveOnce(ctx, leaseID)))
		cancel()
	}
}

func TestLaggingMemberReturnsWhenTheOthersAreGone(t *testing.T) {
	cluster := startSmallCluster(t)
	stalled := cluster.Members[0]
	restartOnOwnDisk(t, stalled)()
	writeUntilLagging(t, cluster.Members[1], stalled)
	waitForLog(t, stalled, "it sends its clients to the other members")
	cluster.Members[1].Kill()
	cluster.Members[2].Kill()
	waitForLog(t, stalled, "it goes on serving")
	time.Sleep(3 * time.Second) // The last confirmation from a peer is now too old to count.
	stalled.WaitReady()
	requireStaleRead(t, stalled)
}

func TestStatusNamesMemberThatIsOftenPaused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	paused := cluster.Members[0]
	// A busy log makes the members report every 5 s.
	kv := pb.NewKVClient(dial(t, cluster.Members[1]))
	startLoops(t, 1, func(ctx context.Context, _ int) { _, _ = kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}) })
	startLoops(t, 1, func(context.Context, int) {
		paused.Pause()
		time.Sleep(400 * time.Millisecond)
		paused.Resume()
		time.Sleep(200 * time.Millisecond)
	})
	testassert.WaitUntil(t, "status names the member", func() bool { return readMemberStatus(t, cluster, paused).SlowReason != "" })
}
