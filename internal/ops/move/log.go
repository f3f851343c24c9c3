package move

import (
	"context"
	"errors"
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
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

const (
	// The entries of a group are read together, and confirmed by one check of the retirement records.
	groupLength      = 32
	groupConcurrency = 8
	// groupsPerStep bounds the work that is repeated after truncation has overtaken the copy.
	groupsPerStep = 128
	// sealTimeout limits a first attempt while writes wait. It doubles on a slow link.
	sealTimeout       = 500 * time.Millisecond
	spacePollInterval = 2 * time.Second
)

// logCopier copies the log and its retirement records. Each position below nextPosition is
// retired in the target, or has the source's decided object there, or is a gap that a checkpoint supersedes.
//
// It holds no pin, so a killed command leaves nothing in the source. A deleted position can be written
// again, so an object or a seal counts only if its segment is still not retired after the response.
type logCopier struct {
	source      *replay.Source
	target      *logstore.Store
	targetStore retry.Store
	progress    *progress

	nextPosition uint64
	// The retirement records below nextSegment are copied.
	nextSegment       uint64
	hasDeletedReserve bool
}

// skipCopied advances nextPosition past the work of an earlier command.
func (c *logCopier) skipCopied(ctx context.Context) error {
	c.nextPosition = c.source.Identity.GetFirstPosition()
	if c.source.Identity.IsSeeded {
		c.nextPosition++ // The seed's own position has no entry.
	}
	// From the start of a long log, the listings below take minutes, and writes may be waiting.
	c.nextPosition, c.nextSegment = max(c.nextPosition, c.source.Move.MinSealPosition), c.source.Move.CopiedSegmentCount
	if err := c.skipRetired(ctx); err != nil {
		return err
	}
	// The last entry is copied again, which fails if the earlier command read a diverged copy of the source.
	expected := c.nextPosition
	return c.target.ScanPositions(ctx, expected, logstore.MaxPosition, func(object logstore.ObjectInfo) bool {
		if object.Position != expected {
			return false
		}
		c.nextPosition, expected = expected, expected+1
		return true
	})
}

// skipRetired copies the new retirement records, and advances nextPosition past their segments.
func (c *logCopier) skipRetired(ctx context.Context) error {
	retiredCount, err := c.source.LogStore.CountRetiredSegments(ctx)
	if err != nil || retiredCount <= c.nextSegment {
		return err
	}
	firstPosition := retiredCount * c.target.SegmentSize()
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
		if err := scheduler.ForEach(ctx, scheduler.System{}, int(count), groupLength*groupConcurrency, func(ctx context.Context, index int) error {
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
	for end := tail.Committed.Position + 1; c.nextPosition < end; {
		c.progress.remainingEntryCount.Store(end - c.nextPosition)
		stepEnd := min(end, c.nextPosition+groupsPerStep*groupLength)
		groupCount := int((stepEnd - c.nextPosition + groupLength - 1) / groupLength)
		err := scheduler.ForEach(ctx, scheduler.System{}, groupCount, groupConcurrency, func(ctx context.Context, index int) error {
			first := c.nextPosition + uint64(index)*groupLength
			return c.copyGroup(ctx, first, int(min(stepEnd-first, groupLength)))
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

// skipIfTruncated returns cause, unless that is replay.ErrTruncated.
func (c *logCopier) skipIfTruncated(ctx context.Context, cause error) error {
	if errors.Is(cause, replay.ErrTruncated) {
		return c.skipRetired(ctx)
	}
	return cause
}

// copyGroup copies count committed positions.
func (c *logCopier) copyGroup(ctx context.Context, first uint64, count int) error {
	objects, err := c.collectObjects(ctx, first, count, c.source.LogStore.ReadEntry)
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
	return c.writeEntries(ctx, c.target, first, objects)
}

func newDamagedEntryError(position uint64, object logstore.Object) error {
	return fmt.Errorf("%w: %s: %w", errDamagedSource, logformat.FormatName(position), object.Cause)
}

// collectObjects calls getObject for count positions at once. It returns replay.ErrTruncated if the results do not count.
func (c *logCopier) collectObjects(ctx context.Context, first uint64, count int, getObject func(context.Context, uint64) (logstore.Object, error)) ([]logstore.Object, error) {
	objects := make([]logstore.Object, count)
	if err := scheduler.ForEach(ctx, scheduler.System{}, count, count, func(ctx context.Context, index int) (err error) {
		objects[index], err = getObject(ctx, first+uint64(index))
		return err
	}); err != nil {
		return nil, err
	}
	// The retired segments are a prefix of the log, so the first position decides for all.
	isRetired, err := c.source.IsRetired(ctx, first)
	if isRetired {
		return nil, replay.ErrTruncated
	}
	return objects, err
}

// writeEntries copies the entries among objects, which start at position first.
func (c *logCopier) writeEntries(ctx context.Context, target *logstore.Store, first uint64, objects []logstore.Object) error {
	return scheduler.ForEach(ctx, scheduler.System{}, len(objects), len(objects), func(ctx context.Context, index int) error {
		if !objects[index].IsDecoded() {
			return nil
		}
		c.progress.addObject(len(objects[index].Body))
		return target.CreateCopy(ctx, first+uint64(index), objects[index].Body)
	})
}

// sealAndCopy seals the source and copies the entries below the lowest seal, whose position is then nextPosition.
// It claims a whole window at once, because it would lose a race for the tail against the members.
func (c *logCopier) sealAndCopy(ctx context.Context, move cluster.Move) error {
	// The next window does not wait for the target, which may be slower than the members' store.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + groupConcurrency)
	group.Go(func() error {
		for windowCount, isSealed := 1, false; !isSealed; windowCount++ {
			if windowCount%slowRoundWarningPeriod == 0 {
				c.source.Store.Logger.Warn("the seals have not reached the end of the log (run the command closer to the source, or reduce the writes)", "position", c.nextPosition)
			}
			objects, err := c.createSeals(ctx, move)
			if err != nil {
				if err := c.skipIfTruncated(ctx, err); err != nil {
					return err
				}
				continue
			}
			first := c.nextPosition
			if index := slices.IndexFunc(objects, func(object logstore.Object) bool { return !object.IsDecoded() }); index >= 0 && objects[index].Kind == logstore.KindVacant {
				// The bucket is full. That matters only below the lowest seal.
				if err := c.freeSpace(ctx, first+uint64(index)); err != nil {
					return err
				}
				objects = objects[:index]
			} else if index >= 0 {
				if err := checkSeal(move, first+uint64(index), objects[index:]); err != nil {
					return err
				}
				objects, isSealed = objects[:index], true
			}
			group.Go(func() error { return c.writeEntries(ctx, c.target.WithTimeout(sealTimeout), first, objects) })
			c.nextPosition += uint64(len(objects))
		}
		return nil
	})
	return group.Wait()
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
		return source.CreateSeal(ctx, move, position)
	})
}

// checkSeal returns nil if objects, which start at position, start with a seal that has not taken the position of a lost entry.
func checkSeal(move cluster.Move, position uint64, objects []logstore.Object) error {
	if !objects[0].IsSealOf(move) {
		return newDamagedEntryError(position, objects[0])
	}
	for _, object := range objects {
		if object.IsDecoded() && object.Entry.GetProvenPosition() >= position {
			return fmt.Errorf("%w: %s was vacant, but %s shows that it was committed",
				errDamagedSource, logformat.FormatName(position), logformat.FormatName(object.Entry.Position))
		}
	}
	return nil
}
