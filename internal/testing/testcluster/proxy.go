package testcluster

import (
	"context"
	"flag"
	"os"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// ThroughProxy is the test flag that runs a suite through `tailrace proxy`.
var ThroughProxy = flag.Bool("through-proxy", false, "connect the clients of the suite through tailrace proxy")

// Proxy is one `tailrace proxy` process. Its address survives restarts.
type Proxy struct {
	// Address is the HOST:PORT for clients.
	Address string

	cluster *Cluster
	spec    devcluster.ProcessSpec
	process *devcluster.Process
}

// StartProxy returns a ready proxy of endpoints, which is killed when the test ends.
func (c *Cluster) StartProxy(endpoints []string, flags ...string) *Proxy {
	c.t.Helper()
	p := &Proxy{Address: teststore.ReserveAddress(c.t), cluster: c}
	p.spec = devcluster.ProcessSpec{
		Name: "proxy", Executable: testtool.BuildProxy(c.t), LogPath: c.layout.GetLogPath("proxy"), ReadyURL: p.Endpoint() + "/readyz",
		Arguments: slices.Concat([]string{"--endpoints", strings.Join(endpoints, ","), "--listen-client-urls", p.Endpoint()}, flags),
	}
	c.t.Cleanup(func() {
		if p.process != nil {
			p.Kill()
		}
		if c.t.Failed() {
			c.t.Logf("last lines of %s:\n%s", p.spec.LogPath, devcluster.ReadLogTail(p.spec.LogPath))
		}
	})
	p.Start()
	return p
}

// ClientEndpoints returns the endpoints for a suite that can also run through
// a proxy: those of the members, or with -through-proxy that of a new proxy, once for each member.
func (c *Cluster) ClientEndpoints() []string {
	c.t.Helper()
	if *ThroughProxy {
		return slices.Repeat([]string{c.StartProxy(c.Endpoints()).Endpoint()}, len(c.Members))
	}
	return c.Endpoints()
}

// Endpoint returns the client URL.
func (p *Proxy) Endpoint() string { return "http://" + p.Address }

// NewClient returns a stock client of the proxy that is closed when the test ends.
func (p *Proxy) NewClient() *clientv3.Client {
	p.cluster.t.Helper()
	return NewClient(p.cluster.t, clientv3.Config{Endpoints: []string{p.Endpoint()}})
}

// PID returns the process ID.
func (p *Proxy) PID() int { return p.process.PID() }

// ReadLog returns all that the cluster's proxies have logged.
func (p *Proxy) ReadLog() string {
	p.cluster.t.Helper()
	text, err := os.ReadFile(p.spec.LogPath)
	require.NoError(p.cluster.t, err)
	return string(text)
}

// Start starts the process and waits until it is ready.
func (p *Proxy) Start() {
	p.cluster.t.Helper()
	p.Launch()
	ctx, cancel := context.WithTimeout(context.Background(), processTimeout)
	defer cancel()
	require.NoError(p.cluster.t, p.process.WaitReady(ctx))
}

// Launch starts the process, and does not wait until it is ready.
func (p *Proxy) Launch() {
	p.cluster.t.Helper()
	var err error
	p.process, err = devcluster.StartProcess(p.spec)
	require.NoError(p.cluster.t, err)
}

// Kill sends SIGKILL and waits. It fails the test if the process had ended by itself.
func (p *Proxy) Kill() {
	select {
	case <-p.process.Exited():
		p.cluster.t.Errorf("the proxy ended by itself: %v", p.process.Wait())
	default:
	}
	p.process.Kill()
	p.process = nil
}

// Stop sends SIGTERM and expects exit status 0.
func (p *Proxy) Stop() {
	p.cluster.t.Helper()
	process := p.process
	p.process = nil
	require.NoError(p.cluster.t, process.Stop(processTimeout))
}
