package undo_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestRestoreFromReplicaWithUnprovenGapNeedsConsent(t *testing.T) {
	t.Parallel()
	// Entries of release 0.1.2 do not name their predecessors.
	ctx, f := t.Context(), newFixture(t, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion2Release})
	for _, key := range []string{"before", "lost", "after"} {
		f.putKey(key, "")
	}
	lostKey := logformat.FormatKey(decodeLines[inspect.Entry](t, f.requireOutput("log", "lost", "-w", "json"))[0].Position)
	replica := teststore.Start(t, teststore.Devstore)
	replicaBucket, keys := replica.Open(t, devcluster.StoreURL), []string{cluster.IdentityKey}
	for _, object := range testassert.RequireOK(f.bucket.List(ctx, logformat.KeyPrefix, 0))(t) {
		if object.Key != lostKey {
			keys = append(keys, object.Key)
		}
	}
	for _, key := range keys {
		require.NoError(t, replicaBucket.Put(ctx, key, testassert.RequireOK(f.bucket.Get(ctx, key))(t)))
	}
	_, err := runRestore(t, replica)
	assert.ErrorContains(t, err, lostKey+" is missing below")
	assert.Equal(t, map[string]string{"before": ""}, startRestored(t, replica, "--accept-gap").readValues(""))
}
