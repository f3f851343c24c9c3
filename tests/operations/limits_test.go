package operations_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/ops/top"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const rootUser = "root:" + rootPassword

// waitForMatch polls getText until it matches pattern.
func waitForMatch(t *testing.T, pattern string, getText func() string) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(4 * pollInterval) {
		if text := getText(); assert.Regexp(new(assert.CollectT), pattern, text) || time.Now().After(deadline) {
			require.Regexp(t, pattern, text)
			return
		}
	}
}

func waitForStatus(t *testing.T, c *testcluster.Cluster, pattern string) {
	t.Helper()
	waitForMatch(t, pattern, func() string { return requireSuccess(t, c.Store, "status") })
}

// startLoad repeats call on each of callerCount goroutines until the test ends.
func startLoad(t *testing.T, callerCount int, call func(ctx context.Context)) {
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for range callerCount {
		callers.Go(func() {
			for t.Context().Err() == nil {
				call(t.Context())
			}
		})
	}
}

func putUntilRefused(t *testing.T, client *clientv3.Client, prefix string, valueSize int) error {
	for index := range 1000 {
		if _, err := client.Put(t.Context(), fmt.Sprint(prefix, index%4), strings.Repeat("x", valueSize)); err != nil {
			return err
		}
	}
	return nil
}

func TestChurnDoesNotBlockOtherWritersAndIsReported(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	readSettings(t, c, "--quota", "32MiB")
	churner, other := c.Members[0].NewClient(), c.Members[1].NewClient()
	require.ErrorIs(t, putUntilRefused(t, churner, "churn/", 1_000_000), rpctypes.ErrNoSpace)
	lease := testassert.RequireOK(other.Grant(t.Context(), 600))(t)
	revision := testassert.RequireOK(other.Put(t.Context(), "other", "value", clientv3.WithLease(lease.ID)))(t).Header.Revision
	waitForStatus(t, c, `Quota +\d+ MiB of 32 MiB \([89]\d%\), of which \d+ MiB is history\nChurn `)
	waitForMatch(t, "refusing the puts of the writers whose history fills the quota", c.Members[1].ReadLog)
	assert.Contains(t, c.Members[1].ReadLog(), "most of the quota is used")

	readSettings(t, c, "--quota", "8MiB")
	waitForStatus(t, c, `Alarm +NOSPACE: the quota is exhausted`)
	waitForMatch(t, `an alarm is active.*NOSPACE`, c.Members[0].ReadLog)
	testassert.RequireOK(other.Compact(t.Context(), revision))(t)
	testassert.RequireOK(churner.Put(t.Context(), "churn/0", strings.Repeat("x", 1_000_000)))(t)
	waitForMatch(t, `an alarm has ended`, c.Members[0].ReadLog)
}

func TestPrefixQuotaSurvivesCheckpointsAndBackups(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--checkpoint-interval", "1s"}})
	client := c.Members[0].NewClient()
	testassert.RequireOK(client.Put(t.Context(), "a=b,\x1b/old", strings.Repeat("x", 50_000)))(t)
	settings := readSettings(t, c, "--prefix-quota", "a=b,\x1b/=100kB", "--prefix-quota", "unused/=1GB", "--user-rate", "app=7")
	require.Equal(t, map[string]int64{"a=b,\x1b/": 100_000, "unused/": 1e9}, settings.PrefixQuotas.ToMap())
	require.ErrorContains(t, putUntilRefused(t, client, "a=b,\x1b/", 5000), "has used its quota of 100000 bytes")
	testassert.RequireOK(client.Put(t.Context(), "other", ""))(t)
	waitForStatus(t, c, `Prefix quota +"a=b,\\x1b/": .* is history; puts are refused`)
	waitForMatch(t, `the quota of a prefix is exhausted.*a=b,\\x1b/`, c.Members[1].ReadLog)
	assert.Contains(t, fetchMetrics(t, c.Members[0].Endpoint()), `tailrace_prefix_quota_bytes{prefix="unused/"} 1e+09`)
	assert.Regexp(t, `prefix-quota +"a=b,\\x1b/"=98 KiB`, requireSuccess(t, c.Store, "settings", "--endpoints", c.Members[0].Address))

	waitForMatch(t, `(?m)^tailrace_checkpoint_position [1-9]`, func() string { return fetchMetrics(t, c.Members[0].Endpoint()) })
	c.Members[1].Wipe()
	c.Members[1].Restart()
	_, err := c.Members[1].NewClient().Put(t.Context(), "a=b,\x1b/new", "")
	require.ErrorContains(t, err, "has used its quota")

	// A backup has the keys without their history.
	store := teststore.Start(t, teststore.Devstore)
	requireSuccess(t, store, "restore", saveBackup(t, client), "--prefix-quota", "unused/=0")
	restored := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store})
	settings.PrefixQuotas = command.NewLimitTable(map[string]int64{"a=b,\x1b/": 100_000})
	assert.Equal(t, settings, readSettings(t, restored))
	waitForStatus(t, restored, `Prefix quota +"a=b,\\x1b/": 68 KiB of 98 KiB \(70%\), of which 0 B is history\n`)
}

func TestLimitsRefuseBadInput(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	for expected, arguments := range map[string][]string{
		"not of the form NAME=LIMIT": {"settings", "--user-rate", "=1"},
		"is not a whole number":      {"settings", "--user-rate", "app=-1"},
		"is not a size":              {"settings", "--prefix-quota", "a=large"},
		"--sort-by must be":          {"top", "--sort-by", "name"},
		"--depth must be":            {"top", "--depth", "0"},
	} {
		assert.Contains(t, requireFailure(t, c.Store, append(arguments, "--endpoints", c.Members[0].Address)...), expected)
	}
}

