package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// followTimeout only turns a hang into a failure.
const followTimeout = 10 * time.Minute

// Follower is a process of `tailrace import --follow`, and the cluster that it creates, which has no members at first.
type Follower struct {
	*Cluster
	command *exec.Cmd
	logPath string
	exited  chan struct{}
	exitErr error
}

// StartFollower imports into a new store with faults, which may be nil. It returns when the process has caught up.
func StartFollower(t testing.TB, faults *devstore.Faults, flags ...string) *Follower {
	t.Helper()
	store := teststore.Start(t, teststore.Devstore)
	f := &Follower{
		Cluster: newCluster(t, store, testtool.BuildTailrace(t), Options{Faults: faults}),
		command: NewCommand(t, followTimeout, append([]string{"import", "--follow", "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint}, flags...)...),
		logPath: filepath.Join(t.TempDir(), "import.log"), exited: make(chan struct{}),
	}
	output, err := os.Create(f.logPath)
	require.NoError(t, err)
	defer output.Close()
	f.command.Stdout, f.command.Stderr = output, output
	require.NoError(t, f.command.Start())
	go func() {
		f.exitErr = f.command.Wait()
		close(f.exited)
	}()
	t.Cleanup(func() { <-f.exited }) // The end of the test's context kills the process.
	f.WaitForOutput("Caught up with etcd")
	return f
}

// ReadOutput returns what the process has printed and logged.
func (f *Follower) ReadOutput() string {
	output, err := os.ReadFile(f.logPath)
	require.NoError(f.t, err)
	return string(output)
}

// WaitForOutput fails if the process ends without having printed text.
func (f *Follower) WaitForOutput(text string) {
	f.t.Helper()
	for !strings.Contains(f.ReadOutput(), text) {
		select {
		case <-f.exited:
			require.Contains(f.t, f.ReadOutput(), text)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// RequestCutOver returns at once.
func (f *Follower) RequestCutOver() { require.NoError(f.t, f.command.Process.Signal(syscall.SIGUSR1)) }

// FinishCutOver requests the cut-over and requires the process to succeed.
func (f *Follower) FinishCutOver() {
	f.t.Helper()
	f.RequestCutOver()
	<-f.exited
	require.NoError(f.t, f.exitErr, f.ReadOutput())
}

// Interrupt acts as Ctrl-C, and returns the result of the process.
func (f *Follower) Interrupt() error {
	require.NoError(f.t, f.command.Process.Signal(os.Interrupt))
	<-f.exited
	return f.exitErr
}
