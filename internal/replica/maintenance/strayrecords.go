package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
)

// verificationSearchConcurrency bounds the entries that checkNoLaterCheckpoint holds in memory.
const verificationSearchConcurrency = 8

var errLaterCheckpointPossible = errors.New("the log does not rule out a later checkpoint")

// StrayRecordCleaner deletes a retirement record only if the log itself shows that it is stray. It keeps no state.
type StrayRecordCleaner struct {
	Scheduler     scheduler.Scheduler
	Logger        *slog.Logger
	Store         retry.Store
	LogStore      *logstore.Store
	Repository    *checkpoint.Repository
	Pins          *retention.Pins
	FirstPosition uint64
	DecodeEntry   func(logformat.Entry) (state.Entry, error)
}

// DeleteStrayRecords deletes the retirement markers that no collector of this log has written, such as one from a copy
// of the prefix or from a deleted cluster. The markers are listed first, because a true one follows a checkpoint above its segment.
func (c *StrayRecordCleaner) DeleteStrayRecords(ctx context.Context) error {
	newest, err := c.Repository.FindNewestManifest(ctx)
	if err != nil {
		return err
	}
	segmentSize := c.LogStore.SegmentSize()
	firstSegment := max(newest.Position+1, c.FirstPosition) / segmentSize
	listedKeys, err := c.LogStore.ListRetirementKeys(ctx, max(firstSegment, 1)-1)
	recordKeys := maps.Clone(listedKeys)
	maps.DeleteFunc(recordKeys, func(segment uint64, _ string) bool { return segment < firstSegment })
	if err != nil || len(recordKeys) == 0 {
		return err
	}
	lastPosition := newest.Position
	if err := c.LogStore.ScanPositions(ctx, lastPosition+1, logstore.MaxPosition, func(object logstore.ObjectInfo) bool {
		if !object.IsTombstone() {
			lastPosition = object.Position
		}
		return true
	}); err != nil {
		return err
	}
	// GETs confirm that the listing ends at the tail, and not in a truncated segment.
	if isOccupied, err := c.LogStore.IsOccupied(ctx, lastPosition+1); err != nil || isOccupied {
		return err
	}
	lastSegment := lastPosition / segmentSize
	if isRetired, err := c.Pins.ConfirmRetirement(ctx, lastSegment, segmentSize); err != nil || isRetired {
		return err
	}
	// True markers are consecutive from segment 0. In an incomplete copy they are the only evidence that later entries were lost.
	for segment := range recordKeys {
		if segment <= lastSegment && (segment == 0 || listedKeys[segment-1] != "") {
			return nil
		}
	}
	if slices.Min(slices.Collect(maps.Keys(recordKeys))) <= lastSegment {
		if err := c.checkNoLaterCheckpoint(ctx, newest, lastPosition); errors.Is(err, errLaterCheckpointPossible) {
			maps.DeleteFunc(recordKeys, func(segment uint64, _ string) bool { return segment <= lastSegment })
		} else if err != nil {
			return err
		}
	}
	if newest, err = c.Repository.FindNewestManifest(ctx); err != nil || newest.Position > lastPosition {
		return err
	}
	keys := slices.Sorted(maps.Values(recordKeys))
	if len(keys) > 0 {
		c.Logger.Error("deleting retirement markers that no checkpoint justifies (check what else writes to this prefix)",
			"first_key", keys[0], "marker_count", len(keys), "last_position", lastPosition)
	}
	return c.Store.Delete(ctx, keys...)
}

// checkNoLaterCheckpoint returns errLaterCheckpointPossible unless the log is whole from newest to its end at
// lastPosition, and verifies no later checkpoint. A listing that omits checkpoints cannot imitate that evidence.
func (c *StrayRecordCleaner) checkNoLaterCheckpoint(ctx context.Context, newest checkpoint.Manifest, lastPosition uint64) error {
	// A DELETE of several segments may have removed the next one first.
	if isRetired, err := c.Pins.ConfirmRetirement(ctx, (lastPosition+1)/c.LogStore.SegmentSize(), c.LogStore.SegmentSize()); err != nil {
		return err
	} else if isRetired {
		return errLaterCheckpointPossible
	}
	return scheduler.ForEach(ctx, c.Scheduler, int(lastPosition-newest.Position), verificationSearchConcurrency, func(ctx context.Context, index int) error {
		object, err := c.LogStore.ReadEntry(ctx, newest.Position+1+uint64(index))
		if err == nil && (!object.IsDecoded() || c.mayVerifyCheckpointAbove(object.Entry, newest.ID)) {
			return errLaterCheckpointPossible
		}
		return err
	})
}

func (c *StrayRecordCleaner) mayVerifyCheckpointAbove(entry logformat.Entry, checkpointID uint64) bool {
	decoded, err := c.DecodeEntry(entry)
	for _, batch := range decoded.Batches {
		commands := batch.Commands
		if batch.LoadCommands != nil && err == nil {
			commands, err = batch.LoadCommands()
		}
		if slices.ContainsFunc(commands, func(current command.Command) bool {
			return current.Checkpoint != nil && current.Checkpoint.Kind == catalog.Verify && current.Checkpoint.ID > checkpointID
		}) {
			return true
		}
	}
	return err != nil
}
