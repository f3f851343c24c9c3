//go:build clients

package clients_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const adminToken = "admin-token"

type kubectl struct {
	t               *testing.T
	connectionFlags []string
	// helmFlags are the same for helm.
	helmFlags []string
}

func (k kubectl) buildArguments(commandLine string) []string {
	return slices.Concat(k.connectionFlags, strings.Fields(commandLine))
}

func (k kubectl) run(commandLine string) (string, error) {
	return runProgram(k.t.Context(), "kubectl", k.buildArguments(commandLine)...)
}

func (k kubectl) requireSuccess(commandLine string) string {
	k.t.Helper()
	output, err := k.run(commandLine)
	require.NoError(k.t, err)
	return output
}

// startWatch returns the lines that a command prints, and closes the channel when it ends.
func (k kubectl) startWatch(commandLine string) <-chan string {
	program := exec.CommandContext(k.t.Context(), "kubectl", k.buildArguments(commandLine)...)
	output, err := program.StdoutPipe()
	require.NoError(k.t, err)
	require.NoError(k.t, program.Start())
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			select {
			case lines <- scanner.Text():
			case <-k.t.Context().Done():
			}
		}
	}()
	k.t.Cleanup(func() { _ = program.Wait() }) // The end of the test's context has killed it.
	return lines
}

func (k kubectl) waitUntilReady(server *devcluster.Process) {
	k.t.Helper()
	waitForOutput(k.t, server, "ok", func() (string, error) { return k.run("get --raw /readyz") })
}

// startAPIServer returns a ready kube-apiserver, with RBAC and frequent compactions.
func startAPIServer(t *testing.T, cluster *testcluster.Cluster, access tlsAccess) (*devcluster.Process, kubectl) {
	access.endpoints = access.selectEndpoints(cluster, "--share-certificate")
	address := teststore.ReserveAddress(t)
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	tokenPath := filepath.Join(t.TempDir(), "tokens.csv")
	require.NoError(t, os.WriteFile(tokenPath, []byte(adminToken+",admin,admin,system:masters\n"), 0o600))
	certificate := access.authority.Issue(t, "kube-apiserver")
	startTime := time.Now()
	server := startServer(t, "kube-apiserver", "kube-apiserver",
		"--etcd-servers", strings.Join(access.endpoints, ","), "--etcd-cafile", access.authority.CertificateFile,
		"--etcd-certfile", access.identity.CertificateFile, "--etcd-keyfile", access.identity.KeyFile, "--etcd-compaction-interval", "10s",
		"--bind-address", host, "--advertise-address", host, "--secure-port", port, "--endpoint-reconciler-type", "none",
		"--tls-cert-file", certificate.CertificateFile, "--tls-private-key-file", certificate.KeyFile,
		"--token-auth-file", tokenPath, "--authorization-mode", "RBAC", "--service-account-issuer", "https://"+address,
		"--service-account-key-file", certificate.CertificateFile, "--service-account-signing-key-file", certificate.KeyFile)
	client := kubectl{t, []string{
		"--kubeconfig", os.DevNull, "--cache-dir", t.TempDir(), "--server", "https://" + address,
		"--certificate-authority", access.authority.CertificateFile, "--token", adminToken, "--namespace", "test",
	}, []string{
		"--kubeconfig", os.DevNull, "--kube-apiserver", "https://" + address, "--kube-ca-file", access.authority.CertificateFile, "--kube-token", adminToken, "--namespace", "test",
	}}
	client.waitUntilReady(server)
	t.Logf("kube-apiserver was ready after %s", time.Since(startTime).Round(time.Second))
	return server, client
}

// configMapWriter creates ConfigMaps one after another, with names in ascending order.
type configMapWriter struct {
	createdCount atomic.Int64
	// createdNames and failures may be read once run has returned.
	createdNames []string
	failures     []error
}

