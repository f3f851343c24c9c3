//go:build clients

package clients_test

import (
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var olderEtcdPaths = flag.String("older-etcd", "etcd", "comma-separated etcd executables to import from")

func startOlderEtcd(t *testing.T, executable, directory string, flags ...string) (endpoint string, stop func()) {
	endpoint, peerURL := "http://"+teststore.ReserveAddress(t), "http://"+teststore.ReserveAddress(t)
	command := exec.CommandContext(t.Context(), executable, "--data-dir", directory, "--listen-client-urls", endpoint, "--advertise-client-urls", endpoint,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)
	command.Args = append(command.Args, flags...)
	require.NoError(t, command.Start())
	stop = func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait() // etcd ends by the signal.
	}
	t.Cleanup(stop)
	require.Eventually(t, func() bool { return devcluster.IsReady(t.Context(), endpoint+"/health") }, 2*time.Minute, 50*time.Millisecond)
	return endpoint, stop
}

func TestImportFromOlderEtcd(t *testing.T) {
	for executable := range strings.SplitSeq(*olderEtcdPaths, ",") {
		t.Run(filepath.Base(executable), func(t *testing.T) {
			t.Parallel()
			checkImports(t, executable)
		})
	}
}

func checkImports(t *testing.T, executable string) {
	ctx, directory := t.Context(), t.TempDir()
	endpoint, stopEtcd := startOlderEtcd(t, executable, directory)
	connect := func(endpoint, password string) *clientv3.Client {
		return testcluster.NewClient(t, clientv3.Config{Endpoints: []string{endpoint}, Username: "root", Password: password})
	}
	etcd := connect(endpoint, "")
	lease := testassert.RequireOK(etcd.Grant(ctx, 1000))(t).ID
	for _, key := range []string{"kept", "deleted", "kept"} {
		testassert.RequireOK(etcd.Put(ctx, key, "value", clientv3.WithLease(lease)))(t)
	}
	testassert.RequireOK(etcd.Compact(ctx, testassert.RequireOK(etcd.Delete(ctx, "deleted"))(t).Header.Revision, clientv3.WithCompactPhysical()))(t)
	testassert.RequireOK(etcd.UserAdd(ctx, "root", "first"))(t)
	testassert.RequireOK(etcd.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(etcd.AuthEnable(ctx))(t)

	follower := testcluster.StartFollower(t, nil, "--endpoints", endpoint, "--user", "root:first")
	etcd = connect(endpoint, "first")
	testassert.RequireOK(etcd.Put(ctx, "late", "value"))(t)
	testassert.RequireOK(etcd.UserAdd(ctx, "late", "late"))(t)
	expected := testassert.RequireOK(etcd.Get(ctx, "", clientv3.WithPrefix()))(t).Kvs
	requireContents := func(member *testcluster.Member) {
		member.WaitReady()
		imported := connect(member.Endpoint(), "first")
		actual := testassert.RequireOK(imported.Get(ctx, "", clientv3.WithPrefix()))(t).Kvs
		require.Empty(t, cmp.Diff(expected, actual, protocmp.Transform()))
		details := testassert.RequireOK(imported.TimeToLive(ctx, lease, clientv3.WithAttachedKeys()))(t)
		require.Equal(t, []any{int64(1000), [][]byte{[]byte("kept")}}, []any{details.GrantedTTL, details.Keys})
		testassert.RequireOK(imported.Authenticate(ctx, "late", "late"))(t)
	}
	follower.FinishCutOver()
	requireContents(follower.AddMember())

	importFile := func(path string, flags ...string) (*teststore.Server, string, error) {
		store := teststore.Start(t, teststore.Devstore)
		output, err := testcluster.NewCommand(t, 2*time.Minute, append([]string{"import", path, "--no-later-writes", "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint}, flags...)...).CombinedOutput()
		return store, string(output), err
	}
	requireImport := func(path string, flags ...string) {
		store, output, err := importFile(path, flags...)
		require.NoError(t, err, output)
		requireContents(testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store}).Members[0])
	}
	snapshotPath, databasePath := filepath.Join(t.TempDir(), "snapshot"), filepath.Join(directory, "member", "snap", "db")
	snapshot := testassert.RequireOK(io.ReadAll(testassert.RequireOK(etcd.Snapshot(ctx))(t)))(t)
	require.NoError(t, os.WriteFile(snapshotPath, snapshot, 0o600))
	requireImport(snapshotPath)
	_, output, _ := importFile(databasePath, "--skip-hash-check")
	require.Contains(t, output, "in use by a running etcd")
	stopEtcd()
	_, output, _ = importFile(databasePath)
	require.Contains(t, output, "needs --skip-hash-check")
	requireImport(databasePath, "--skip-hash-check")
}

func TestImportReportsV2Keys(t *testing.T) {
	t.Parallel()
	endpoint, _ := startOlderEtcd(t, "etcd", t.TempDir(), "--enable-v2")
	runImport := func(endpoint string) string {
		store := teststore.Start(t, teststore.Devstore)
		output, err := testcluster.NewCommand(t, 2*time.Minute, "import", "--endpoints", endpoint, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	endpointWithoutV2, _ := startOlderEtcd(t, "etcd", t.TempDir(), "--enable-v2=false")
	require.NotContains(t, runImport(endpointWithoutV2), "v2 API")
	putV2Key := func(key string) {
		request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodPut, endpoint+"/v2/keys"+key+"?value=v", nil))(t)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusCreated, response.StatusCode)
	}
	putV2Key("/_hidden/key")
	require.Contains(t, runImport(endpoint), "omitting any keys of etcd's v2 API")
	putV2Key("/network/subnet")
	require.Contains(t, runImport(endpoint), "omitting any keys of etcd's v2 API")
}
