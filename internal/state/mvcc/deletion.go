package mvcc

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// deletion is a range tombstone: the part of a deferred deletion that has no
// rows yet. It stands for one DELETE event for each key in keys that was live just
// before eventID, in key order, from that subrevision on.
type deletion struct {
	keys keyRange
	// lease, unless zero, selects only the keys that had this lease.
	lease int64
	eventID
	// baseHistoryBytes is the header of the deletion's chunks.
	baseHistoryBytes int64
}

// deletionList is in event order. Snapshots share it, so it is never modified in place.
type deletionList []deletion

// findCovering returns the first deletion, up to event through, of the row of key
// that was written with lease. It returns nil if there is none.
func (l deletionList) findCovering(key []byte, lease int64, written, through eventID) *deletion {
	for index := range l {
		d := &l[index]
		if written.compare(d.eventID) < 0 && d.compare(through) <= 0 && (d.lease == 0 || d.lease == lease) && d.keys.contains(key) {
			return d
		}
	}
	return nil
}

// resolveVersion turns stored, the newest row of key at or below revision, into the version at revision.
func (l deletionList) resolveVersion(key []byte, stored version, revision int64) version {
	if d := l.findCovering(key, stored.lease, stored.getEventID(), getLastEventID(revision)); d != nil && stored.isLive() {
		return version{revision: d.revision}
	}
	return stored
}

// isRowLive reports whether the row at cursor, its key's newest at or below revision, is live at revision.
func (l deletionList) isRowLive(cursor *indexCursor, revision int64) bool {
	return l.isRowLiveAfter(cursor, getLastEventID(revision))
}

// isRowLiveAfter is isRowLive for the state after event through.
func (l deletionList) isRowLiveAfter(cursor *indexCursor, through eventID) bool {
	if len(l) == 0 || !cursor.header.isLive() {
		return cursor.header.isLive()
	}
	cursor.keyBuffer = appendKey(cursor.keyBuffer[:0], cursor.prefix)
	return l.findCovering(cursor.keyBuffer, cursor.header.getLease(), cursor.header.getEventID(), through) == nil
}

// selectOverlapping returns the deletions in revisions [from, to], narrowed to keys.
// Their subrevisions still order them among other events, but no longer number their keys.
func (l deletionList) selectOverlapping(keys keyRange, from, to int64) (selected deletionList) {
	for _, d := range l {
		if d.keys = d.keys.intersect(keys); from <= d.revision && d.revision <= to && !d.keys.isEmpty() {
			selected = append(selected, d)
		}
	}
	return selected
}

// IsDeletionPending implements Reader.
func (r *reader) IsDeletionPending(key []byte) bool {
	return slices.ContainsFunc(r.deletions, func(d deletion) bool { return d.keys.contains(key) })
}

// getCollectableRevision returns the revision below which the collector may
// remove events. A range tombstone needs the rows that it deletes.
func (r *reader) getCollectableRevision() int64 {
	if len(r.deletions) > 0 {
		return min(r.stats.CompactedRevision, r.deletions[0].revision)
	}
	return r.stats.CompactedRevision
}

// scanDeletion visits each key of d with the tombstone that it will get, until
// visit returns false. The cursor is at the deleted row.
func (r *reader) scanDeletion(d deletion, visit func(key []byte, tombstone version, cursor *indexCursor) (bool, error)) error {
	tombstone := version{revision: d.revision, subrevision: d.subrevision}
	return r.scanCandidates(d, func(key []byte, cursor *indexCursor) (bool, error) {
		if cursor == nil {
			return true, nil
		}
		proceed, err := visit(key, tombstone, cursor)
		tombstone.subrevision++
		return proceed, err
	})
}

// scanCandidates is scanDeletion, but also visits, with a nil cursor, the keys that
// it examines and d does not delete.
func (r *reader) scanCandidates(d deletion, visit func(key []byte, cursor *indexCursor) (bool, error)) error {
	if d.lease != 0 {
		return r.scanLeaseDeletion(d, visit)
	}
	return r.scanLiveAfter(d.keys, r.findEventBefore(d), func(cursor *indexCursor) (bool, error) { return visit(decodeKey(cursor.prefix), cursor) })
}

// findEventBefore returns the last event before the deletion of which d is a part.
func (r *reader) findEventBefore(d deletion) eventID {
	// d may be narrower than the reader's own copy of it, which must not hide the keys.
	index, isSame := slices.BinarySearchFunc(r.deletions, d.eventID, deletion.compare)
	if !isSame {
		index--
	}
	return r.deletions[index].getPrevious()
}

// scanCountChanges visits, in no particular order, the events of revisions
// [from, to] in the event log and then those of the range tombstones.
func (r *reader) scanCountChanges(from, to int64, visit func(*logEntry)) error {
	err := scanLog(r.source, from, to, func(entry *logEntry) (bool, error) {
		visit(entry)
		return true, nil
	})
	var entry logEntry
	for _, d := range r.deletions.selectOverlapping(keyRange{}, from, to) {
		if err != nil {
			break
		}
		err = r.scanDeletion(d, func(key []byte, tombstone version, cursor *indexCursor) (bool, error) {
			entry = logEntry{key: key, current: appendHeader(entry.current[:0], &tombstone), previous: cursor.header}
			visit(&entry)
			return true, nil
		})
	}
	return err
}

// ScanDeletedKeys visits, in key order, the versions that a range event deleted
// among those that query.Key and query.End select, until visit returns false.
// A key that the same revision created has only Key set.
// It returns ErrCompacted if they may have been removed.
func (s *Store) ScanDeletedKeys(event Event, query Query, visit func(*mvccpb.KeyValue) bool) error {
	current, err := s.acquireSnapshot()
	if err != nil {
		return err
	}
	defer current.release()
	if event.Kv.ModRevision < current.getRetainedRevision() {
		return ErrCompacted
	}
	keys := newKeyRange(event.Kv.Key, event.RangeEnd).intersect(newKeyRange(query.Key, query.End))
	visitRow := current.newVersionVisitor(query.KeysOnly, func(key []byte, v version) (_ bool, err error) {
		// As in every event, prev_kv is the key before the revision, if the revision has also put it.
		if v.revision == event.Kv.ModRevision {
			if v, err = current.getVersion(key, v.revision-1, query.KeysOnly, nil); err != nil {
				return false, err
			}
			if !v.isLive() {
				return visit(&mvccpb.KeyValue{Key: key}), nil
			}
		}
		return visit(v.toKeyValue(key, query.KeysOnly)), nil
	})
	// The attachments of a revoked lease may be gone, so its keys are found in the index.
	lease, first := event.previous.lease, eventID{event.Kv.ModRevision, event.previous.subrevision}
	return s.fail(current.scanLiveAfter(keys, first.getPrevious(), func(cursor *indexCursor) (bool, error) {
		if lease != 0 && cursor.header.getLease() != lease {
			return true, nil
		}
		return visitRow(cursor)
	}))
}
