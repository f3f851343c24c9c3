package migrate

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestCleanUpDeletesNoManifest(t *testing.T) {
	t.Parallel()
	ctx, key := t.Context(), checkpoint.FormatVerifiedKey(checkpoint.SeedID)
	options := Options{
		Store:    teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/prefix"),
		Identity: testassert.RequireOK(cluster.NewIdentity(8))(t), Logger: slog.New(slog.DiscardHandler),
	}
	store := testassert.RequireOK(reserveStore(ctx, options, cluster.MembersWait))(t)
	require.NoError(t, store.Create(ctx, key, []byte("manifest")))
	assert.ErrorIs(t, store.deleteObjects(ctx, options), errManifestSent)
	testassert.RequireOK(options.Store.Get(ctx, key))(t)
}
