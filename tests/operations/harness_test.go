// Package operations_test runs the commands and procedures of docs/deploy.md and docs/runbook.md.
package operations_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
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
	command := testcluster.NewCommand(t, testTimeout, arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	command.Env = append(command.Env, "TAILRACE_STORE="+devcluster.StoreURL, "TAILRACE_S3_ENDPOINT="+store.Endpoint)
	output, err := command.Output()
	return string(output), errorOutput.String(), err
}

func requireSuccess(t testing.TB, store *teststore.Server, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := runCommand(t, store, arguments...)
	require.NoError(t, err, stdout+stderr)
	return stdout
}

func requireFailure(t testing.TB, store *teststore.Server, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := runCommand(t, store, arguments...)
	require.EqualError(t, err, "exit status 1", stdout+stderr)
	return stderr
}

// enableAuth adds root, and "app" with access to "app/" alone. It returns root's client.
func enableAuth(t *testing.T, client *clientv3.Client) *clientv3.Client {
	ctx := t.Context()
	testassert.RequireOK(client.UserAdd(ctx, "root", rootPassword))(t)
	testassert.RequireOK(client.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(client.RoleAdd(ctx, "app"))(t)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	testassert.RequireOK(client.UserAdd(ctx, "app", "app-password"))(t)
	testassert.RequireOK(client.UserGrantRole(ctx, "app", "app"))(t)
	testassert.RequireOK(client.AuthEnable(ctx))(t)
	return testcluster.NewClient(t, clientv3.Config{Endpoints: client.Endpoints(), Username: "root", Password: rootPassword})
}

func saveBackup(t testing.TB, client *clientv3.Client) string {
	stream := testassert.RequireOK(client.Snapshot(t.Context()))(t)
	defer stream.Close()
	file := testassert.RequireOK(os.Create(filepath.Join(t.TempDir(), "backup")))(t)
	testassert.RequireOK(io.Copy(file, stream))(t)
	require.NoError(t, file.Close())
	return file.Name()
}

func fetchMetrics(t *testing.T, endpoint string) string {
	response, err := http.Get(endpoint + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	return string(testassert.RequireOK(io.ReadAll(response.Body))(t))
}
