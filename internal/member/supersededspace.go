package member

// supersededSpace is the disk space of the versions that the newest revision has deleted or replaced, once that
// revision is compacted. Only a compaction at a later revision frees it, and a short disk refuses the put that
// would create one. So the space counts as available until the next revision.
type supersededSpace struct{ revision, byteCount int64 }

// updateSupersededSpace follows a complete reclaim, after which no other space comes back.
func (g *generation) updateSupersededSpace() {
	store := g.State().Store()
	revision := store.GetCollectedRevision()
	if revision != g.State().Revision() {
		return
	}
	// A failure of the disk ends the generation, which reports it.
	if byteCount, err := store.MeasureSupersededBytes(revision); err == nil {
		g.superseded.Store(&supersededSpace{revision, byteCount})
	}
}

func (g *generation) getSupersededBytes() int64 {
	if space := g.superseded.Load(); space != nil && space.revision == g.State().Revision() {
		return space.byteCount
	}
	return 0
}
