//go:build clients

package clients_test

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// password belongs to both users of enableAuth.
const password = "test password"

// enableAuth creates the users root and app. The latter may access only /app/.
func enableAuth(t *testing.T, client *clientv3.Client) {
	ctx := t.Context()
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	for _, name := range []string{"root", "app"} {
		requireSuccess(client.RoleAdd(ctx, name))
		requireSuccess(client.UserAdd(ctx, name, password))
		requireSuccess(client.UserGrantRole(ctx, name, name))
	}
	requireSuccess(client.RoleGrantPermission(ctx, "app", "/app/", clientv3.GetPrefixRangeEnd("/app/"), clientv3.PermissionType(clientv3.PermReadWrite)))
	requireSuccess(client.AuthEnable(ctx))
}

// librarySuite is the tests of a client library, in that library's language. They get the cluster
// from the environment variables that run and runFile set.
type librarySuite struct {
	directory string
	// commandLine is followed by the files to run.
	commandLine           []string
	apiFile, securityFile string
	// needsTLSForTokens is set for a library that cannot use a password through the proxy, which serves without TLS.
	needsTLSForTokens bool
}

func (s librarySuite) run(t *testing.T) {
	t.Run("Plaintext", func(t *testing.T) {
		t.Parallel()
		cluster := startCluster(t, command.DefaultSettings())
		require.NoError(t, s.runFile(t, s.apiFile, cluster.ClientEndpoints()))
	})
	if *testcluster.ThroughProxy && s.needsTLSForTokens {
		t.Run("TLSWithoutAuth", func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, command.DefaultSettings())
			require.NoError(t, s.runFile(t, s.apiFile, enableTLS(t, cluster).selectEndpoints(cluster, "--share-certificate")))
		})
	}
	t.Run("TLSAndAuth", func(t *testing.T) {
		if *testcluster.ThroughProxy && s.needsTLSForTokens {
			t.Skip("the library sends tokens only over TLS, which the proxy does not serve")
		}
		t.Parallel()
		cluster := startCluster(t, command.DefaultSettings())
		access := enableTLS(t, cluster)
		enableAuth(t, cluster.NewClient())
		endpoints := access.selectEndpoints(cluster)
		for _, file := range []string{s.apiFile, s.securityFile} {
			err := s.runFile(t, file, endpoints, append(access.listEnvironment(), "PASSWORD="+password)...)
			require.NoError(t, err, file)
		}
	})
}

func (s librarySuite) runFile(t *testing.T, file string, endpoints []string, environment ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	program := exec.CommandContext(ctx, s.commandLine[0], append(s.commandLine[1:], file)...)
	program.Dir, program.Env = s.directory, append(os.Environ(), environment...)
	program.Env = append(program.Env, "ENDPOINTS="+strings.Join(endpoints, ","), "THROUGH_PROXY="+strconv.FormatBool(*testcluster.ThroughProxy))
	program.Stdout, program.Stderr = t.Output(), t.Output()
	return program.Run()
}

var nodeSuite = librarySuite{"node", []string{"node", "--test", "--test-force-exit", "--test-reporter=spec"}, "api.test.js", "security.test.js", false}

func TestNodeEtcd3(t *testing.T) {
	t.Parallel()
	nodeSuite.run(t)
}

func TestNodeEtcd3ResumesWatchDuringRollingRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, command.DefaultSettings())
	client := cluster.NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var watcher errgroup.Group
	endpoints := cluster.ClientEndpoints()
	watcher.Go(func() error {
		return nodeSuite.runFile(t, "failover.test.js", endpoints)
	})
	defer func() { require.NoError(t, watcher.Wait()) }()
	require.Len(t, (<-client.Watch(ctx, "started", clientv3.WithRev(1))).Events, 1)

	putCounter := func(value string) {
		_, err := client.Put(ctx, "counter", value)
		require.NoError(t, err)
	}
	for index, member := range cluster.Members {
		putCounter(strconv.Itoa(2 * index))
		member.Stop()
		putCounter(strconv.Itoa(2*index + 1))
		member.Restart()
	}
	putCounter("last")
}

func TestPythonEtcd3(t *testing.T) {
	t.Parallel()
	// Only Debian's own interpreter finds Debian's Python packages.
	librarySuite{"python", []string{"/usr/bin/python3", "-B", "-m", "unittest", "--verbose"}, "test_api.py", "test_security.py", true}.run(t)
}
