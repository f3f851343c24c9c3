package mvcc

import (
	"context"
	"time"
)

// For reclaimDuration after ReclaimSpace, which exceeds limits.minRewriteAge, blob files are rewritten down to reclaimGarbageRatio.
const (
	reclaimDuration     = 30 * time.Second
	reclaimGarbageRatio = 0.05
)

func (s *Store) isReclaiming() bool {
	startTime := s.reclaimStartTime.Load()
	return startTime != nil && time.Since(*startTime) < reclaimDuration //nolint:forbidigo // The simulation does not reclaim.
}

// ReclaimSpace compacts all tables, so that the rows which the collector has
// removed so far free their disk space even if no more writes come. Values are
// in blob files, which Pebble then deletes or rewrites by itself.
func (s *Store) ReclaimSpace(ctx context.Context) error {
	current, err := s.acquireSnapshot()
	if err != nil {
		return err
	}
	defer current.release()
	s.reclaimStartTime.Store(new(time.Now())) //nolint:forbidigo // The simulation does not call it.
	if err := s.flushMemtables(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx) //nolint:forbidigo // The simulation does not call it.
	defer cancel()
	go func() { // Pebble would wait forever for a flush that has failed.
		select {
		case <-s.failed:
			cancel()
		case <-ctx.Done():
		}
	}()
	return s.database.Compact(ctx, []byte{0x00}, []byte{0xFF}, true)
}

// GetCollectedRevision returns the revision below which the collector has removed all obsolete rows.
func (s *Store) GetCollectedRevision() int64 { return s.collectedRevision.Load() }
