package log

// window is what this member knows of the positions around the end of the log.
//
// Invariant, after each step: committed <= occupiedThrough <= frontier.
type window struct {
	// Every entry up to committed has been delivered.
	committed uint64
	// Every position up to occupiedThrough is occupied.
	occupiedThrough uint64
	// frontier is the highest position that the group must resolve. A foreign
	// entry further ahead does not move it, so the group leaves no holes below one.
	frontier uint64
	slots    map[uint64]*slot
}

// observeOccupied records that every position up to lastPosition is occupied.
func (w *window) observeOccupied(lastPosition uint64) {
	w.occupiedThrough = max(w.occupiedThrough, lastPosition)
}

// getSlot returns the slot of a position, or nil if the position is committed
// or too far ahead to track.
func (w *window) getSlot(position uint64) *slot {
	if position <= w.committed || position > w.committed+peerWindow {
		return nil
	}
	s := w.slots[position]
	if s == nil {
		s = &slot{position: position}
		w.slots[position] = s
	}
	return s
}

// skipOccupied returns the last position of the occupied run that follows position.
func (w *window) skipOccupied(position uint64) uint64 {
	for s := w.slots[position+1]; s != nil && s.isOccupied; s = w.slots[position+1] {
		position++
	}
	return position
}
