// Package operations_test runs the commands and procedures of docs/operations.md.
package operations_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/internal/devcluster"
	"github.com/nilvane/tailrace/internal/teststore"
	"github.com/nilvane/tailrace/internal/testtool"
)

const (
	// testTimeout only turns a hang into a failure.
	testTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	rootPassword = "root-password-71c4"
)

// runCommand runs tailrace with the flags of the store's cluster in its
// environment, and returns its standard output and error.
func runCommand(t testing.TB, store *teststore.Server, arguments ...string) (stdout, stderr string, err error) {
	executable := testtool.BuildTailrace(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, arguments...)
	var errorOutput strings.Builder
	command.Dir, command.Stderr = t.TempDir(), &errorOutput
	command.Env = append(devcluster.BuildEnvironment(devcluster.AccessKey), "TAILRACE_STORE="+devcluster.StoreURL, "TAILRACE_S3_ENDPOINT="+store.Endpoint)
	output, err := command.Output()
	return string(output), errorOutput.String(), err
}

func requireSuccess(t testing.TB, store *teststore.Server, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := runCommand(t, store, arguments...)
	require.NoError(t, err, stderr)
	return stdout
}

func requireFailure(t testing.TB, store *teststore.Server, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := runCommand(t, store, arguments...)
	require.EqualError(t, err, "exit status 1", stdout+stderr)
	return stderr
}

func requireOK[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

func newClient(t testing.TB, config clientv3.Config) *clientv3.Client {
	config.Logger = zap.NewNop()
	client := requireOK(clientv3.New(config))(t)
	t.Cleanup(func() { client.Close() })
	return client
}

// enableAuth adds root, and "app" with access to "app/" alone. It returns root's client.
func enableAuth(t *testing.T, client *clientv3.Client) *clientv3.Client {
	ctx := t.Context()
	requireOK(client.UserAdd(ctx, "root", rootPassword))(t)
	requireOK(client.UserGrantRole(ctx, "root", "root"))(t)
	requireOK(client.RoleAdd(ctx, "app"))(t)
	requireOK(client.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	requireOK(client.UserAdd(ctx, "app", "app-password"))(t)
	requireOK(client.UserGrantRole(ctx, "app", "app"))(t)
	requireOK(client.AuthEnable(ctx))(t)
	return newClient(t, clientv3.Config{Endpoints: client.Endpoints(), Username: "root", Password: rootPassword})
}

func saveBackup(t testing.TB, client *clientv3.Client) string {
	stream := requireOK(client.Snapshot(t.Context()))(t)
	defer stream.Close()
	file := requireOK(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
	requireOK(io.Copy(file, stream))(t)
	require.NoError(t, file.Close())
	return file.Name()
}

func fetchMetrics(t *testing.T, endpoint string) string {
	response, err := http.Get(endpoint + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	return string(requireOK(io.ReadAll(response.Body))(t))
}
