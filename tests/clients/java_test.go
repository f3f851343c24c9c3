//go:build clients

package clients_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// copyOpenSSLBinding returns a directory with tcnative under the name that Netty loads.
// Debian's Netty has no ALPN without it, and Debian's file has another name.
func copyOpenSSLBinding(t *testing.T) string {
	paths, err := filepath.Glob("/usr/lib/*/jni/libnetty-tcnative.so")
	require.NoError(t, err)
	require.NotEmpty(t, paths, "scripts/test-clients installs libnetty-tcnative-jni")
	library, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "libnetty_tcnative.so"), library, 0o600))
	return directory
}

// runJavaTransportTest restarts the first member when the program writes the key "stop".
func runJavaTransportTest(t *testing.T, cluster *testcluster.Cluster, endpoints []string, environment ...string) {
	var classPath []string
	for _, name := range strings.Fields(`grpc-api grpc-context grpc-core grpc-netty grpc-stub guava perfmark-api protobuf
		netty-buffer netty-codec netty-codec-http netty-codec-http2 netty-common netty-handler netty-resolver netty-tcnative netty-transport`) {
		classPath = append(classPath, "/usr/share/java/"+name+".jar")
	}
	suite := librarySuite{directory: "java", commandLine: []string{
		"java", "--class-path", strings.Join(classPath, ":"), "-Djava.library.path=" + copyOpenSSLBinding(t),
	}}
	ctx, cancel := context.WithCancel(t.Context())
	var program errgroup.Group
	program.Go(func() error {
		defer cancel()
		return suite.runFile(t, "TransportTest.java", endpoints, environment...)
	})
	if response := <-cluster.Members[1].NewClient().Watch(ctx, "stop", clientv3.WithRev(1)); len(response.Events) > 0 {
		cluster.Members[0].Stop()
		cluster.Members[0].Restart()
	}
	require.NoError(t, program.Wait())
}

func TestJavaNettyTransport(t *testing.T) {
	t.Parallel()
	t.Run("Plaintext", func(t *testing.T) {
		t.Parallel()
		cluster := startCluster(t, command.DefaultSettings())
		runJavaTransportTest(t, cluster, cluster.Endpoints())
	})
	t.Run("TLS", func(t *testing.T) {
		t.Parallel()
		cluster := startCluster(t, command.DefaultSettings())
		access := enableTLS(t, cluster)
		runJavaTransportTest(t, cluster, access.endpoints, access.listEnvironment()...)
	})
}
