package move

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// sealTimeout limits a first attempt while writes wait. It doubles on a slow link.
	sealTimeout       = 500 * time.Millisecond
	spacePollInterval = 2 * time.Second
	// largeEntryBytes bounds what a lost claim reads of its position, so that a window of them fits a slow link.
	largeEntryBytes = 64 << 10
	// maxPendingWindows are on their way to the target.
	maxPendingWindows = 8
)

// isLarge reports whether object stands for one with largeEntryBytes or more, which was not read.
func isLarge(object logstore.Object) bool { return object.Kind == 0 }

// sealAndCopy seals the source and copies the entries below the lowest seal, whose position is then nextPosition.
// It claims a whole window at once, because it would lose a race for the tail against the members.
func (c *logCopier) sealAndCopy(ctx context.Context, move cluster.Move) error {
	// An earlier command has sealed only once all lower windows were occupied.
	if err := c.copyBelow(ctx, max(c.source.SealPosition, logformat.ClaimWindow)-logformat.ClaimWindow); err != nil {
		return err
	}
	// The copy pauses at deferredPosition, the start of the first window with a large entry, until the seals have ended the writes.
	var deferredPosition uint64
	// The next window does not wait for the target, which may be slower than the members' store.
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(1 + maxPendingWindows)
	group.Go(func() error {
		for windowCount, isSealed := 1, false; !isSealed; windowCount++ {
			if windowCount%slowRoundWarningPeriod == 0 {
				c.source.Store.Logger.Warn("the seals have not reached the end of the log (run the command closer to the source, or reduce the writes)", "position", c.nextPosition)
			}
			var entries []logstore.Object
			var err error
			if entries, isSealed, err = c.claimWindow(groupContext, move); err != nil {
				if err := c.skipIfTruncated(groupContext, err); err != nil {
					return err
				}
				continue
			}
			if first := c.nextPosition; deferredPosition != 0 || slices.ContainsFunc(entries, isLarge) {
				deferredPosition = cmp.Or(deferredPosition, first)
			} else {
				group.Go(func() error { return c.writeWindow(groupContext, first, entries) })
			}
			c.nextPosition += uint64(len(entries))
		}
		return nil
	})
	if err := group.Wait(); err != nil || deferredPosition == 0 {
		return err
	}
	sealPosition := c.nextPosition
	c.nextPosition = deferredPosition
	return c.copyBelow(ctx, sealPosition)
}

// claimWindow returns the entries from nextPosition on, and whether the lowest seal follows them.
func (c *logCopier) claimWindow(ctx context.Context, move cluster.Move) (entries []logstore.Object, isSealed bool, err error) {
	objects, err := c.createSeals(ctx, move)
	if err != nil {
		return nil, false, err
	}
	index := slices.IndexFunc(objects, func(object logstore.Object) bool { return !object.IsDecoded() && !isLarge(object) })
	if index < 0 {
		return objects, false, nil
	}
	position := c.nextPosition + uint64(index)
	if objects[index].Kind == logstore.KindVacant { // The bucket is full. That matters only below the lowest seal.
		return objects[:index], false, c.freeSpace(ctx, position)
	}
	err = c.checkSeal(ctx, move, position, objects[index:])
	return objects[:index], err == nil, err
}

func (c *logCopier) writeWindow(ctx context.Context, first uint64, entries []logstore.Object) error {
	var byteCount int64
	for _, entry := range entries {
		byteCount += int64(len(entry.Body))
	}
	return c.window.RunTransfer(ctx, byteCount, func() error { return c.writeEntries(ctx, sealTimeout, first, entries) })
}

// freeSpace precedes another attempt to seal position. Members may have stopped at a higher seal, and then free nothing.
func (c *logCopier) freeSpace(ctx context.Context, position uint64) error {
	if c.hasDeletedReserve {
		c.source.Store.Logger.Warn("waiting for space for the seal in the source", "key", logformat.FormatName(position), "error", objectstore.ErrFull)
		return scheduler.System{}.Sleep(ctx, spacePollInterval)
	}
	c.hasDeletedReserve = true
	return retention.DeleteReserve(ctx, c.source.Store.Store)
}

func (c *logCopier) createSeals(ctx context.Context, move cluster.Move) ([]logstore.Object, error) {
	source := c.source.LogStore.WithTimeout(sealTimeout)
	// Otherwise each of the concurrent PUTs would send its own check.
	if err := source.CheckIdentity(ctx); err != nil {
		return nil, err
	}
	return c.collectObjects(ctx, c.nextPosition, logformat.ClaimWindow, func(ctx context.Context, position uint64) (logstore.Object, error) {
		return source.CreateSeal(ctx, move, position, largeEntryBytes)
	})
}

// checkSeal returns nil if objects, which start at position, start with a seal that has not taken the position of a lost entry.
func (c *logCopier) checkSeal(ctx context.Context, move cluster.Move, position uint64, objects []logstore.Object) error {
	if !objects[0].IsSealOf(move) {
		return newDamagedEntryError(position, objects[0])
	}
	sizes := make([]int64, len(objects))
	if slices.ContainsFunc(objects, isLarge) {
		var err error
		if sizes, err = c.listSizes(ctx, position, len(objects)); err != nil {
			return err
		}
	}
	return scheduler.ForEach(ctx, scheduler.System{}, len(objects), len(objects), func(ctx context.Context, index int) (err error) {
		object := objects[index]
		if isLarge(object) {
			err = c.window.RunTransfer(ctx, sizes[index], func() (err error) {
				object, err = c.source.LogStore.ReadEntry(ctx, position+uint64(index))
				return err
			})
		}
		if object.IsDecoded() && object.Entry.GetProvenPosition() >= position {
			return fmt.Errorf("%w: %s was vacant, but %s shows that it was committed",
				errDamagedSource, logformat.FormatName(position), logformat.FormatName(object.Entry.Position))
		}
		return err
	})
}
