package etcd_test

import (
	"bufio"
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// etcdctl runs the unmodified client against a list of endpoints.
type etcdctl struct {
	t         *testing.T
	binary    string
	endpoints []string
}

func buildEtcdctl(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "etcdctl")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "./cmd/etcdctl").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func (e etcdctl) newCommand(ctx context.Context, commandLine string) *exec.Cmd {
	arguments := []string{"--endpoints", strings.Join(e.endpoints, ","), "--command-timeout", requestTimeout.String(), "--dial-timeout", requestTimeout.String()}
	return exec.CommandContext(ctx, e.binary, append(arguments, strings.Fields(commandLine)...)...)
}

// clientLogLine matches the client's JSON log, which has timestamps and addresses.
var clientLogLine = regexp.MustCompile(`(?m)^\{"level".*\n`)

func (e etcdctl) run(commandLine, input string) (output string, exitCode int) {
	command := e.newCommand(e.t.Context(), commandLine)
	command.Stdin = strings.NewReader(input)
	combined, err := command.CombinedOutput()
	require.NotNil(e.t, command.ProcessState, "start etcdctl: %v", err)
	return clientLogLine.ReplaceAllString(string(combined), ""), command.ProcessState.ExitCode()
}

func (e etcdctl) requireSuccess(commandLine string) string {
	output, exitCode := e.run(commandLine, "")
	require.Zero(e.t, exitCode, "etcdctl %s: %s", commandLine, output)
	return output
}

// readLines returns the first lines of a command that does not exit by itself.
func (e etcdctl) readLines(commandLine string, lineCount int) (lines []string) {
	ctx, cancel := context.WithTimeout(e.t.Context(), requestTimeout)
	command := e.newCommand(ctx, commandLine)
	output, err := command.StdoutPipe()
	require.NoError(e.t, err)
	require.NoError(e.t, command.Start())
	for scanner := bufio.NewScanner(output); len(lines) < lineCount && scanner.Scan(); {
		lines = append(lines, scanner.Text())
	}
	cancel()
	require.Error(e.t, command.Wait())
	require.Len(e.t, lines, lineCount)
	return lines
}

func TestEtcdctl(t *testing.T) {
	t.Parallel()
	binary := buildEtcdctl(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: memberCount, Faults: testcluster.NewReferenceFaults(t)})
	tailrace := etcdctl{t, binary, cluster.Endpoints()}
	reference := etcdctl{t, binary, []string{startEtcd(t)}}

	const transaction = "value(\"/a/1\") = \"three\"\n\nput /b yes\nget /a/1\n\nput /b no\n\n"
	for _, commandLine := range []string{
		"put /a/1 one", "put /a/2 two", "put /a/1 three --prev-kv", "put /missing --ignore-value", "put /a/3 x --lease 1234",
		"get /a --prefix", "get /a --prefix --rev 2", "get /a --from-key --keys-only --limit 1",
		"get /a --prefix --sort-by MODIFY --order DESCEND --print-value-only", "get /a --rev 99",
		"txn", "del /a/2 --prev-kv", "compaction 3", "compaction 3", "get /a/1 --rev 2",
		"lease list", "lease timetolive 1234", "lease revoke 1234", "alarm list",
	} {
		expected, expectedExitCode := reference.run(commandLine, transaction)
		actual, actualExitCode := tailrace.run(commandLine, transaction)
		require.Equal(t, expected, actual, commandLine)
		require.Equal(t, expectedExitCode, actualExitCode, commandLine)
	}
	const watchCommand = "watch /a --prefix --rev 4 --prev-kv"
	require.Equal(t, reference.readLines(watchCommand, 9), tailrace.readLines(watchCommand, 9))

	leaseID := strings.Fields(tailrace.requireSuccess("lease grant 600"))[1]
	tailrace.requireSuccess("put /leased x --lease " + leaseID)
	require.Contains(t, tailrace.requireSuccess("lease keep-alive --once "+leaseID), "keepalived")
	require.Contains(t, tailrace.requireSuccess("lease timetolive --keys "+leaseID), "attached keys([/leased])")
	tailrace.requireSuccess("lease revoke " + leaseID)
	require.Empty(t, tailrace.requireSuccess("get /leased"))

	require.Equal(t, "locked\n", tailrace.requireSuccess("lock /mutex echo locked"))
	require.Equal(t, "candidate", tailrace.readLines("elect /election candidate", 2)[1])

	require.Equal(t, memberCount, strings.Count(tailrace.requireSuccess("endpoint health"), "is healthy"))
	require.Equal(t, memberCount, strings.Count(tailrace.requireSuccess("endpoint status"), "\n"))
	require.Equal(t, memberCount, strings.Count(tailrace.requireSuccess("endpoint hashkv --rev 4"), "\n"))
	require.Contains(t, tailrace.requireSuccess("member list"), "started")
	tailrace.requireSuccess("endpoint health --cluster")
	tailrace.requireSuccess("defrag")
}
