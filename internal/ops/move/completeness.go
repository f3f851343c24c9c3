package move

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// An operator who gives up a move may have begun to delete its target. Such a deletion can take
// long to reach the reservation, and meanwhile removes objects that this command counts as copied.

// confirmCopies returns nil if the target still has everything that counts as copied.
func confirmCopies(ctx context.Context, log *logCopier, checkpoints *checkpoint.Transfer) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return newDeletionError(checkpoints.FindDeletedKey(ctx)) })
	for _, targetLog := range log.targetLogs {
		group.Go(func() error { return newDeletionError(log.findDeletedKey(ctx, targetLog)) })
	}
	return group.Wait()
}

func newDeletionError(key string, err error) error {
	if err != nil || key == "" {
		return err
	}
	return fmt.Errorf("%s was deleted from the target or its log stores during the copy, so this command has sealed nothing (repeat it once that deletion has ended)", key)
}

// findDeletedKey returns the key of an entry below nextPosition that targetLog needs and lacks, or "".
func (c *logCopier) findDeletedKey(ctx context.Context, targetLog *logstore.Store) (string, error) {
	position := max(c.getFirstPosition(), c.nextSegment*c.target.SegmentSize())
	for position < c.nextPosition {
		if err := targetLog.ScanPositions(ctx, position, c.nextPosition-1, func(object logstore.ObjectInfo) bool {
			if object.Position != position {
				return false
			}
			position++
			return true
		}); err != nil || position == c.nextPosition {
			return "", err
		}
		// The source may have the same gap.
		nextEntry := c.nextPosition
		if err := c.source.LogStore.ScanPositions(ctx, position, c.nextPosition-1, func(object logstore.ObjectInfo) bool {
			nextEntry = object.Position
			return false
		}); err != nil {
			return "", err
		} else if nextEntry > position {
			position = nextEntry
			continue
		}
		if isDeleted, err := c.isCopyDeleted(ctx, targetLog, position); err != nil || isDeleted {
			return logformat.FormatName(position), err
		}
		position++
	}
	return "", nil
}

func (c *logCopier) isCopyDeleted(ctx context.Context, targetLog *logstore.Store, position uint64) (bool, error) {
	if isOccupied, err := targetLog.IsOccupied(ctx, position); err != nil || isOccupied {
		return false, err
	}
	object, err := c.source.LogStore.ReadEntry(ctx, position)
	if err != nil || !object.IsDecoded() {
		return false, err
	}
	// A late PUT may have filled a gap after its truncation.
	if err = c.checkRetained(ctx, position); errors.Is(err, replay.ErrTruncated) {
		return false, nil
	}
	return err == nil, err
}
