package maintenance

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// planWindow never starts the window at a checkpoint whose snapshot has an unknown date.
func (c *Collector) planWindow(current catalog.Catalog) catalog.WindowPlan {
	return c.planWindowAssuming(current, math.MaxInt64)
}

// planWindowAssuming uses defaultDate for the checkpoints that snapshotDates lacks.
// A checkpoint precedes the window only if the age clock agrees with the dates.
func (c *Collector) planWindowAssuming(current catalog.Catalog, defaultDate int64) catalog.WindowPlan {
	end := c.getWindowEnd()
	current = current.WithSnapshotDates(func(id uint64) int64 {
		date, isKnown := c.snapshotDates[id]
		if !isKnown {
			date = defaultDate
		}
		return max(date, end.Add(-c.config.MeasureCheckpointAge(id)).UnixMilli())
	})
	return current.PlanWindow(c.config.Machine.Settings().RecoveryWindow, end)
}

// getWindowEnd returns the earlier of the store's time and the host's, because a deletion cannot be undone.
func (c *Collector) getWindowEnd() time.Time {
	return c.config.Clock.EstimateTime().Add(-max(c.config.Clock.GetDateLead(), 0))
}

// loadSnapshotDates reads manifests until that of the checkpoint at the start of the window is known.
func (c *Collector) loadSnapshotDates(ctx context.Context) error {
	current := c.config.Log.GetCatalog()
	maps.DeleteFunc(c.snapshotDates, func(id uint64, _ int64) bool { return !current.Contains(id) && !current.IsRetained(id) })
	for {
		id := c.planWindowAssuming(current, 0).BaseID
		if _, isKnown := c.snapshotDates[id]; isKnown || id == 0 {
			return nil
		}
		manifest, err := c.config.Repository.ReadRetainedManifest(ctx, id)
		if errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, retry.ErrUnreadable) {
			manifest.MaxDate = math.MaxInt64
		} else if err != nil {
			return err
		}
		c.snapshotDates[id] = manifest.MaxDate
		// A HostDate in the future comes from a wrong clock, and must not stop truncation.
		if manifest.HostDate <= c.getWindowEnd().Add(objectstore.MaxClockStep).UnixMilli() {
			c.snapshotDates[id] = max(manifest.MaxDate, manifest.HostDate)
		}
	}
}
