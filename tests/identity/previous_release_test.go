package identity

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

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
