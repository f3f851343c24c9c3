package operations_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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
		"user name is empty":                   {"--quota", "1GB"},
		"permission denied":                    {"--quota", "1GB", "--user", "app:app-password"},
		"authentication failed":                {"--user", "root:wrong"},
		"must be set together":                 {"--user", "root"},
		"--quota must be positive":             {"--quota", "0"},
		"is not a size":                        {"--quota", "large"},
		"--history-retention must not be":      {"--history-retention", "-1s"},
		"--feature-version must be from 1 to ": {"--feature-version", "99"},
	} {
		assert.Contains(t, requireFailure(t, c.Store, append([]string{"settings", "--endpoints", c.Members[0].Address}, flags...)...), expected)
	}
	_, err := adminpb.NewAdminClient(root.ActiveConnection()).UpdateSettings(t.Context(), &adminpb.Settings{FeatureVersion: new(uint64(99))})
	assert.ErrorContains(t, err, "invalid settings")
	assert.Equal(t, command.DefaultSettings(), readSettings(t, c, "--user", "root", "--password", rootPassword))
}
