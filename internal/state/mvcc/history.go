package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	// eventOverhead approximates the encoded size of an event beside keys and values.
	eventOverhead = 32
	// logEntriesPerIndexStep is the number of entries of the event log that cost as much as a step through the index.
	logEntriesPerIndexStep = 4
)

// ReadEvents reads history. It returns ErrCompacted if query.FromRevision is
// below the compacted revision. Its work is bounded, so a result may end before
// query.ToRevision even if it is empty.
func (s *Store) ReadEvents(query EventQuery) (EventResult, error) {
	current, err := s.acquireSnapshot()
	if err != nil {
		return EventResult{}, err
	}
	defer current.release()
	if query.FromRevision < current.stats.CompactedRevision {
		return EventResult{}, ErrCompacted
	}
	if query.ToRevision <= 0 || query.ToRevision > current.stats.Revision {
		query.ToRevision = current.stats.Revision
	}
	for {
		result, err := current.readEventsOnce(query)
		remote, isRemote := errors.AsType[*RemoteValuesError](err)
		if !isRemote || query.ReportsRemoteValues {
			return result, s.fail(err)
		}
		if err := remote.Fetch(); err != nil {
			return EventResult{}, err
		}
	}
}

// RemoteValuesError is the ErrValueUnavailable of a read that has started the fetches of its values, and has not waited for them.
type RemoteValuesError struct{ list FetchList }

func (e *RemoteValuesError) Error() string { return ErrValueUnavailable.Error() }
func (e *RemoteValuesError) Unwrap() error { return ErrValueUnavailable }

// Fetch returns nil once the values are local.
func (e *RemoteValuesError) Fetch() error {
	return e.list.store.fail(e.list.FetchValues(FetchForClient))
}

// readEventsOnce returns a RemoteValuesError instead of waiting for the values of a partial store.
func (r *reader) readEventsOnce(query EventQuery) (EventResult, error) {
	events := eventReader{reader: r, query: query, rows: pointReader{source: r.source, blobs: r.store.blobs}}
	events.result.NextRevision = max(query.FromRevision, query.ToRevision+1)
	var remote FetchList
	if r.store.IsPartial() {
		events.rows.source = dryRunSource{r.source, &remote}
	}
	if err := events.readEvents(); err != nil {
		return EventResult{}, err
	}
	if remote.Len() > 0 {
		return EventResult{}, &RemoteValuesError{remote}
	}
	return events.result, nil
}

// eventReader builds the result of one EventQuery.
type eventReader struct {
	*reader
	query  EventQuery
	rows   pointReader
	result EventResult
	size   int
	// indexStepCount and logEntryCount count the visited rows and entries that were no event of the query.
	indexStepCount, logEntryCount int64
	// last is the cursor after the last event of result.
	last EventCursor
	// unread holds the range tombstones whose events belong in the result.
	unread deletionList
}

func (e *eventReader) readEvents() (err error) {
	defer e.rows.close(&err)
	from, to := e.query.FromRevision, e.query.ToRevision
	if from > to {
		return nil
	}
	keys := newKeyRange(e.query.Key, e.query.End)
	e.unread = e.deletions.selectOverlapping(keys, from, to)
	selection, err := e.store.changeIndex.selectKeys(e.reader, keys, max(from, 1), to)
	if err != nil {
		return err
	}
	if selection.lastRevision > 0 {
		e.query.ToRevision, e.result.NextRevision = selection.lastRevision, selection.lastRevision+1
	} else {
		defer func() {
			e.store.changeIndex.recordSteps(e.store.limits, e.store.limits.firstSeekSteps+e.indexStepCount+e.logEntryCount/logEntriesPerIndexStep)
		}()
		if len(e.query.End) == 0 && len(e.unread) == 0 {
			// Most resumed watches are on keys that have not changed.
			if newest, err := e.store.loadHead(e.query.Key, true, nil); err != nil || newest.validFrom < from {
				return err
			}
		}
	}
	changes, isComplete, err := e.findChangesInIndex(keys, selection)
	if err != nil {
		return err
	}
	if isComplete {
		for _, change := range changes {
			if proceed, err := e.appendDeletionsBefore(change.getEventID()); err != nil || !proceed {
				return err
			}
			if proceed, err := e.appendEvent(change.key, change.version); err != nil || !proceed {
				return err
			}
		}
	} else if err := e.readLog(keys); err != nil {
		return err
	}
	_, err = e.appendDeletionsBefore(eventID{revision: e.result.NextRevision})
	return err
}

