package mvcc

import (
	"bytes"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// removeChunks deletes chunks in [start, end) of the event log, each atomically
// with the index rows that selectRows returns for its entries. It stops after
// about entryLimit entries and returns the key to resume from, or nil when no
// chunk is left.
//
// Every row and chunk is written once, so SingleDelete is safe. Unlike Delete,
// it vanishes as soon as a compaction meets the row.
func (s *Store) removeChunks(start, end []byte, entryLimit int, selectRows func(*logEntry) [2]header) (resumeKey []byte, err error) {
	deletions := s.database.NewBatch()
	defer deletions.Close()
	var entry logEntry
	var rowKey []byte
	err = scanChunks(s.newWaitingSource(s.database), start, end, func(chunkKey []byte, events *chunk) (bool, error) {
		if entryLimit <= 0 {
			resumeKey = bytes.Clone(chunkKey)
			return false, nil
		}
		for ; events.readEntry(&entry); entryLimit-- {
			for _, rowHeader := range selectRows(&entry) {
				if len(rowHeader) == 0 {
					continue
				}
				rowKey = append(appendRowPrefix(rowKey[:0], entry.key), rowHeader...)
				if err := deletions.SingleDelete(rowKey, nil); err != nil {
					return false, err
				}
			}
		}
		return true, deletions.SingleDelete(chunkKey, nil)
	})
	if err != nil || deletions.Empty() {
		return nil, err
	}
	return resumeKey, s.applyRows(deletions)
}

// removeUncommittedRows deletes what a batch spilled before a crash.
func (s *Store) removeUncommittedRows(committedRevision int64) (err error) {
	for start := formatChunkKey(committedRevision+1, 0); start != nil && err == nil; {
		start, err = s.removeChunks(start, nil, s.limits.collectionEntries, func(entry *logEntry) [2]header {
			return [2]header{entry.current}
		})
	}
	return err
}

// selectObsoleteRows returns the rows that no read needs once the event is
// below the compacted revision: the one it superseded and its own tombstone.
// Older rows go first, so removing a tombstone never uncovers one.
func selectObsoleteRows(entry *logEntry) [2]header {
	if entry.current.isLive() {
		return [2]header{entry.previous}
	}
	return [2]header{entry.previous, entry.current}
}

// collectGarbage removes the rows of about entryLimit compacted events and
// reports whether more remain. The chunks left in the log are its only durable
// progress record. Pebble persists writes in order, so no removal survives a
// crash without the Compact that allowed it.
func (s *Store) collectGarbage(entryLimit int) (hasMore bool, err error) {
	current := s.current.Load()
	if err := s.saveCounts(current); err != nil {
		return false, err
	}
	end := formatChunkKey(max(current.getRetainedRevision(), 0), 0)
	if bytes.Compare(s.collectorCursor, end) >= 0 {
		return false, nil
	}
	resumeKey, err := s.removeChunks(s.collectorCursor, end, entryLimit, selectObsoleteRows)
	if err != nil {
		return false, err
	}
	if s.collectorCursor = resumeKey; resumeKey == nil {
		s.collectorCursor = end
		s.collectedRevision.Store(current.getCollectableRevision())
		s.counter.noteRemoval(current.counts, current.getRetainedRevision())
	}
	return resumeKey != nil, nil
}

// runCollector removes compacted rows in the background until the store closes or fails.
func (s *Store) runCollector() {
	for {
		hasMore, err := s.runMaintenance(s.limits.collectionEntries)
		if s.fail(err) != nil {
			return
		}
		if hasMore {
			s.wakeCollector()
		}
		select {
		case <-s.collectorWakeup:
		case <-s.closing:
			return
		}
	}
}

func (s *Store) wakeCollector() {
	wakeup.Notify(s.collectorWakeup)
}

// scheduleMaintenance follows a Commit of eventCount events.
func (s *Store) scheduleMaintenance(eventCount int) error {
	if !s.options.Deterministic {
		s.wakeCollector()
		return nil
	}
	_, err := s.runMaintenance(s.limits.collectionEntries + eventCount)
	return err
}
