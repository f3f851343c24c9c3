// Package operator_test runs the operator's commands and calls against real members, without the bucket's credentials.
package operator_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	// commandTimeout only turns a hang into a failure.
	commandTimeout = 2 * time.Minute
	password       = "password"
)

// rolesByUser has a user for each kind of caller.
var rolesByUser = map[string][]string{
	"root":     {"root"},
	"nobody":   nil,
	"neighbor": {"other"},
	"blind":    {"write-only"},
	"deployer": {"app"},
	// Its role may read and write every key, and has a name that invites a mistake.
	"wide":     {"operator"},
	"watchman": {"ops"},
	"oncall":   {"ops", "app"},
}

type fixture struct {
	*testcluster.Cluster
	t    *testing.T
	root *clientv3.Client
}

// startFixture enables authentication, with rolesByUser and the operator role "ops".
func startFixture(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	if options.Settings == (command.Settings{}) {
		options.Settings = command.DefaultSettings()
	}
	options.Settings.RecoveryWindow = time.Hour
	options.ServeFlags = append([]string{"--bcrypt-cost", "4", "--memory-mib", "1024"}, options.ServeFlags...)
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	ctx, client := t.Context(), f.NewClient()
	for _, role := range []string{"other", "write-only", "app", "operator", "ops"} {
		testassert.RequireOK(client.RoleAdd(ctx, role))(t)
	}
	readWrite := clientv3.PermissionType(clientv3.PermReadWrite)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "other", "/other/", "/other0", readWrite))(t)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "write-only", "/app/", "/app0", clientv3.PermissionType(clientv3.PermWrite)))(t)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "app", "/app/", "/app0", readWrite))(t)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "operator", "\x00", "\x00", readWrite))(t)
	for user, roles := range rolesByUser {
		testassert.RequireOK(client.UserAdd(ctx, user, password))(t)
		for _, role := range roles {
			testassert.RequireOK(client.UserGrantRole(ctx, user, role))(t)
		}
	}
	testassert.RequireOK(client.AuthEnable(ctx))(t)
	f.root = f.connect("root", 0)
	f.requireOutput("root", "settings", "--operator-role", "ops")
	return f
}

func (f *fixture) connect(user string, memberIndex int) *clientv3.Client {
	return testcluster.NewClient(f.t, clientv3.Config{Endpoints: []string{f.Members[memberIndex].Endpoint()}, Username: user, Password: password})
}

// runCommand runs tailrace as user against the first member, unless arguments have endpoints. It returns the standard output and error.
func (f *fixture) runCommand(user string, arguments ...string) (output, errorOutput string, err error) {
	process := testcluster.NewCommand(f.t, commandTimeout, arguments...)
	process.Env = slices.DeleteFunc(process.Env, func(variable string) bool { return strings.HasPrefix(variable, "AWS_") })
	process.Env = append(process.Env, "AWS_EC2_METADATA_DISABLED=true", "TAILRACE_USER="+user+":"+password, "TAILRACE_ENDPOINTS="+f.Members[0].Endpoint())
	var errorText strings.Builder
	process.Stderr = &errorText
	text, err := process.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, errorText.String())
	}
	return string(text), errorText.String(), err
}

func (f *fixture) requireOutput(user string, arguments ...string) string {
	f.t.Helper()
	output, _, err := f.runCommand(user, arguments...)
	require.NoError(f.t, err, output)
	return output
}

func (f *fixture) requireFailure(expected, user string, arguments ...string) string {
	f.t.Helper()
	output, _, err := f.runCommand(user, arguments...)
	require.ErrorContains(f.t, err, expected, output)
	return output
}

func decodeLines[Line any](t *testing.T, output string) (lines []Line) {
	for text := range strings.Lines(output) {
		var line Line
		require.NoError(t, json.Unmarshal([]byte(text), &line), text)
		lines = append(lines, line)
	}
	return lines
}

func readReport[Report any](f *fixture, user string, arguments ...string) Report {
	f.t.Helper()
	return decodeLines[Report](f.t, f.requireOutput(user, append(arguments, "-w", "json")...))[0]
}

func (f *fixture) putKey(client *clientv3.Client, key, value string, options ...clientv3.OpOption) int64 {
	f.t.Helper()
	return testassert.RequireOK(client.Put(f.t.Context(), key, value, options...))(f.t).Header.Revision
}

// putTable writes count routes in one transaction.
func (f *fixture) putTable(client *clientv3.Client, first, count int, value string) int64 {
	var puts []clientv3.Op
	for index := range count {
		puts = append(puts, clientv3.OpPut(formatRoute(first+index), value))
	}
	return testassert.RequireOK(client.Txn(f.t.Context()).Then(puts...).Commit())(f.t).Header.Revision
}

func formatRoute(index int) string { return fmt.Sprintf("/app/routes/%04d", index) }

func (f *fixture) readValues() (values map[string]string, revision int64) {
	response := testassert.RequireOK(f.root.Get(f.t.Context(), "/app/", clientv3.WithPrefix()))(f.t)
	values = map[string]string{}
	for _, keyValue := range response.Kvs {
		values[string(keyValue.Key)] = string(keyValue.Value)
	}
	return values, response.Header.Revision
}

func (f *fixture) compactHistory() {
	testassert.RequireOK(f.root.Compact(f.t.Context(), f.putKey(f.root, "unrelated", "")))(f.t)
}