// appendDeletionsBefore appends the events of the range tombstones that precede
// next. It returns false if one belongs to the next page.
func (e *eventReader) appendDeletionsBefore(next eventID) (proceed bool, err error) {
	for proceed = true; proceed && err == nil && len(e.unread) > 0 && e.unread[0].compare(next) < 0; e.unread = e.unread[1:] {
		rest, hasRest := e.skipInDeletion(next)
		if !hasRest {
			continue
		}
		err = e.scanDeletion(rest, func(key []byte, tombstone version, _ *indexCursor) (_ bool, err error) {
			proceed, err = e.appendEvent(key, tombstone)
			return proceed, err
		})
	}
	return proceed, err
}

func (e *eventReader) readLog(keys keyRange) error {
	remainingEntries := e.store.limits.maxLogEntries
	return scanLogFrom(e.source, eventID{e.query.FromRevision, e.getStartSubrevision()}, e.query.ToRevision, func(entry *logEntry) (bool, error) {
		if proceed, err := e.appendDeletionsBefore(eventID{entry.current.revision(), entry.current.subrevision()}); err != nil || !proceed {
			return false, err
		}
		if remainingEntries--; remainingEntries < 0 && entry.current.subrevision() == 0 {
			e.result.NextRevision = entry.current.revision()
			return false, nil
		}
		if !keys.contains(entry.key) {
			e.logEntryCount++
			return true, nil
		}
		change, err := entry.current.decode()
		if err != nil {
			return false, err
		}
		return e.appendEvent(bytes.Clone(entry.key), change)
	})
}

// findChangesInIndex finds the changes to a narrow range, or to the keys of selection,
// without reading the event log. It gives up when the log is likely to be cheaper.
func (e *eventReader) findChangesInIndex(keys keyRange, selection keySelection) (changes []keyVersion, isComplete bool, err error) {
	from, to := e.query.FromRevision, e.query.ToRevision
	limits := e.store.limits
	budget := min(limits.minIndexSteps+(to-from)/logEntriesPerIndexStep, limits.maxIndexSteps)
	switch {
	case selection.isDense:
		return nil, false, nil
	case selection.lastRevision > 0:
		changes, err = e.listVersions(selection.keys, &budget)
	case len(e.query.End) == 0:
		changes, err = e.listVersions([][]byte{e.query.Key}, &budget)
	default:
		if inner, found := findWholeBuckets(e.counts, keys); found && e.counts.sumBuckets(inner).count > budget {
			return nil, false, nil
		}
		changes, err = e.scanChanges(keys, &budget)
	}
	if err != nil || budget < 0 {
		return nil, false, err
	}
	slices.SortFunc(changes, func(a, b keyVersion) int { return a.getEventID().compare(b.getEventID()) })
	return changes, true, nil
}

// scanChanges returns the rows of keys in the query's revisions. It stops once budget is negative.
func (e *eventReader) scanChanges(keys keyRange, budget *int64) (changes []keyVersion, err error) {
	err = scanRows(e.source, keys, func(cursor *indexCursor) (bool, error) {
		*budget--
		switch revision := cursor.header.revision(); {
		case *budget < 0:
			return false, nil
		case revision > e.query.ToRevision:
			return cursor.seekRevision(e.query.ToRevision), nil
		case revision < e.query.FromRevision:
			e.indexStepCount++
			return cursor.iterator.NextPrefix(), nil
		}
		change, err := cursor.readVersion()
		changes = append(changes, keyVersion{decodeKey(cursor.prefix), change})
		return cursor.iterator.Next(), err
	})
	return changes, err
}

