package move

import (
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// The target may be a prefix or a log store that the cluster has left. The seals and the void claims of that time lie below
// the end of the source's origin window. Their PUTs may still be on their way, and release 0.4 did not require their deletion.
// They would take effect in the target, unless it has the source's entries at all of those positions.

// getOriginWindow returns the positions from first up to end, which are none unless a move has created the source.
func (c *logCopier) getOriginWindow() (first, end uint64) {
	origin := c.source.Identity.Origin
	if origin.MoveID == 0 {
		return 0, 0
	}
	return origin.SealPosition, origin.SealPosition + logformat.ClaimWindow
}

// fillOriginWindow pads the source's log with empty entries, as a member fills a hole, and copies the window.
// It follows copyCommitted, which fails at a lost entry, and precedes the decision.
func (c *logCopier) fillOriginWindow(ctx context.Context) error {
	first, end := c.getOriginWindow()
	if first = max(first, c.nextPosition); first < end {
		err := scheduler.ForEach(ctx, scheduler.System{}, int(end-first), logformat.ClaimWindow, func(ctx context.Context, index int) error {
			return c.source.LogStore.CreateEmptyEntry(ctx, first+uint64(index), first-1)
		})
		if errors.Is(err, objectstore.ErrFull) {
			// The seal needs the space of the reserve, and the move may be the only way out of this bucket.
			c.source.Store.Logger.Warn("the source is full, so a delayed request of the previous move could still reach an earlier prefix of the cluster", "error", err)
			return c.compareOriginWindow(ctx)
		} else if err != nil {
			return err
		}
	}
	return c.copyOriginWindow(ctx, end)
}

// copyOriginWindow copies the window below end, also if an earlier command seems to have done so.
func (c *logCopier) copyOriginWindow(ctx context.Context, end uint64) error {
	nextPosition := c.nextPosition
	first, _ := c.getOriginWindow()
	c.nextPosition = min(max(first, c.nextSegment*c.target.SegmentSize()), nextPosition) // The log stores of retired segments may be gone.
	err := c.copyBelow(ctx, end)
	c.nextPosition = max(c.nextPosition, nextPosition)
	return c.addOriginAdvice(err)
}

// compareOriginWindow is for a log that cannot be padded. The target must have nothing in the window from nextPosition on.
func (c *logCopier) compareOriginWindow(ctx context.Context) error {
	_, end := c.getOriginWindow()
	if err := c.copyOriginWindow(ctx, min(end, c.nextPosition)); err != nil || c.nextPosition >= end {
		return err
	}
	for _, targetLog := range c.targetLogs {
		var surplusErr error
		if err := targetLog.ScanPositions(ctx, c.nextPosition, end-1, func(object logstore.ObjectInfo) bool {
			surplusErr = fmt.Errorf("%s of the target lies above the source's log: %w", logformat.FormatName(object.Position), objectstore.ErrExists)
			return false
		}); err != nil {
			return err
		} else if surplusErr != nil {
			return c.addOriginAdvice(surplusErr)
		}
	}
	return nil
}

func (c *logCopier) addOriginAdvice(err error) error {
	if !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	first, end := c.getOriginWindow()
	return fmt.Errorf("%w (it is left from before the previous move; unless another `tailrace move` runs, delete %s through %s of the target or of its log stores, and repeat the command)",
		err, logformat.FormatName(first), logformat.FormatName(end-1))
}
