package cluster_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func getPort(t *testing.T, address string) string {
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	return port
}

// devCommand is `tailrace dev` with one member.
type devCommand struct {
	spec                        devcluster.ProcessSpec
	directory                   string
	clientAddress, storeAddress string
}

func newDevCommand(t *testing.T, serveFlags ...string) devCommand {
	d := devCommand{directory: t.TempDir(), clientAddress: teststore.ReserveAddress(t), storeAddress: teststore.ReserveAddress(t)}
	d.spec = devcluster.ProcessSpec{
		Name:       "dev",
		Executable: testtool.BuildTailrace(t),
		Arguments: append([]string{
			"dev", "--members", "1", "--data-dir", d.directory, "--store-latency", "fixed:1ms", "--store-unknown-rate", "0",
			"--client-port", getPort(t, d.clientAddress), "--store-port", getPort(t, d.storeAddress), "--",
		}, serveFlags...),
		LogPath:  filepath.Join(d.directory, "dev.log"),
		ReadyURL: "http://" + d.clientAddress + "/readyz",
	}
	return d
}

func (d devCommand) start(t *testing.T) *devcluster.Process {
	require.NoError(t, os.RemoveAll(d.spec.LogPath))
	process, err := devcluster.StartProcess(d.spec)
	require.NoError(t, err)
	t.Cleanup(func() { _ = process.Stop(testTimeout) })
	return process
}

// runOperation waits until dev and its member are ready.
func (d devCommand) runOperation(t *testing.T, process *devcluster.Process, operation clientv3.Op) clientv3.OpResponse {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, process.WaitReady(ctx))
	require.Eventually(t, func() bool {
		return strings.Contains(devcluster.ReadLogTail(d.spec.LogPath), "Endpoints: "+d.clientAddress)
	}, testTimeout, pollInterval)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{d.clientAddress}})
	defer client.Close()
	response, err := client.Do(ctx, operation)
	require.NoError(t, err)
	return response
}

func (d devCommand) isListening() bool {
	for _, address := range []string{d.clientAddress, d.storeAddress} {
		if connection, err := net.Dial("tcp", address); err == nil {
			_ = connection.Close()
			return true
		}
	}
	return false
}

func TestDevKeepsDataAndManagesItsProcesses(t *testing.T) {
	dev := newDevCommand(t)
	process := dev.start(t)
	dev.runOperation(t, process, clientv3.OpPut("key", "value"))

	content, err := os.ReadFile(filepath.Join(dev.directory, "member-0.pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.Eventually(t, func() bool {
		return strings.Contains(devcluster.ReadLogTail(dev.spec.LogPath), "process restarted")
	}, testTimeout, pollInterval)
	assert.EqualValues(t, 1, dev.runOperation(t, process, clientv3.OpGet("key")).Get().Count)

	require.NoError(t, process.Stop(testTimeout))
	assert.False(t, dev.isListening())
	require.NoError(t, os.RemoveAll(filepath.Join(dev.directory, "member-0")))
	process = dev.start(t)
	assert.EqualValues(t, 1, dev.runOperation(t, process, clientv3.OpGet("key")).Get().Count)

	if runtime.GOOS == "linux" {
		process.Kill()
		require.Eventually(t, func() bool { return !dev.isListening() }, testTimeout, pollInterval)
	}
}

func TestDevPrintsAStatusCommandThatRuns(t *testing.T) {
	dev := newDevCommand(t)
	dev.runOperation(t, dev.start(t), clientv3.OpGet("key"))
	match := regexp.MustCompile(`Status: +(.+) tailrace (.+)`).FindStringSubmatch(devcluster.ReadLogTail(dev.spec.LogPath))
	require.NotNil(t, match)

	command := exec.CommandContext(t.Context(), dev.spec.Executable, strings.Fields(match[2])...)
	command.Env = append(strings.Fields(match[1]), "AWS_EC2_METADATA_DISABLED=true", "HOME="+t.TempDir())
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	assert.Contains(t, string(output), "member-0")
}

func TestDevReportsWhyAMemberCannotStart(t *testing.T) {
	dev := newDevCommand(t, "--no-such-flag")
	require.Error(t, dev.start(t).Wait())
	assert.Contains(t, devcluster.ReadLogTail(dev.spec.LogPath), "unknown flag: --no-such-flag")
	assert.False(t, dev.isListening())
}
