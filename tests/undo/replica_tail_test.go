package undo_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestRestoreFromReplicaWithoutNewestEntriesNeedsConsent(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, testcluster.Options{MemberCount: 1})
	f.putKey("before", "")
	f.Members[0].Stop()
	replica := teststore.Start(t, teststore.Devstore)
	replicaBucket := replica.Open(t, devcluster.StoreURL)
	for _, object := range testassert.RequireOK(f.bucket.List(ctx, "", 0))(t) {
		require.NoError(t, replicaBucket.Put(ctx, object.Key, testassert.RequireOK(f.bucket.Get(ctx, object.Key))(t)))
	}
	f.Members[0].Restart()
	testassert.RequireOK(f.Members[0].NewClient().Put(ctx, "lost", ""))(t)
	_, err := runRestore(t, replica)
	assert.Error(knownbug.ExpectFailure(t, "9.5"), err)
}
