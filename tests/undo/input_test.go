package undo_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// restoreWithDateOffset restores into a new store whose date is wrong by offset, and returns the command's output.
func (f *fixture) restoreWithDateOffset(offset time.Duration, flags ...string) (*teststore.Server, string, error) {
	store := teststore.Start(f.t, teststore.Devstore)
	store.UpdateFaults(f.t, func(faults *devstore.Faults) { faults.DateOffset = offset })
	output, err := runCommand(f.t, store, append([]string{"restore", "--from", devcluster.StoreURL, "--from-s3-endpoint", f.Store.Endpoint}, flags...)...)
	store.UpdateFaults(f.t, func(faults *devstore.Faults) { faults.DateOffset = 0 })
	return store, output, err
}

func TestRestoreWithWrongStoreDateNeedsStartRevision(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.putKey("key", "value")
	for _, offset := range []time.Duration{-time.Hour, 10 * time.Minute} {
		store, _, err := f.restoreWithDateOffset(offset)
		require.ErrorContains(t, err, "--start-revision")
		testassert.RequireOK(runCommand(t, store, "init"))(t) // The prefix is still vacant.
		_, output, err := f.restoreWithDateOffset(offset, "--start-revision", "5000")
		require.NoError(t, err)
		assert.Contains(t, output, "with revision 5000\n")
	}
}

func TestRestoredLeaseReportsItsTTLAfterLateStart(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	lease := f.grantLease()
	// The first member starts two hours after the restore.
	store, _, err := f.restoreWithDateOffset(-2*time.Hour, "--start-revision", "5000")
	require.NoError(t, err)
	startedAt := time.Now()
	// The second member tells the first the age of the lease after each restart.
	members := testcluster.Start(t, testcluster.Options{MemberCount: 2, InitializedStore: store}).Members
	member := members[0]
	requireTTL := func(member *testcluster.Member) {
		response := testassert.RequireOK(member.NewClient().TimeToLive(t.Context(), lease))(t)
		require.Less(t, response.TTL, response.GrantedTTL)
		require.InDelta(t, response.GrantedTTL, response.TTL, time.Since(startedAt).Seconds()+4)
	}
	requireTTL(members[1]) // It may have started later, and have yet to learn the age.
	requireTTL(member)
	member.Stop()
	member.Restart()
	requireTTL(member)
	member.Wipe()
	member.Restart()
	requireTTL(member)
}

func TestRestoreRefusesLowerFeatureVersion(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.putKey("key", "value")
	_, err := runCommand(t, f.Store, "restore", "--from", devcluster.StoreURL, "--store", "s3://tailrace/copy", "--feature-version", "4")
	assert.ErrorContains(t, err, "members do not serve at a lower one")
}

func TestLogTakesPaddedPositionAndShowsRevocations(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	lease := f.grantLease()
	for range 10 {
		f.putKey("key", "value", clientv3.WithLease(lease))
	}
	testassert.RequireOK(f.client.Revoke(t.Context(), lease))(t)
	assert.Regexp(t, "^10 ", f.requireOutput("log", "--from", fmt.Sprintf("%020d", 10), "--count", "1"))
	assert.Contains(t, f.requireOutput("log", "key"), "LeaseRevoke")
}

func TestVerifyNamesDamagedEntryOfTheWindow(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.retainCheckpoints(2)
	f.Members[0].Stop()
	require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(1), []byte("damaged")))
	assert.Contains(t, f.requireOutput("verify"), logformat.FormatKey(1))
}

func TestVerifyNamesDamagedChunkOfRetainedCheckpoint(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	f.retainCheckpoints(2)
	f.Members[0].Stop()
	ctx := t.Context()
	id := slices.Min(testassert.RequireOK(f.openSource().Repository.ListRetained(ctx))(t))
	// No later checkpoint shares the database's MANIFEST file.
	chunks := testassert.RequireOK(f.bucket.List(ctx, fmt.Sprintf("checkpoints/data/%020d/MANIFEST", id), 0))(t)
	require.NotEmpty(t, chunks)
	require.NoError(t, f.bucket.Put(ctx, chunks[0].Key, make([]byte, chunks[0].Size)))
	assert.Contains(t, f.requireOutput("verify"), "cannot be restored")
}

func TestRestoreToRevisionBeforeRaiseHasTheNewestFeatureVersion(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.FeatureVersion = command.FeatureStrictApply
	f := newFixture(t, testcluster.Options{MemberCount: 1, Settings: settings, UsePreviousRelease: true})
	revision := f.putKey("key", "value")
	f.Members[0].Upgrade()
	restored := startRestored(t, f.Store, "--revision", fmt.Sprint(revision))
	assert.Regexp(t, `(?i)feature.version\W+5\b`, restored.requireOutput("settings", restored.formatEndpointsFlag()))
}
