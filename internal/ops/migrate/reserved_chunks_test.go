package migrate_test

import (
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestDelayedRequestsForChunksDoNotAffectNextLoad(t *testing.T) {
	t.Parallel()
	ctx, bucket := t.Context(), teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/prefix")
	require.NoError(t, loadKey(t, bucket, "first"))
	chunks := testassert.RequireOK(bucket.List(ctx, "checkpoints/data/", 0))(t)
	chunks = slices.DeleteFunc(chunks, func(object objectstore.ObjectInfo) bool { return path.Base(object.Key) == "manifest.json" })
	require.NotEmpty(t, chunks)
	deleteObjects(t, bucket)
	deliverPuts := sync.OnceFunc(func() {
		for _, chunk := range chunks {
			assert.NoError(t, bucket.Create(ctx, chunk.Key, make([]byte, chunk.Size)))
		}
	})
	require.NoError(t, loadKey(t, &delayingStore{Backend: bucket, delay: func(key string) {
		if key != cluster.ReservationKey {
			deliverPuts()
		}
	}}, "second"))
	for _, chunk := range chunks {
		require.NoError(t, bucket.Delete(ctx, chunk.Key))
	}
	testassert.RequireOK(openState(t, bucket))(t)
}
