package logstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// smallPutTimeout is short, because a collector waits for the slowest of its PUTs.
	smallPutTimeout      = time.Second
	tombstoneConcurrency = 32
	maxDeleteFailures    = 5
)

// DeleteEntries makes positions vacant. Their segments must be retired and have no pin.
//
// If a DELETE keeps failing, it writes tombstones and deletes those.
// MinIO cannot delete an object with damaged metadata, but can replace it.
func (s *Store) DeleteEntries(ctx context.Context, positions []uint64) error {
	bucket := s.getGuardedBucket(s.bucket.Timeout)
	for page := range slices.Chunk(positions, PageSize) {
		keys := make([]string, len(page))
		for index, position := range page {
			keys[index] = logformat.FormatKey(position)
		}
		failureCount := 0
		err := bucket.Do(ctx, keys[0], func(ctx context.Context) error {
			err := bucket.Store.Delete(ctx, keys...)
			if errors.Is(err, objectstore.ErrInternal) {
				if failureCount++; failureCount == maxDeleteFailures {
					return nil
				}
			}
			return err
		})
		if failureCount == maxDeleteFailures {
			if err = s.WriteTombstones(ctx, page); err == nil {
				err = bucket.Delete(ctx, keys...)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteTombstones overwrites positions with empty objects, which keep them occupied. Their segments must be retired.
func (s *Store) WriteTombstones(ctx context.Context, positions []uint64) error {
	bucket := s.getGuardedBucket(smallPutTimeout)
	return scheduler.ForEach(ctx, bucket.Scheduler, len(positions), tombstoneConcurrency, func(ctx context.Context, index int) error {
		return bucket.Put(ctx, logformat.FormatKey(positions[index]), nil)
	})
}
