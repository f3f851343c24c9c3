package testcluster

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// NewClient returns a client that logs nothing and is closed when the test ends.
func NewClient(t testing.TB, config clientv3.Config) *clientv3.Client {
	t.Helper()
	config.Logger = zap.NewNop()
	client, err := clientv3.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() }) // The test may have closed it.
	return client
}

// NewCommand returns `tailrace` with arguments, in an empty directory and with
// the credentials of local stores. It is killed after timeout.
func NewCommand(t testing.TB, timeout time.Duration, arguments ...string) *exec.Cmd {
	t.Helper()
	executable := testtool.BuildTailrace(t)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Dir, command.Env = t.TempDir(), devcluster.BuildEnvironment(devcluster.AccessKey)
	return command
}
