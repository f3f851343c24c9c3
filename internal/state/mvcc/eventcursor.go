package mvcc

import (
	"bytes"
	"slices"
)

// EventCursor is a point within a revision, after one of its events. It stays
// valid while a deferred deletion writes its rows.
type EventCursor struct {
	// minSubrevision is at most that of the event. A range tombstone that is
	// narrowed to a query's keys does not number its events exactly.
	minSubrevision uint32
	key            []byte
	isDeletion     bool
}

// skipEvent reports whether the event is at or before query.After.
func (e *eventReader) skipEvent(key []byte, subrevision uint32, isDeletion bool) bool {
	after := e.query.After
	if after == nil {
		return false
	}
	if subrevision >= after.minSubrevision && isDeletion == after.isDeletion && bytes.Equal(key, after.key) {
		e.query.After = nil
	}
	return true
}

// skipInDeletion returns the part of the first unread deletion after query.After,
// and whether there is any. next is the stored event that follows.
func (e *eventReader) skipInDeletion(next eventID) (rest deletion, hasRest bool) {
	d, after := e.unread[0], e.query.After
	if after == nil {
		return d, true
	}
	if len(e.unread) > 1 && e.unread[1].compare(next) < 0 {
		next = e.unread[1].eventID
	}
	isBeforeCursor := next.compare(eventID{d.revision, after.minSubrevision}) <= 0
	if isBeforeCursor || !after.isDeletion || !d.keys.contains(after.key) {
		return d, false
	}
	e.query.After = nil
	d.keys.start, d.subrevision = slices.Concat(after.key, []byte{0}), max(d.subrevision, after.minSubrevision+1)
	return d, !d.keys.isEmpty()
}

// getStartSubrevision returns the subrevision of query.FromRevision before which nothing is read.
func (e *eventReader) getStartSubrevision() uint32 {
	if e.query.After == nil {
		return 0
	}
	return e.query.After.minSubrevision
}
