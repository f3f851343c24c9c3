package operations_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func readSettings(t *testing.T, c *testcluster.Cluster, flags ...string) (settings command.Settings) {
	output := requireSuccess(t, c.Store, append([]string{"settings", "-w", "json", "--endpoints", c.Members[0].Address}, flags...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &settings))
	return settings
}

func TestSettingsFromInitChangeAndSurviveWipe(t *testing.T) {
	t.Parallel()
	store := teststore.Start(t, teststore.Devstore)
	requireSuccess(t, store, "init", "--auto-compaction=false", "--quota", "1KiB")
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, InitializedStore: store})
	expected := command.DefaultSettings()
	expected.AutoCompaction, expected.QuotaBytes, expected.RecoveryWindow = false, 1024, 24*time.Hour
	assert.Equal(t, expected, readSettings(t, c))
	_, lowerErr := adminpb.NewAdminClient(c.NewClient().ActiveConnection()).UpdateSettings(t.Context(), &adminpb.Settings{FeatureVersion: new(uint64(4))})
	assert.ErrorContains(t, lowerErr, "cannot be lowered")

	client := c.Members[1].NewClient()
	testassert.RequireOK(client.Put(t.Context(), "first", strings.Repeat("x", 2000)))(t)
	_, err := client.Put(t.Context(), "second", "")
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	expected.QuotaBytes = 5_000_000
	assert.Equal(t, expected, readSettings(t, c, "--quota", "5MB"))
	testassert.RequireOK(client.Put(t.Context(), "second", ""))(t)

	c.Members[0].Wipe()
	c.Members[0].Restart()
	assert.Equal(t, expected, readSettings(t, c))
	assert.Regexp(t, `auto-compaction +false`, requireSuccess(t, store, "settings", "--endpoints", c.Members[0].Address))
}

func TestConcurrentUpdatesOfDifferentSettingsAllApply(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Faults: testcluster.NewReferenceFaults(t)})
	var group errgroup.Group
	for index, update := range []*adminpb.Settings{
		{QuotaBytes: new(int64(7000))}, {HistoryBytes: new(int64(0))}, {HistoryRetentionNanoseconds: new(int64(time.Hour))},
	} {
		admin := adminpb.NewAdminClient(c.Members[index].NewClient().ActiveConnection())
		group.Go(func() error {
			_, err := admin.UpdateSettings(t.Context(), update)
			return err
		})
	}
	require.NoError(t, group.Wait())
	assert.Equal(t, command.Settings{FeatureVersion: command.FeatureVersion, AutoCompaction: true, HistoryRetention: time.Hour, QuotaBytes: 7000}, readSettings(t, c))
}

func TestSettingsRefuseBadInputAndOtherUsers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	root := enableAuth(t, c.NewClient())
	for expected, flags := range map[string][]string{
		"user name is empty":                  {"--quota", "1GB"},
		"permission denied":                   {"--quota", "1GB", "--user", "app:app-password"},
		"authentication failed":               {"--user", "root:wrong"},
		"must be set together":                {"--user", "root"},
		"--quota must be positive":            {"--quota", "0"},
		"is not a size":                       {"--quota", "large"},
		"--history-retention must not be":     {"--history-retention", "-1s"},
		"members do not serve at a lower one": {"--feature-version", "4"},
		"--feature-version must be 5":         {"--feature-version", "99"},
	} {
		assert.Contains(t, requireFailure(t, c.Store, append([]string{"settings", "--endpoints", c.Members[0].Address}, flags...)...), expected)
	}
	_, err := adminpb.NewAdminClient(root.ActiveConnection()).UpdateSettings(t.Context(), &adminpb.Settings{FeatureVersion: new(uint64(99))})
	assert.ErrorContains(t, err, "invalid settings")
	assert.Equal(t, command.DefaultSettings(), readSettings(t, c, "--user", "root", "--password", rootPassword))
}

func TestRequestLimitsAreSettings(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	newClient := func(member *testcluster.Member) *clientv3.Client {
		return testcluster.NewClient(t, clientv3.Config{Endpoints: []string{member.Endpoint()}, MaxCallSendMsgSize: 8 << 20})
	}
	client, value := newClient(c.Members[0]), strings.Repeat("x", command.MaxRequestBytesLimit-100)
	var puts []clientv3.Op
	for index := range 10_000 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("key/", index), ""))
	}
	commit := func(operations ...clientv3.Op) error {
		_, err := client.Txn(t.Context()).Then(operations...).Commit()
		return err
	}
	require.ErrorIs(t, commit(puts...), rpctypes.ErrTooManyOps)
	require.ErrorIs(t, commit(clientv3.OpPut("large", value[:1_900_000])), rpctypes.ErrRequestTooLarge)

	readSettings(t, c, "--max-txn-ops", "10000", "--max-request-bytes", "4194304", "--quota-backend-bytes", "8589934592")
	require.NoError(t, commit(puts...))
	require.ErrorIs(t, commit(clientv3.OpTxn(nil, puts[:200], nil)), rpctypes.ErrTooManyOps)
	events := c.Members[1].NewClient().Watch(t.Context(), "large", clientv3.WithRev(1))
	testassert.RequireOK(client.Put(t.Context(), "large", value))(t)
	require.Len(t, (<-events).Events[0].Kv.Value, len(value))
	testassert.RequireOK(client.Put(t.Context(), "large", "", clientv3.WithIgnoreValue()))(t)
	require.Len(t, testassert.RequireOK(client.Put(t.Context(), "large", value, clientv3.WithPrevKV()))(t).PrevKv.Value, len(value))
	require.Len(t, testassert.RequireOK(c.Members[1].NewClient().Get(t.Context(), "large"))(t).Kvs[0].Value, len(value))

	// The default limit grows to fit the values that a new cluster starts with.
	assert.EqualValues(t, 8<<30, readSettings(t, c, "--max-request-bytes", "0").QuotaBytes)
	store := teststore.Start(t, teststore.Devstore)
	requireSuccess(t, store, "restore", saveBackup(t, client))
	restored := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store})
	testassert.RequireOK(newClient(restored.Members[0]).Put(t.Context(), "large", value))(t)

	assert.Contains(t, requireFailure(t, c.Store, "settings", "--max-request-bytes", "10485760"), "--max-request-bytes must be from 1024 to 4194304")
	assert.Contains(t, requireFailure(t, c.Store, "serve", "--max-txn-ops", "1024"), "--max-txn-ops is a setting of the whole cluster")
}

func TestInitRefusesFeatureVersion4(t *testing.T) {
	t.Parallel()
	store := teststore.Start(t, teststore.Devstore)
	assert.Contains(t, requireFailure(t, store, "init", "--feature-version", "4"), "members do not serve at a lower one")
}
