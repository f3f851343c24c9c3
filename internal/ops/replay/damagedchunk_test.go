package replay_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// corruptingStore flips a bit in the first read of each chunk, which is the ranged one.
type corruptingStore struct{ objectstore.Store }

func (s corruptingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	err := s.Store.GetRange(ctx, key, offset, buffer)
	buffer[0] ^= 1
	return err
}

func TestChunkDamagedInTransitIsReadAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(12)
	f.uploadCheckpoint()
	f.Repository = checkpoint.NewRepository(f.Store.Scheduler, corruptingStore{f.bucket}, f.bucket, f.Identity.ClusterID, logger)
	assert.Empty(t, f.verifyBucket().Problems)
}

func TestVerifyReplaysWholeLogWithoutUsableCheckpoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(12)
	f.uploadCheckpoint()
	f.appendPuts(3)
	chunkKey := testassert.RequireOK(f.bucket.List(t.Context(), "checkpoints/data/", 1))(t)[0].Key
	require.NoError(t, f.bucket.Put(t.Context(), chunkKey, []byte("damaged")))
	verification := f.verifyBucket()
	assert.Equal(t, f.reference.Revision(), verification.Revision)
	assert.Len(t, verification.Problems, 1)
}
