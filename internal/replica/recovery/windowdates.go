package recovery

import (
	"context"
	"errors"
	"maps"
	"math"

	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// planWindow never starts the window at a checkpoint whose snapshot has an unknown date.
func (c *collection) planWindow(current catalog.Catalog) catalog.WindowPlan {
	return c.planWindowAssuming(current, math.MaxInt64)
}

// planWindowAssuming uses defaultDate for the checkpoints that snapshotDates lacks.
func (c *collection) planWindowAssuming(current catalog.Catalog, defaultDate int64) catalog.WindowPlan {
	current = current.WithSnapshotDates(func(id uint64) int64 {
		if date, isKnown := c.snapshotDates[id]; isKnown {
			return date
		}
		return defaultDate
	})
	// A deletion cannot be undone, so the store's clock and the host's must both allow it.
	now := c.config.Store.EstimateTime()
	return current.PlanWindow(c.machine.Settings().RecoveryWindow, now.Add(-c.config.Store.GetDateLead()))
}

// loadSnapshotDates reads manifests until that of the checkpoint at the start of the window is known.
func (c *collection) loadSnapshotDates(ctx context.Context) error {
	current := c.log.GetCatalog()
	maps.DeleteFunc(c.snapshotDates, func(id uint64, _ int64) bool { return !current.Contains(id) && !current.IsRetained(id) })
	for {
		id := c.planWindowAssuming(current, 0).BaseID
		if _, isKnown := c.snapshotDates[id]; isKnown || id == 0 {
			return nil
		}
		manifest, err := c.repository.ReadRetainedManifest(ctx, id)
		if errors.Is(err, checkpoint.ErrDamaged) {
			manifest.MaxDate = math.MaxInt64
		} else if err != nil {
			return err
		}
		c.snapshotDates[id] = manifest.MaxDate
	}
}
