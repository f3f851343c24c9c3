package move

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

const (
	// The entries of a group are read together, and confirmed by one check of the retirement records.
	groupLength = 32
	groupBytes  = 2 << 20
	// entryConcurrency bounds the entries in flight, and logCopier.window their bytes.
	entryConcurrency = 256
	// requestBytes count for each entry in that window, which thus also adapts to a host or a store that is limited in requests.
	requestBytes = 32 << 10
	// A step is complete before the next one begins. It bounds the work that is repeated after an interruption or a truncation.
	stepLength = 4096
	stepBytes  = 256 << 20
)

// logCopier copies the log and its retirement records. Each position below nextPosition is
// retired in the target, or has the source's decided object there, or is a gap that a checkpoint supersedes.
//
// It holds no pin, so a killed command leaves nothing in the source. A deleted position can be written
// again, so an object or a seal counts only if its segment is still not retired after the response.
type logCopier struct {
	source *replay.Source
	// target is the target's own prefix, on targetStore. Each of targetLogs gets every entry.
	target      *logstore.Store
	targetStore retry.Store
	targetLogs  []*logstore.Store
	window      *retry.TransferWindow
	progress    *progress

	nextPosition uint64
	// The retirement records below nextSegment are copied.
	nextSegment       uint64
	hasDeletedReserve bool
}

func (c *logCopier) getFirstPosition() uint64 {
	if c.source.Identity.IsSeeded {
		return c.source.Identity.GetFirstPosition() + 1 // The seed's own position has no entry.
	}
	return c.source.Identity.GetFirstPosition()
}

// skipCopied advances nextPosition past the work of an earlier command.
func (c *logCopier) skipCopied(ctx context.Context) error {
	c.nextPosition = c.getFirstPosition()
	// From the start of a long log, the listings below take minutes. They are needed until the seal, because an operator may have begun to delete the target.
	if c.source.SealPosition != 0 {
		c.nextPosition, c.nextSegment = max(c.nextPosition, c.source.Move.MinSealPosition), c.source.Move.CopiedSegmentCount
	}
	if err := c.skipRetired(ctx); err != nil {
		return err
	}
	resumePosition := uint64(logstore.MaxPosition)
	for _, targetLog := range c.targetLogs {
		position, err := findLastStep(ctx, targetLog, c.nextPosition)
		if err != nil {
			return err
		}
		resumePosition = min(resumePosition, position)
	}
	c.nextPosition = resumePosition
	return nil
}

// findLastStep returns a position, from first on, below which an earlier command has compared each object of targetLog with the source's.
// That command may have failed because an object of its last step differs, so a listing vouches only for the earlier steps.
func findLastStep(ctx context.Context, targetLog *logstore.Store, first uint64) (uint64, error) {
	var sizes []int64
	var byteCount int64
	err := targetLog.ScanPositions(ctx, first, logstore.MaxPosition, func(object logstore.ObjectInfo) bool {
		if object.Position != first+uint64(len(sizes)) {
			return false
		}
		sizes, byteCount = append(sizes, object.Size), byteCount+object.Size
		for len(sizes) > stepLength+logformat.ClaimWindow || byteCount-sizes[0] > stepBytes+objectstore.MaxObjectBytes {
			first, sizes, byteCount = first+1, sizes[1:], byteCount-sizes[0]
		}
		return true
	})
	return first, err
}

// skipRetired copies the new retirement records, and advances nextPosition past their segments.
func (c *logCopier) skipRetired(ctx context.Context) error {
	retiredCount, err := c.source.LogStore.CountRetiredSegments(ctx)
	firstPosition := retiredCount * c.target.SegmentSize()
	if err != nil || retiredCount <= c.nextSegment && firstPosition <= c.nextPosition {
		return err
	}
	if newest, err := c.source.Repository.FindNewestManifest(ctx); err != nil {
		return err
	} else if retiredCount > (newest.Position+1)/c.target.SegmentSize() {
		return fmt.Errorf("%w: no checkpoint lies above %s", errDamagedSource, logstore.FormatRetirementKey(retiredCount-1))
	}
	for c.nextSegment < retiredCount {
		copiedKeys, err := c.target.ListRetirementKeys(ctx, c.nextSegment)
		if err != nil {
			return err
		}
		count := min(retiredCount-c.nextSegment, logstore.PageSize)
		if err := scheduler.ForEach(ctx, scheduler.System{}, int(count), entryConcurrency, func(ctx context.Context, index int) error {
			if segment := c.nextSegment + uint64(index); copiedKeys[segment] == "" {
				return c.copyRetirementRecord(ctx, segment)
			}
			return nil
		}); err != nil {
			return err
		}
		c.nextSegment += count
	}
	c.nextPosition = max(c.nextPosition, firstPosition)
	return nil
}

// copyRetirementRecord writes an empty record if the source has none yet. Such a segment still has
// its entries there, but not in the target, where only its own record keeps a member from pinning it.
func (c *logCopier) copyRetirementRecord(ctx context.Context, segment uint64) error {
	body, err := c.source.LogStore.ReadRetirementRecord(ctx, segment)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	c.progress.addObject(len(body))
	_, err = c.targetStore.CreateIfVacant(ctx, logstore.FormatRetirementKey(segment), body)
	return err
}

// copyCommitted copies the log as far as the source's objects show it to be committed.
// It fails at a lost entry, which would otherwise be taken for the tail and sealed.
func (c *logCopier) copyCommitted(ctx context.Context) error {
	tail, err := c.source.FindTail(ctx, c.nextPosition-1)
	if err != nil {
		return err
	}
	return c.copyBelow(ctx, tail.Committed.Position+1)
}

