//go:build clients

package clients_test

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// patroniNode is one Patroni process and its PostgreSQL server.
type patroniNode struct {
	t               *testing.T
	name            string
	configPath      string
	databaseAddress string
	process         *devcluster.Process
}

// startPatroni logs in as root, and does not discover members, if usesAuth is set.
func startPatroni(t *testing.T, endpoints []string, name string, usesAuth bool) *patroniNode {
	// The user postgres could not enter the parent directory of t.TempDir.
	directory, err := os.MkdirTemp("", "tailrace-patroni-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	node := &patroniNode{t: t, name: name, configPath: filepath.Join(directory, "patroni.yml"), databaseAddress: teststore.ReserveAddress(t)}
	binaryDirectory, err := runProgram(t.Context(), "pg_config", "--bindir")
	require.NoError(t, err)
	var hosts []string
	for _, endpoint := range endpoints {
		hosts = append(hosts, strings.TrimPrefix(endpoint, "http://"))
	}
	apiAddress := teststore.ReserveAddress(t)
	type object = map[string]any
	etcdConfig := object{"hosts": hosts}
	if usesAuth {
		etcdConfig["username"], etcdConfig["password"], etcdConfig["use_proxies"] = "root", password, true
	}
	config, err := json.Marshal(object{ // JSON is valid YAML.
		"scope": "test", "name": name,
		"etcd3":     etcdConfig,
		"restapi":   object{"listen": apiAddress, "connect_address": apiAddress},
		"bootstrap": object{"dcs": object{"loop_wait": 2}, "initdb": []string{"no-sync", "no-locale"}},
		"watchdog":  object{"mode": "off"},
		"postgresql": object{
			"listen": node.databaseAddress, "connect_address": node.databaseAddress, "bin_dir": binaryDirectory,
			"data_dir": filepath.Join(directory, "data"), "pgpass": filepath.Join(directory, "pgpass"),
			"authentication": object{"superuser": object{"username": "postgres"}, "replication": object{"username": "postgres"}},
			"parameters":     object{"unix_socket_directories": "", "fsync": "off"},
		},
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.configPath, config, 0o600))

	commandLine := []string{"env", "--chdir", directory, "HOME=" + directory, "patroni", node.configPath}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		_, err := runProgram(t.Context(), "chown", "--recursive", "postgres:", directory)
		require.NoError(t, err)
		commandLine = append([]string{"setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups", "--pdeathsig=TERM"}, commandLine...)
	}
	node.process = startServer(t, name, commandLine...)
	return node
}

func (n *patroniNode) runQuery(query string) (string, error) {
	host, port, err := net.SplitHostPort(n.databaseAddress)
	require.NoError(n.t, err)
	return runProgram(n.t.Context(), "psql", "--no-psqlrc", "--tuples-only", "--no-align", "--host", host, "--port", port, "--username", "postgres", "--command", query)
}

func (n *patroniNode) waitForResult(query, expected string) {
	n.t.Helper()
	waitForOutput(n.t, n.process, expected, func() (string, error) { return n.runQuery(query) })
}

func (n *patroniNode) runPatronictl(commandLine string) (string, error) {
	return runProgram(n.t.Context(), "patronictl", append([]string{"--config-file", n.configPath}, strings.Fields(commandLine)...)...)
}

// waitForRoles waits until the cluster state in Tailrace shows both nodes running in their roles.
func waitForRoles(t *testing.T, primary, replica *patroniNode) {
	t.Helper()
	waitForOutput(t, primary.process, "Leader running, Replica running", func() (string, error) {
		output, err := primary.runPatronictl("list --format json")
		if err != nil {
			return "", err
		}
		var rows []struct{ Member, Role, State string }
		err = json.Unmarshal([]byte(output), &rows)
		roles := map[string]string{}
		for _, row := range rows {
			roles[row.Member] = row.Role + " " + row.State
		}
		return roles[primary.name] + ", " + roles[replica.name], err
	})
	primary.waitForResult("SELECT pg_is_in_recovery()", "f")
	replica.waitForResult("SELECT pg_is_in_recovery()", "t")
}

func TestPatroniSwitchover(t *testing.T) {
	t.Parallel()
	t.Run("Plaintext", func(t *testing.T) { checkSwitchover(t, false) })
	if *testcluster.ThroughProxy {
		t.Run("TLSAndAuth", func(t *testing.T) { checkSwitchover(t, true) })
	}
}

func checkSwitchover(t *testing.T, usesAuth bool) {
	t.Parallel()
	const selectRows = "SELECT string_agg(origin, ' ' ORDER BY origin) FROM writes"
	cluster := startCluster(t, command.DefaultSettings())
	selectEndpoints := cluster.ClientEndpoints
	if usesAuth {
		access := enableTLS(t, cluster)
		enableAuth(t, cluster.NewClient())
		selectEndpoints = func() []string { return access.selectEndpoints(cluster) }
	}
	first := startPatroni(t, selectEndpoints(), "first", usesAuth)
	first.waitForResult("SELECT pg_is_in_recovery()", "f")
	second := startPatroni(t, selectEndpoints(), "second", usesAuth)
	waitForRoles(t, first, second)
	_, err := first.runQuery("CREATE TABLE writes AS SELECT 'first' AS origin")
	require.NoError(t, err)
	second.waitForResult(selectRows, "first")

	// Each Patroni node loses the member that it uses at least once.
	for _, member := range cluster.Members {
		member.Wipe()
		member.Restart()
	}
	waitForRoles(t, first, second)

	output, err := first.runPatronictl("switchover --leader first --candidate second --force")
	require.NoError(t, err)
	require.Contains(t, output, `Successfully switched over to "second"`)
	waitForRoles(t, second, first)
	_, err = second.runQuery("INSERT INTO writes VALUES ('second')")
	require.NoError(t, err)
	first.waitForResult(selectRows, "first second")
	// Each promotion starts a timeline, so the wipes caused none.
	second.waitForResult("SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)", "00000002")
}
