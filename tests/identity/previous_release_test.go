package identity

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestFeatureVersionNeedsRunningMemberWithoutLiveRecord(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true, Release: testtool.FeatureVersion3Release})
	upgraded, old := c.Members[0], c.Members[1]
	upgraded.Upgrade()
	c.CutFromStore(devstore.FailureReset, old)
	upgraded.Stop()
	// This stands for the 90 s after which a record no longer counts as live.
	store := c.Store.Open(t, devcluster.StoreURL)
	for _, object := range testassert.RequireOK(store.List(t.Context(), "members/", 0))(t) {
		var record registry.Record
		require.NoError(t, json.Unmarshal(testassert.RequireOK(store.Get(t.Context(), object.Key))(t), &record))
		record.WrittenAt = record.WrittenAt.Add(-5 * time.Minute)
		require.NoError(t, store.Put(t.Context(), object.Key, testassert.RequireOK(json.Marshal(record))(t)))
	}
	upgraded.Restart()
	waitForRecordExpiry(t, upgraded)
	arguments := []string{"settings", "--endpoints", upgraded.Endpoint(), "--feature-version", "4"}
	output, err := testcluster.NewCommand(t, requestTimeout, arguments...).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "unknown to these live members: member-1 ")
	old.Kill()
	output, err = testcluster.NewCommand(t, requestTimeout, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestPreviousReleaseStopsInPrefixOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, UsePreviousRelease: true})
	other := c.Store.Open(t, "s3://tailrace/other")
	require.NoError(t, cluster.Initialize(t.Context(), other, testassert.RequireOK(cluster.NewIdentity(cluster.DefaultSegmentSize))(t)))
	identity := testassert.RequireOK(other.Get(t.Context(), cluster.IdentityKey))(t)
	require.NoError(t, c.Store.Open(t, devcluster.StoreURL).Put(t.Context(), cluster.IdentityKey, identity))
	time.Sleep(2 * time.Second) // The last check of a later release would expire.
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
	defer cancel()
	_, err := c.NewClient().Put(ctx, "key", "value")
	assert.Error(knownbug.ExpectFailure(t, "6.27", knownbug.Always), err)
}
