package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minRetainedStride keeps every fourth checkpoint. Checkpoints are due by the size of the
	// log, so this bounds a replay. It is even, so that the retained ones share a lineage's files.
	minRetainedStride = 4
	// maxRetainedCount covers a day of the reference load. Beyond it the stride doubles.
	maxRetainedCount = 512
	// maxSnapshotDelay allows for a checkpoint's state being later than its StartedAt.
	maxSnapshotDelay = 5 * time.Minute
)

// RetainedCheckpoint is what the catalog keeps of a Checkpoint in the recovery window.
type RetainedCheckpoint struct {
	ID, Position uint64
	StartedAt    int64
}

func compareRetained(a, b RetainedCheckpoint) int { return cmp.Compare(a.ID, b.ID) }

func (c Checkpoint) toRetained() RetainedCheckpoint {
	return RetainedCheckpoint{ID: c.ID, Position: c.Position, StartedAt: c.StartedAt}
}

func (c *Catalog) retain(checkpoint Checkpoint) {
	index, _ := slices.BinarySearchFunc(c.Retained, checkpoint.toRetained(), compareRetained)
	c.Retained = slices.Insert(slices.Clone(c.Retained), index, checkpoint.toRetained())
	c.drop(checkpoint.ID)
}

// IsRetained reports whether checkpoint id is retained and not yet released.
func (c Catalog) IsRetained(id uint64) bool {
	_, found := slices.BinarySearchFunc(c.Retained, RetainedCheckpoint{ID: id}, compareRetained)
	return found
}

// WindowPlan is what the bucket must keep for the recovery window.
type WindowPlan struct {
	// Floor is the position above which the window needs the log.
	Floor uint64
	// BaseID names the checkpoint at Floor, or is 0.
	BaseID uint64
	needed []RetainedCheckpoint
}

// Needs reports whether the window needs checkpoint id.
func (p WindowPlan) Needs(id uint64) bool {
	_, found := slices.BinarySearchFunc(p.needed, RetainedCheckpoint{ID: id}, compareRetained)
	return found
}

// WithSnapshotDates returns a copy for PlanWindow, in which no checkpoint starts before
// getDate of its ID. A resumed checkpoint has a new snapshot, but its original StartedAt.
func (c Catalog) WithSnapshotDates(getDate func(id uint64) int64) Catalog {
	c.Verified, c.Retained = slices.Clone(c.Verified), slices.Clone(c.Retained)
	for index, verified := range c.Verified {
		c.Verified[index].StartedAt = max(verified.StartedAt, getDate(verified.ID))
	}
	for index, retained := range c.Retained {
		c.Retained[index].StartedAt = max(retained.StartedAt, getDate(retained.ID))
	}
	return c
}

// PlanWindow keeps the newest checkpoint that precedes the window, or else the
// empty state, and from there the first checkpoint of each stride of IDs.
func (c Catalog) PlanWindow(window time.Duration, now time.Time) WindowPlan {
	if window == 0 {
		return WindowPlan{Floor: math.MaxUint64}
	}
	plan := WindowPlan{needed: slices.Clone(c.Retained)}
	for _, verified := range c.Verified {
		if !verified.IsDamaged {
			plan.needed = append(plan.needed, verified.toRetained())
		}
	}
	slices.SortFunc(plan.needed, compareRetained)
	startDate := now.Add(-window).Add(-min(window/8, maxSnapshotDelay)).UnixMilli()
	for index, candidate := range slices.Backward(plan.needed) {
		if candidate.StartedAt <= startDate {
			plan.Floor, plan.BaseID, plan.needed = candidate.Position, candidate.ID, plan.needed[index:]
			break
		}
	}
	for stride := uint64(minRetainedStride); ; stride *= 2 {
		plan.needed = slices.CompactFunc(plan.needed, func(a, b RetainedCheckpoint) bool { return a.ID/stride == b.ID/stride })
		if len(plan.needed) <= maxRetainedCount {
			return plan
		}
	}
}
