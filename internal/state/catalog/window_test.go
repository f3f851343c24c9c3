package catalog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// advanceWindow adds a checkpoint at now, and retains, drops and releases as a collector does.
func advanceWindow(t *testing.T, catalog *Catalog, window time.Duration, now time.Time) WindowPlan {
	id := catalog.LastID + 1
	for _, kind := range []Kind{Start, Publish, Verify} {
		require.True(t, catalog.Apply(Operation{Kind: kind, ID: id, Position: 10 * id}, now.UnixMilli()))
	}
	plan := catalog.PlanWindow(window, now)
	for _, verified := range catalog.Verified {
		if plan.Needs(verified.ID) {
			catalog.Apply(Operation{Kind: Retain, ID: verified.ID}, 0)
		}
		catalog.Apply(Operation{Kind: Drop, ID: verified.ID}, 0)
	}
	for _, retained := range catalog.Retained {
		if !plan.Needs(retained.ID) {
			require.True(t, catalog.Apply(Operation{Kind: Release, ID: retained.ID}, 0))
		}
	}
	return plan
}

func TestWindowKeepsCheckpointBeforeItsStartAndBoundsTheRest(t *testing.T) {
	const interval = time.Minute
	for window, maxStride := range map[time.Duration]uint64{time.Hour: minRetainedStride, 24 * time.Hour: minRetainedStride, 72 * time.Hour: 4 * minRetainedStride} {
		var catalog Catalog
		startTime := time.UnixMilli(1e12)
		for now := startTime; now.Sub(startTime) < window+window/4; now = now.Add(interval) {
			plan := advanceWindow(t, &catalog, window, now)
			require.LessOrEqual(t, len(catalog.Retained), maxRetainedCount)
			if now.Sub(startTime) < window {
				require.Zero(t, plan.Floor, "the window starts with the empty state")
			} else if plan.Floor != 0 {
				oldest := catalog.Retained[0]
				require.Equal(t, oldest.Position, plan.Floor)
				age := now.Sub(time.UnixMilli(oldest.StartedAt))
				require.True(t, age >= window && age <= window+maxSnapshotDelay+time.Duration(maxStride)*interval, "age %v", age)
			}
		}
		assert.Greater(t, catalog.Retained[0].ID, uint64(1))
		for index, retained := range catalog.Retained[1:] {
			assert.LessOrEqual(t, retained.ID-catalog.Retained[index].ID, maxStride)
		}

		plan := advanceWindow(t, &catalog, 0, startTime)
		assert.Empty(t, catalog.Retained)
		assert.EqualValues(t, uint64(math.MaxUint64), plan.Floor)
		assert.EqualValues(t, formatVersion, catalog.Encode()[0], "the format of release 0.1.2")
	}
}
