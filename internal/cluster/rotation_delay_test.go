package cluster_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// delayedPutStore calls delay while a Put is in flight.
type delayedPutStore struct {
	objectstore.Store
	delay func()
}

func (s delayedPutStore) Put(ctx context.Context, key string, body []byte) error {
	s.delay()
	return s.Store.Put(ctx, key, body)
}

func TestDelayedRotationKeepsIdentityOfNextCluster(t *testing.T) {
	t.Parallel()
	ctx, bucket := t.Context(), teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/prefix")
	first, next := testassert.RequireOK(cluster.NewIdentity(8))(t), testassert.RequireOK(cluster.NewIdentity(8))(t)
	require.NoError(t, cluster.Initialize(ctx, bucket, first))
	t.Log(cluster.ReplacePeerCA(ctx, delayedPutStore{bucket, func() {
		assert.NoError(t, bucket.Delete(ctx, cluster.IdentityKey))
		assert.NoError(t, cluster.Initialize(ctx, bucket, next))
	}}, first.ClusterID))
	assert.Equal(knownbug.ExpectFailure(t, "6.28", knownbug.Always), next.ClusterID, testassert.RequireOK(cluster.Load(ctx, bucket))(t).ClusterID)
}
