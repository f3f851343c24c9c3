package logstore

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// smallPutTimeout is short, because a collector waits for the slowest of its PUTs.
	smallPutTimeout      = time.Second
	tombstoneConcurrency = 32
)

// DeleteEntries makes positions vacant. Their segments must be retired and have no pin.
// It leaves the entries that the store refuses to delete to a sweep.
func (s *Store) DeleteEntries(ctx context.Context, positions []uint64) error {
	keys := make([]string, len(positions))
	for index, position := range positions {
		keys[index] = logformat.FormatKey(position)
	}
	return s.getGuardedBucket(s.bucket.Timeout).DeleteGarbage(ctx, keys, s.replaceUndeletable)
}

// replaceUndeletable makes one attempt to write each tombstone. MinIO cannot delete an object with damaged metadata, but can replace it.
func (s *Store) replaceUndeletable(ctx context.Context, keys []string) {
	tasks, store := s.bucket.Scheduler, s.GuardMutations(s.bucket.Store)
	_ = scheduler.ForEach(ctx, tasks, len(keys), tombstoneConcurrency, func(ctx context.Context, index int) error {
		ctx, cancel := tasks.WithTimeout(ctx, smallPutTimeout)
		defer cancel()
		_ = store.Put(ctx, keys[index], nil) // The next DELETE shows the result.
		return nil
	})
}

// WriteTombstones overwrites positions with empty objects, which keep them occupied. Their segments must be retired.
// It may return objectstore.ErrFull.
func (s *Store) WriteTombstones(ctx context.Context, positions []uint64) error {
	bucket := s.getGuardedBucket(smallPutTimeout)
	return scheduler.ForEach(ctx, bucket.Scheduler, len(positions), tombstoneConcurrency, func(ctx context.Context, index int) error {
		return bucket.PutUnlessFull(ctx, logformat.FormatKey(positions[index]), nil)
	})
}