// listVersions is scanChanges for single keys, whose seeks the Bloom filters keep out of most levels.
func (e *eventReader) listVersions(keys [][]byte, budget *int64) (changes []keyVersion, err error) {
	cursor := &e.rows.cursor
	for _, key := range keys {
		change, err := e.rows.findVersion(key, e.query.ToRevision, true)
		for key = bytes.Clone(key); err == nil && change.revision >= max(e.query.FromRevision, 1); {
			if *budget--; *budget < 0 {
				return nil, nil
			}
			changes = append(changes, keyVersion{key, change})
			if !cursor.iterator.Next() { // The seek has limited the iterator to the rows of key.
				err = cursor.iterator.Error()
				break
			}
			if err = cursor.parseRow(); err == nil {
				change, err = cursor.readVersion()
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// appendEvent returns false if the change belongs to the next page.
func (e *eventReader) appendEvent(key []byte, change version) (bool, error) {
	if e.skipEvent(key, change.subrevision, !change.isLive()) {
		return true, nil
	}
	events := e.result.Events
	if e.query.SplitBytes > 0 && len(events) > 0 && e.size+len(events)*eventMemoryOverhead >= e.query.SplitBytes {
		if e.result.NextRevision = change.revision; events[len(events)-1].Kv.ModRevision == change.revision {
			e.result.Cursor = new(e.last)
		}
		return false, nil
	}
	e.last = EventCursor{minSubrevision: change.subrevision, key: key, isDeletion: !change.isLive()}
	if e.query.ByteLimit > 0 && e.size >= e.query.ByteLimit && events[len(events)-1].Kv.ModRevision < change.revision {
		e.result.NextRevision = change.revision
		return false, nil
	}
	if !change.hasValue() && change.location == 0 {
		// The event log has no locations, but the head cache has that of each key's newest version.
		if cached, _ := e.store.heads.lookup(e.store.heads.computeFingerprint(key), false, nil); cached.getEventID() == change.getEventID() {
			change.location = cached.location
		}
	}
	if err := e.rows.loadValue(key, &change); err != nil {
		return false, err
	}
	converted := change.toEvent(key)
	event := &mvccpb.Event{Type: converted.Type, Kv: converted.Kv}
	if e.query.WithPrevious && !isCreation(event.Kv) && change.revision > e.stats.CompactedRevision {
		previous, err := e.rows.findVersion(key, change.revision-1, false)
		if err != nil {
			return false, err
		}
		previous = e.deletions.resolveVersion(key, previous, change.revision-1)
		event.PrevKv = previous.toKeyValue(key, false)
		e.size += len(key) + len(previous.value)
	}
	e.size += len(key) + len(change.value) + eventOverhead
	e.result.Events = append(e.result.Events, event)
	return true, nil
}

func isCreation(keyValue *mvccpb.KeyValue) bool {
	return keyValue.CreateRevision == keyValue.ModRevision
}

// ReadPrevious returns the prev_kv of a single-key event from Commit: the key as it was
// before the event's revision, or nil if the event created it. It returns
// ErrCompacted if that version has already been removed.
func (s *Store) ReadPrevious(event Event) (*mvccpb.KeyValue, error) {
	key, revision := event.Kv.Key, event.Kv.ModRevision
	if isCreation(event.Kv) {
		return nil, nil
	}
	if event.previous.revision < revision && event.previous.hasValue() {
		return event.previous.toKeyValue(key, false), nil
	}
	current, err := s.acquireSnapshot()
	if err != nil {
		return nil, err
	}
	defer current.release()
	if event.previous.revision < revision && s.blobs.loadValue(&event.previous) {
		return event.previous.toKeyValue(key, false), nil
	}
	if s.IsPartial() {
		s.needsPreviousValues.Store(true)
	}
	// Rows are removed oldest first, so any row found is the right one.
	previous, err := s.findVersion(current.source, key, revision-1, false)
	if err != nil {
		return nil, s.fail(err)
	}
	if previous.revision == 0 && revision < current.stats.CompactedRevision {
		return nil, ErrCompacted
	}
	previous = current.deletions.resolveVersion(key, previous, revision-1)
	return previous.toKeyValue(key, false), nil
}
