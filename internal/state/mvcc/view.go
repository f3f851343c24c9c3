package mvcc

import "sync/atomic"

// snapshot is the state after one Commit. All views of that commit share it.
// Its Pebble snapshot hides later removals, so a reader that has passed its
// revision check is unaffected by compaction.
type snapshot struct {
	reader
	rows *waitingSource
	// eventCount is counter.eventCount as of this commit.
	eventCount int
	// references counts the users, and the store while the snapshot is current.
	references atomic.Int64
}

// publish makes everything up to the last insertion visible to new views.
func (s *Store) publish(state committedState) {
	next := &snapshot{rows: s.newWaitingSource(nil), eventCount: s.counter.eventCount}
	next.reader = reader{store: s, source: next.rows, metadataSource: next.rows, committedState: state, counts: s.counter.shareRoot()}
	next.references.Store(1)
	s.openSnapshots.Add(1)
	if previous := s.current.Swap(next); previous != nil {
		previous.release()
	}
}

// acquireSnapshot returns the current snapshot. Store.Close waits for its release.
func (s *Store) acquireSnapshot() (*snapshot, error) {
	for {
		if s.isClosed.Load() {
			return nil, ErrClosed
		}
		if err := s.Err(); err != nil {
			return nil, err
		}
		current := s.current.Load()
		if count := current.references.Load(); count > 0 && current.references.CompareAndSwap(count, count+1) {
			return current, nil
		}
	}
}

func (s *snapshot) release() {
	if s.references.Add(-1) == 0 {
		if rows, err := s.rows.insertion.wait(); err == nil {
			_ = s.store.fail(rows.Close()) // The failure is reported through Err.
		}
		s.store.openSnapshots.Done()
	}
}

// View is a consistent Reader of the last committed batch. It is cheap to open
// and never blocks the writer, but delays the release of disk space.
type View struct{ *snapshot }

var _ Reader = (*View)(nil)

// NewView returns a View, which the caller must close.
func (s *Store) NewView() (*View, error) {
	current, err := s.acquireSnapshot()
	if err != nil {
		return nil, err
	}
	return &View{current}, nil
}

// Close releases the view. Further calls to Close do nothing.
func (v *View) Close() {
	if v.snapshot != nil {
		v.release()
		v.snapshot = nil
	}
}
