package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

const (
	// sealTimeout limits a first attempt while writes wait. It doubles on a slow link.
	sealTimeout       = 500 * time.Millisecond
	spacePollInterval = 2 * time.Second
	// maxIdentityAge lets several windows share a check of the source, so that the seals outrun the members.
	maxIdentityAge = time.Second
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
	var deferred deferredCopy
	// The next window waits neither for the target, which may be slower than the members' store, nor for the retirement records.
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
			first := c.nextPosition
			group.Go(func() error { return c.writeWindow(groupContext, first, entries, &deferred) })
			c.nextPosition += uint64(len(entries))
		}
		return nil
	})
	if err := group.Wait(); err != nil || deferred.position == 0 {
		return err
	}
	sealPosition := c.nextPosition
	c.nextPosition = deferred.position
	return c.copyBelow(ctx, sealPosition)
}

// deferredCopy is the part of the log that is copied once the seals have ended the writes.
type deferredCopy struct {
	mutex sync.Mutex
	// position is the start of the lowest window that has a large entry or was truncated, or 0.
	position uint64
}

// isDeferred reports whether the window at first is deferred, which it must be if isRequired.
func (d *deferredCopy) isDeferred(first uint64, isRequired bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isRequired {
		d.position = min(cmp.Or(d.position, first), first)
	}
	return d.position != 0 && d.position <= first
}

// claimWindow returns the entries from nextPosition on, and whether the lowest seal follows them. If they fill the window, they may be truncated.
func (c *logCopier) claimWindow(ctx context.Context, move cluster.Move) (entries []logstore.Object, isSealed bool, err error) {
	objects, err := c.createSeals(ctx, move)
	if err != nil {
		return nil, false, err
	}
	index := slices.IndexFunc(objects, func(object logstore.Object) bool { return !object.IsDecoded() && !isLarge(object) })
	if index < 0 {
		return objects, false, nil
	}
	if err := c.checkRetained(ctx, c.nextPosition); err != nil {
		return nil, false, err
	}
	position := c.nextPosition + uint64(index)
	if objects[index].Kind == logstore.KindVacant { // The bucket is full. That matters only below the lowest seal.
		return objects[:index], false, c.freeSpace(ctx, position)
	}
	err = c.checkSeal(ctx, move, position, objects[index:])
	return objects[:index], err == nil, err
}

// writeWindow copies a result of claimWindow, or leaves it to deferred.
func (c *logCopier) writeWindow(ctx context.Context, first uint64, entries []logstore.Object, deferred *deferredCopy) error {
	if deferred.isDeferred(first, slices.ContainsFunc(entries, isLarge)) {
		return nil
	}
	if len(entries) == logformat.ClaimWindow {
		if err := c.checkRetained(ctx, first); deferred.isDeferred(first, errors.Is(err, replay.ErrTruncated)) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return scheduler.ForEach(ctx, scheduler.System{}, len(entries), len(entries), func(ctx context.Context, index int) error {
		return c.window.RunTransfer(ctx, int64(len(entries[index].Body))+requestBytes, func() error {
			return c.writeEntries(ctx, sealTimeout, first+uint64(index), entries[index:index+1])
		})
	})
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
	if err := source.WaitForIdentity(ctx, scheduler.System{}.Now()-maxIdentityAge); err != nil {
		return nil, err
	}
	return collectObjects(ctx, c.nextPosition, logformat.ClaimWindow, func(ctx context.Context, position uint64) (logstore.Object, error) {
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
