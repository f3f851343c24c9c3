package replay_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// failedReadCount is several times the count at which an object is unreadable.
const failedReadCount = 50

// failingStore answers the first failedReadCount reads of key with failure.
type failingStore struct {
	objectstore.Store
	key       string
	failure   error
	readCount atomic.Int64
}

func (s *failingStore) Get(ctx context.Context, key string) ([]byte, error) {
	if key == s.key && s.readCount.Add(1) <= failedReadCount {
		return nil, s.failure
	}
	return s.Store.Get(ctx, key)
}

func (s *failingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if _, err := s.Get(ctx, key); err != nil {
		return err
	}
	return s.Store.GetRange(ctx, key, offset, buffer)
}

// noBackoffScheduler removes the delay between retries.
type noBackoffScheduler struct{ scheduler.Scheduler }

func (noBackoffScheduler) Sleep(ctx context.Context, _ time.Duration) error { return ctx.Err() }

func (f *fixture) failReads(key string, failure error) *failingStore {
	store := &failingStore{Store: f.bucket, key: key, failure: failure}
	f.Store.Scheduler = noBackoffScheduler{f.Store.Scheduler}
	f.setStore(store)
	f.Repository = checkpoint.NewRepository(f.Store.Scheduler, store, f.bucket, f.Identity.ClusterID, logger)
	return store
}

func TestFailedReadsOfEntryAreNoGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(12)
	for _, failure := range []error{io.ErrUnexpectedEOF, objectstore.TruncatedResponseError{ReceivedBytes: 100}, objectstore.ErrThrottled, objectstore.ErrInternal} {
		f.failReads(logformat.FormatKey(5), failure)
		f.requireRevision(f.reference.Revision(), replay.Point{})
	}
	f.failReads(logformat.FormatKey(5), objectstore.ErrThrottled)
	assert.True(t, f.verifyBucket().IsWhole)
	f.failReads(logformat.FormatKey(5), objectstore.ErrInternal)
	_, err := (&inspect.Bucket{Source: f.Source}).Verify(t.Context(), t.TempDir())
	assert.ErrorIs(t, err, retry.ErrUnreadable)
}

func TestUnreadableCheckpointIsSkippedOnlyIfTheLogReplacesIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(2 * segmentSize)
	f.uploadCheckpoint()
	chunkKey := testassert.RequireOK(f.bucket.List(t.Context(), "checkpoints/data/", 1))(t)[0].Key
	countChunkReads := func() int {
		store := f.failReads(chunkKey, objectstore.ErrInternal)
		f.requireRevision(f.reference.Revision(), replay.Point{})
		return int(store.readCount.Load())
	}
	assert.Less(t, countChunkReads(), failedReadCount)
	require.NoError(t, f.bucket.Delete(t.Context(), logformat.FormatKey(3)))
	assert.Greater(t, countChunkReads(), failedReadCount)
	f.retireFirstSegment()
	assert.Greater(t, countChunkReads(), failedReadCount)
}
