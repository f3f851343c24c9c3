package member

import (
	"sync/atomic"
	"time"
)

// singleWriteInterval repeats the admission of a write, which may fail or create no revision.
const singleWriteInterval = 2 * time.Second

// supersededSpace is the disk space of the versions that the newest revision has deleted or replaced, once that
// revision is compacted. Only a compaction at a later revision frees it, and a short disk refuses the put that
// would create one. So the space counts as available until the next revision.
type supersededSpace struct {
	revision, byteCount int64
	// admittedAt is the time of the last admitted write, or nil.
	admittedAt atomic.Pointer[time.Time]
}

// updateSupersededSpace follows a complete reclaim, after which no other space comes back.
func (g *generation) updateSupersededSpace() {
	store := g.State().Store()
	revision := store.GetCollectedRevision()
	if revision != g.State().Revision() {
		return
	}
	// A failure of the disk ends the generation, which reports it.
	if byteCount, err := store.MeasureSupersededBytes(revision); err == nil {
		g.superseded.Store(&supersededSpace{revision: revision, byteCount: byteCount})
	}
}

func (g *generation) getSupersededBytes() int64 {
	if space := g.superseded.Load(); space != nil && space.revision == g.State().Revision() {
		return space.byteCount
	}
	return 0
}

// limitSupersededBytes returns 0 for a disk without room for one write of each member.
func limitSupersededBytes(supersededBytes, availableBytes, reserveBytes int64) int64 {
	if availableBytes < reserveBytes/4 {
		return 0
	}
	return supersededBytes
}

// admitSingleWrite reports whether a write may try to create the next revision. All that
// have waited for the alarm's end could fill the disk, and each reopening would replay them.
func (g *generation) admitSingleWrite() bool {
	space := g.superseded.Load()
	if space == nil || space.revision != g.State().Revision() {
		return false
	}
	last := space.admittedAt.Load()
	return (last == nil || time.Since(*last) >= singleWriteInterval) && space.admittedAt.CompareAndSwap(last, new(time.Now()))
}