// copyBelow advances nextPosition to end at least. All positions below end are committed.
func (c *logCopier) copyBelow(ctx context.Context, end uint64) error {
	for c.nextPosition < end {
		c.progress.remainingEntryCount.Store(end - c.nextPosition)
		groups, stepEnd, err := c.planStep(ctx, end)
		if err != nil {
			return err
		}
		concurrency := entryConcurrency * len(groups) / int(stepEnd-c.nextPosition)
		err = scheduler.ForEach(ctx, scheduler.System{}, len(groups), concurrency, func(ctx context.Context, index int) error {
			group := groups[index]
			return c.window.RunTransfer(ctx, group.byteCount+int64(group.count)*requestBytes, func() error { return c.copyGroup(ctx, group.first, group.count) })
		})
		if err == nil {
			c.nextPosition = stepEnd
		} else if err := c.skipIfTruncated(ctx, err); err != nil {
			return err
		}
	}
	c.progress.remainingEntryCount.Store(0)
	return nil
}

// entryGroup is count positions from first on, whose objects have byteCount bytes.
type entryGroup struct {
	first     uint64
	count     int
	byteCount int64
}

// planStep divides the positions from nextPosition up to stepEnd, which is at most end, into at least one group.
func (c *logCopier) planStep(ctx context.Context, end uint64) (groups []entryGroup, stepEnd uint64, err error) {
	sizes, err := c.listSizes(ctx, c.nextPosition, int(min(end-c.nextPosition, stepLength)))
	stepEnd, byteCount := c.nextPosition, int64(0)
	for _, size := range sizes {
		if byteCount >= stepBytes {
			break
		}
		if last := len(groups) - 1; last < 0 || groups[last].count == groupLength || groups[last].byteCount+size > groupBytes {
			groups = append(groups, entryGroup{first: stepEnd})
		}
		group := &groups[len(groups)-1]
		group.count, group.byteCount = group.count+1, group.byteCount+size
		stepEnd, byteCount = stepEnd+1, byteCount+size
	}
	return groups, stepEnd, err
}

// listSizes returns the sizes of the source's objects at count positions from first on. A vacant position has size 0.
func (c *logCopier) listSizes(ctx context.Context, first uint64, count int) ([]int64, error) {
	sizes := make([]int64, count)
	return sizes, c.source.LogStore.ScanPositions(ctx, first, first+uint64(count)-1, func(object logstore.ObjectInfo) bool {
		sizes[object.Position-first] = object.Size
		return true
	})
}

// skipIfTruncated returns cause, unless that is replay.ErrTruncated.
func (c *logCopier) skipIfTruncated(ctx context.Context, cause error) error {
	if errors.Is(cause, replay.ErrTruncated) {
		return c.skipRetired(ctx)
	}
	return cause
}

// copyGroup copies count committed positions.
func (c *logCopier) copyGroup(ctx context.Context, first uint64, count int) error {
	objects, err := collectObjects(ctx, first, count, c.source.LogStore.ReadEntry)
	if err == nil {
		err = c.checkRetained(ctx, first)
	}
	if err != nil {
		return err
	}
	var checkpointPosition uint64
	for index, object := range objects {
		position := first + uint64(index)
		if object.IsDecoded() || position <= checkpointPosition {
			continue
		}
		newest, err := c.source.Repository.FindNewestManifest(ctx)
		if err != nil {
			return err
		}
		if checkpointPosition = newest.Position; position > checkpointPosition {
			return newDamagedEntryError(position, object)
		}
		c.source.Store.Logger.Warn("the source's log has a gap below its newest checkpoint, which the target will have too", "key", logformat.FormatName(position))
	}
	return c.writeEntries(ctx, requestTimeout, first, objects)
}

func newDamagedEntryError(position uint64, object logstore.Object) error {
	return fmt.Errorf("%w: %s: %w", errDamagedSource, logformat.FormatName(position), object.Cause)
}

// collectObjects calls getObject for count positions at once. The results count only after checkRetained.
func collectObjects(ctx context.Context, first uint64, count int, getObject func(context.Context, uint64) (logstore.Object, error)) ([]logstore.Object, error) {
	objects := make([]logstore.Object, count)
	return objects, scheduler.ForEach(ctx, scheduler.System{}, count, count, func(ctx context.Context, index int) (err error) {
		objects[index], err = getObject(ctx, first+uint64(index))
		return err
	})
}

// checkRetained returns replay.ErrTruncated if first is retired. The retired segments are a prefix of the log, so it decides for all later positions.
func (c *logCopier) checkRetained(ctx context.Context, first uint64) error {
	isRetired, err := c.source.IsRetired(ctx, first)
	if isRetired {
		return replay.ErrTruncated
	}
	return err
}

// writeEntries copies the entries among objects, which start at position first.
func (c *logCopier) writeEntries(ctx context.Context, timeout time.Duration, first uint64, objects []logstore.Object) error {
	count := len(objects) * len(c.targetLogs)
	return scheduler.ForEach(ctx, scheduler.System{}, count, count, func(ctx context.Context, index int) error {
		offset, logIndex := index%len(objects), index/len(objects)
		if !objects[offset].IsDecoded() {
			return nil
		}
		err := c.targetLogs[logIndex].WithTimeout(timeout).CreateCopy(ctx, first+uint64(offset), objects[offset].Body)
		if err == nil && logIndex == 0 {
			c.progress.addObject(len(objects[offset].Body))
		}
		return err
	})
}