func (w *configMapWriter) run(ctx context.Context, client kubectl) {
	for index := 0; ctx.Err() == nil; index++ {
		name := fmt.Sprintf("object-%05d", index)
		if _, err := client.run("create configmap " + name); err != nil {
			w.failures = append(w.failures, err)
			continue
		}
		w.createdNames = append(w.createdNames, "configmap/"+name)
		w.createdCount.Add(1)
	}
}

func (w *configMapWriter) waitForProgress(t *testing.T) {
	t.Helper()
	targetCount := w.createdCount.Load() + 10
	require.Eventually(t, func() bool { return w.createdCount.Load() >= targetCount }, waitTimeout, pollInterval)
}

func receiveLinesThrough(t *testing.T, lines <-chan string, lastLine string) (received []string) {
	t.Helper()
	for !slices.Contains(received, lastLine) {
		select {
		case line, isOpen := <-lines:
			require.True(t, isOpen, "the watch ended before %s, after %v", lastLine, received)
			received = append(received, line)
		case <-time.After(waitTimeout):
			t.Fatalf("the watch did not deliver %s, only %v", lastLine, received)
		}
	}
	return received
}

func TestKubeAPIServerKeepsServingWhileMembersAreWiped(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.AutoCompaction = false
	cluster := startCluster(t, settings)
	server, client := startAPIServer(t, cluster, enableTLS(t, cluster))

	client.requireSuccess("create namespace test")
	client.requireSuccess("create configmap first --from-literal key=old")
	watchedLines := client.startWatch("get configmaps --watch --output name")
	watchedNames := receiveLinesThrough(t, watchedLines, "configmap/first")

	var writer configMapWriter
	var goroutines sync.WaitGroup
	writerContext, stopWriter := context.WithCancel(t.Context())
	defer goroutines.Wait()
	defer stopWriter()
	goroutines.Go(func() { writer.run(writerContext, client) })
	for _, member := range cluster.Members {
		writer.waitForProgress(t)
		member.Wipe()
		writer.waitForProgress(t)
		member.Restart()
	}
	writer.waitForProgress(t)
	stopWriter()
	goroutines.Wait()
	// The API server does not repeat a write, so each wipe may fail the one that is in flight.
	require.LessOrEqual(t, len(writer.failures), len(cluster.Members), "%v", writer.failures)

	client.requireSuccess("create configmap terminator")
	listedNames := strings.Fields(client.requireSuccess("get configmaps --chunk-size 7 --output name"))
	require.Subset(t, listedNames, writer.createdNames)
	require.Equal(t, listedNames, append(watchedNames, receiveLinesThrough(t, watchedLines, "configmap/terminator")...))

	checkUpdatesAndDeletion(t, client)
	// The cache serves consistent lists only if Status.version promises progress requests, and they work.
	require.Regexp(t, `apiserver_watch_cache_consistent_read_total\{fallback="false",[^}]*resource="configmaps",success="true"\} [1-9]`,
		client.requireSuccess("get --raw /metrics"))
	etcdClient := cluster.NewClient()
	require.Eventually(t, func() bool {
		_, err := etcdClient.Get(t.Context(), "/registry", clientv3.WithRev(1))
		return errors.Is(err, rpctypes.ErrCompacted)
	}, waitTimeout, pollInterval, "the API server did not compact")
	client.waitUntilReady(server)
}

func checkUpdatesAndDeletion(t *testing.T, client kubectl) {
	oldVersion := client.requireSuccess("get configmap first --output jsonpath={.metadata.resourceVersion}")
	client.requireSuccess(`patch configmap first --patch {"data":{"key":"new"}}`)
	require.Equal(t, "new", client.requireSuccess("get configmap first --output jsonpath={.data.key}"))
	_, err := client.run("label configmap first stale=true --resource-version " + oldVersion)
	require.ErrorContains(t, err, "the object has been modified")
	client.requireSuccess("delete configmap first")
	_, err = client.run("get configmap first")
	require.ErrorContains(t, err, "NotFound")
}
