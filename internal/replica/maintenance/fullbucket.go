package maintenance

import (
	"context"
	"errors"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// This file lets the Collector free a full bucket, in which the log cannot commit. See journal/deployed-stores.md.

// spaceAwareLog gives up a proposal with objectstore.ErrFull. It may still commit later, as after a crash.
type spaceAwareLog struct {
	checkpoint.Log
	config CollectorConfig
}

func (l spaceAwareLog) ProposeOperation(parent context.Context, operation catalog.Operation) error {
	if l.config.LogStore.IsBucketFull() {
		return objectstore.ErrFull
	}
	ctx, cancel := l.config.Scheduler.WithCancel(parent)
	defer cancel()
	l.config.Scheduler.Go(func() {
		for l.config.Scheduler.Sleep(ctx, l.config.PollInterval) == nil {
			if l.config.LogStore.IsBucketFull() {
				cancel()
			}
		}
	})
	err := l.Log.ProposeOperation(ctx, operation)
	if err != nil && ctx.Err() != nil && parent.Err() == nil {
		return objectstore.ErrFull
	}
	return err
}

// assumeReleases returns current as it would be after its due Release operations. Deleting those checkpoints needs no write,
// which matters if the store refuses even the retirement records. Until the commit, readers see them as released or damaged.
func (c *Collector) assumeReleases(current catalog.Catalog) catalog.Catalog {
	for _, release := range findReleases(current, c.planWindow(current)) {
		current.Apply(release, 0)
	}
	return current
}

// limitFloorToCatalog keeps the log above each verified checkpoint, because no Drop can commit.
func limitFloorToCatalog(floor uint64, current catalog.Catalog) uint64 {
	if index := slices.IndexFunc(current.Verified, func(verified catalog.Checkpoint) bool { return !verified.IsDamaged }); index >= 0 {
		return min(floor, current.Verified[index].Position)
	}
	return floor
}

func ignoreFull(err error) error {
	if errors.Is(err, objectstore.ErrFull) {
		return nil
	}
	return err
}
