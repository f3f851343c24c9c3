package testcluster

import (
	"context"
	"os"
	"syscall"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// Member is one `tailrace serve` process. Its address survives restarts. A
// process that ends by itself fails the test, unless WaitExit expects it.
type Member struct {
	Name string
	Zone string
	// Address is the client HOST:PORT.
	Address       string
	DataDirectory string
	LogPath       string
	// ServeFlags and Executable apply from the next Start.
	ServeFlags []string
	Executable string

	cluster *Cluster
	index   int
	process *devcluster.Process
}

// Endpoint returns the client URL.
func (m *Member) Endpoint() string { return "http://" + m.Address }

// NewClient returns a client of this member alone that is closed when the test ends.
func (m *Member) NewClient() *clientv3.Client {
	m.cluster.t.Helper()
	return NewClient(m.cluster.t, clientv3.Config{Endpoints: []string{m.Endpoint()}})
}

// Start starts the process and does not wait for it.
func (m *Member) Start() {
	m.cluster.t.Helper()
	require.Nil(m.cluster.t, m.process, "%s is already running", m.Name)
	spec := m.cluster.layout.NewMemberSpec(m.index, m.Address, m.ServeFlags)
	spec.Environment = append(spec.Environment, m.cluster.Store.Environment...)
	spec.Executable = m.Executable
	if m.cluster.options.HasShortLeasePeriods {
		spec.Arguments = append(spec.Arguments, "--lease-failover-period", ShortFailoverPeriod.String(), "--lease-reconnect-period", ShortReconnectPeriod.String())
	}
	if m.cluster.Store.Devstore == nil {
		spec.AccessKey = devcluster.AccessKey
	}
	process, err := devcluster.StartProcess(spec)
	require.NoError(m.cluster.t, err)
	m.process = process
}

func (m *Member) getProcess() *devcluster.Process {
	m.cluster.t.Helper()
	require.NotNil(m.cluster.t, m.process, "%s is not running", m.Name)
	return m.process
}

// PID returns the process ID.
func (m *Member) PID() int { return m.getProcess().PID() }

// WaitReady waits until /readyz returns 200.
func (m *Member) WaitReady() {
	m.cluster.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), processTimeout)
	defer cancel()
	require.NoError(m.cluster.t, m.getProcess().WaitReady(ctx))
}

// IsReady reports whether /readyz returns 200 now.
func (m *Member) IsReady() bool {
	return devcluster.IsReady(context.Background(), m.Endpoint()+"/readyz")
}

// WaitExit waits until the process ends by itself, and returns its exit error.
func (m *Member) WaitExit() error {
	m.cluster.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), processTimeout)
	defer cancel()
	process := m.getProcess()
	select {
	case <-process.Exited():
	case <-ctx.Done():
		require.FailNow(m.cluster.t, m.Name+" is still running")
	}
	m.process = nil
	return process.Wait()
}

func (m *Member) reportCrash() {
	select {
	case <-m.getProcess().Exited():
		m.cluster.t.Errorf("%s ended by itself: %v", m.Name, m.process.Wait())
	default:
	}
}

// Kill sends SIGKILL and waits for the process to end.
func (m *Member) Kill() {
	m.cluster.t.Helper()
	m.reportCrash()
	m.process.Kill()
	m.process = nil
}

// Stop sends SIGTERM and expects exit status 0.
func (m *Member) Stop() {
	m.cluster.t.Helper()
	process := m.getProcess()
	m.process = nil
	require.NoError(m.cluster.t, process.Stop(processTimeout), "stop %s", m.Name)
}

// Wipe kills the member if it runs, and deletes its data directory.
func (m *Member) Wipe() {
	m.cluster.t.Helper()
	if m.process != nil {
		m.Kill()
	}
	require.NoError(m.cluster.t, os.RemoveAll(m.DataDirectory))
}

// Restart kills the member if it runs, starts it and waits until it serves.
func (m *Member) Restart() {
	m.cluster.t.Helper()
	if m.process != nil {
		m.Kill()
	}
	m.Start()
	m.WaitReady()
}

// Upgrade stops the member, starts it with this build and waits until it serves.
func (m *Member) Upgrade() {
	m.cluster.t.Helper()
	m.Stop()
	m.Executable = testtool.BuildTailrace(m.cluster.t)
	m.Restart()
}

// Pause sends SIGSTOP.
func (m *Member) Pause() { require.NoError(m.cluster.t, m.getProcess().Signal(syscall.SIGSTOP)) }

// Resume sends SIGCONT.
func (m *Member) Resume() { require.NoError(m.cluster.t, m.getProcess().Signal(syscall.SIGCONT)) }

// ReadLog returns the output of all the member's processes so far.
func (m *Member) ReadLog() string {
	m.cluster.t.Helper()
	content, err := os.ReadFile(m.LogPath)
	require.NoError(m.cluster.t, err)
	return string(content)
}