func readTop(t *testing.T, c *testcluster.Cluster, flags ...string) (report top.Report) {
	output := requireSuccess(t, c.Store, append([]string{"top", "-w", "json", "--endpoints", c.Members[0].Address}, flags...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	return report
}

func TestUserRateHoldsBackOnlyThatUser(t *testing.T) {
	t.Parallel()
	const rate, callCount = 10, 15
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	root := enableAuth(t, c.NewClient())
	readSettings(t, c, "--user", rootUser, "--user-rate", fmt.Sprint("app=", rate))
	app := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{c.Members[1].Endpoint()}, Username: "app", Password: "app-password"})
	readKey := func(ctx context.Context) error {
		_, err := app.Get(ctx, "app/key", clientv3.WithSerializable())
		return err
	}
	startLoad(t, 8, func(ctx context.Context) { _ = readKey(ctx) }) // The test checks its own calls.
	waitForMatch(t, `tailrace_user_rate_delayed_total\{user="app"\} [1-9]`, func() string { return fetchMetrics(t, c.Members[1].Endpoint()) })
	waitForMatch(t, `^app true$`, func() string {
		users := readTop(t, c, "--user", rootUser, "--sort-by", "throttled").Users
		if len(users) == 0 {
			return ""
		}
		return fmt.Sprint(users[0].Name, " ", users[0].Throttled > 0)
	})

	// A slow machine can only lengthen this time.
	startedAt := time.Now()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { assert.NoError(t, readKey(t.Context())) })
	}
	calls.Wait()
	assert.Greater(t, time.Since(startedAt), (callCount-rate)*time.Second/rate)
	testassert.RequireOK(root.Put(t.Context(), "key", ""))(t)
	assert.NotContains(t, fetchMetrics(t, c.Members[1].Endpoint()), `user="root"`)

	assert.Zero(t, readSettings(t, c, "--user", rootUser, "--user-rate", "app=0").UserRates)
	waitForMatch(t, "^false$", func() string {
		return fmt.Sprint(strings.Contains(fetchMetrics(t, c.Members[1].Endpoint()), `user="app"`))
	})
}

func TestTopNamesOffendersOnAllMembersForRootAlone(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
	enableAuth(t, c.NewClient())
	newClient := func(index int, user, password string) *clientv3.Client {
		return testcluster.NewClient(t, clientv3.Config{Endpoints: []string{c.Members[index].Endpoint()}, Username: user, Password: password})
	}
	writer, events := newClient(1, "app", "app-password"), newClient(2, "root", rootPassword).Watch(t.Context(), "app/", clientv3.WithPrefix())
	startLoad(t, 1, func(context.Context) { <-events })
	startLoad(t, 4, func(ctx context.Context) { _, _ = writer.Put(ctx, "app/\x1b[2J\xff\t/key", strings.Repeat("x", 1000)) })

	const escapedPrefix = `app/\x1b[2J\xff\t/`
	waitForMatch(t, "^true$", func() string {
		byWrites, byEvents := readTop(t, c, "--user", rootUser, "--sort-by", "writes"), readTop(t, c, "--user", rootUser, "--sort-by", "events")
		if byWrites.MemberCount < 3 || len(byWrites.Prefixes) == 0 || len(byEvents.Prefixes) == 0 {
			return fmt.Sprint(byWrites, byEvents)
		}
		prefix := byWrites.Prefixes[0]
		return fmt.Sprint(byWrites.Users[0].Name == "app" && byEvents.Users[0].Name == "root" && byWrites.Hosts[0].Name == "127.0.0.1" &&
			prefix.Name == escapedPrefix && prefix.Writes > 0 && prefix.Events > 0 && prefix.Bytes > 1000*prefix.Writes)
	})
	arguments := []string{"top", "--endpoints", c.Members[0].Address}
	assert.Contains(t, requireFailure(t, c.Store, append(arguments, "--user", "app:app-password")...), "permission denied")
	assert.Contains(t, requireFailure(t, c.Store, arguments...), "user name is empty")

	c.Members[2].Kill()
	waitForMatch(t, `(?s)Missing: member-2: .*  app/\\x1b\[2J\\xff\\t/\n.*PREFIX`, func() string {
		table := requireSuccess(t, c.Store, append(arguments, "--user", rootUser, "--count", "2", "--interval", "1ms")...)
		require.NotContains(t, table, "\x1b")
		return table
	})
	metrics := fetchMetrics(t, c.Members[1].Endpoint())
	assert.Contains(t, metrics, `tailrace_top_load_per_second{measure="writes",source="prefix"}`)
	assert.NotContains(t, metrics, "app/")
}

func TestSlowRequestsAreLoggedWithinABound(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--warning-unary-request-duration", "1ns"}})
	client := c.NewClient()
	testassert.RequireOK(client.Put(t.Context(), "line\nbreak", "secret"))(t)
	waitForMatch(t, `msg="slow request" method=Put duration=\S+ user="" host=127.0.0.1 key="line\\nbreak" request_bytes=16`, c.Members[0].ReadLog)
	startLoad(t, 4, func(ctx context.Context) { _, _ = client.Get(ctx, "key", clientv3.WithSerializable()) })
	waitForMatch(t, `further slow requests were not logged.* count=\d+`, c.Members[0].ReadLog)
	assert.NotContains(t, c.Members[0].ReadLog(), "secret")
}
