//go:build clients

// Package clients_test runs unmodified etcd clients that need more than Go against three members
// on a store with 20-80 ms of latency. scripts/test-clients installs the clients and runs it.
package clients_test

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	// waitTimeout only turns a hang into a failure.
	waitTimeout  = 3 * time.Minute
	pollInterval = 250 * time.Millisecond
)

func startCluster(t *testing.T, settings command.Settings) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Faults: testcluster.NewReferenceFaults(t), Settings: settings})
}

// tlsAccess is what a client needs to reach a cluster over mutual TLS.
type tlsAccess struct {
	endpoints []string
	authority *testcert.Certificate
	identity  *testcert.Certificate
}

func (a tlsAccess) listEnvironment() []string {
	return []string{"CA_FILE=" + a.authority.CertificateFile, "CERT_FILE=" + a.identity.CertificateFile, "KEY_FILE=" + a.identity.KeyFile}
}

// selectEndpoints returns a.endpoints, or with -through-proxy that of a new proxy of them, once for each member.
func (a tlsAccess) selectEndpoints(cluster *testcluster.Cluster, proxyFlags ...string) []string {
	if !*testcluster.ThroughProxy {
		return a.endpoints
	}
	proxy := cluster.StartProxy(a.endpoints, append(proxyFlags, "--cacert", a.authority.CertificateFile, "--cert", a.identity.CertificateFile, "--key", a.identity.KeyFile)...)
	return slices.Repeat([]string{proxy.Endpoint()}, len(a.endpoints))
}

// enableTLS gives each member a second client URL, which requires a client certificate.
func enableTLS(t *testing.T, cluster *testcluster.Cluster) tlsAccess {
	authority := testcert.NewAuthority(t)
	access := tlsAccess{authority: authority, identity: authority.Issue(t, "client")}
	for _, member := range cluster.Members {
		endpoint, certificate := "https://"+teststore.ReserveAddress(t), authority.Issue(t, member.Name)
		access.endpoints = append(access.endpoints, endpoint)
		member.ServeFlags = append(member.ServeFlags, "--listen-client-urls", endpoint, "--trusted-ca-file", authority.CertificateFile,
			"--cert-file", certificate.CertificateFile, "--key-file", certificate.KeyFile)
		member.Stop()
		member.Start()
	}
	cluster.WaitReady()
	return access
}

// startServer runs a program until the test ends, and prints the end of its log if the test failed.
func startServer(t *testing.T, name string, commandLine ...string) *devcluster.Process {
	logPath := filepath.Join(t.TempDir(), name+".log")
	process, err := devcluster.StartProcess(devcluster.ProcessSpec{Name: name, Executable: commandLine[0], Arguments: commandLine[1:], LogPath: logPath})
	require.NoError(t, err, "scripts/test-clients installs the clients")
	t.Cleanup(func() {
		select {
		case <-process.Exited():
			t.Errorf("%s ended by itself: %v", name, process.Wait())
		default:
		}
		if t.Failed() {
			t.Logf("last lines of the log of %s:\n%s", name, devcluster.ReadLogTail(logPath))
		}
		_ = process.Stop(waitTimeout) // The exit status after SIGTERM is the client's own concern.
	})
	return process
}

// runProgram returns the standard output. The error includes the standard error.
func runProgram(ctx context.Context, executable string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var standardError bytes.Buffer
	program := exec.CommandContext(ctx, executable, arguments...)
	program.Stderr = &standardError
	output, err := program.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s%s", program, err, output, &standardError)
	}
	return string(bytes.TrimSpace(output)), nil
}

// waitForOutput calls run until it returns expected. It fails at once if server ends.
func waitForOutput(t *testing.T, server *devcluster.Process, expected string, run func() (string, error)) {
	t.Helper()
	timeout := time.After(waitTimeout)
	for {
		output, err := run()
		if err == nil && output == expected {
			return
		}
		select {
		case <-server.Exited():
		case <-timeout:
		case <-time.After(pollInterval):
			continue
		}
		t.Fatalf("expected the output %q, got %q with error %v", expected, output, err)
	}
}
