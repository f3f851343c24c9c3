package mvcc

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// eventMemoryOverhead approximates the memory of an Event beside its keys and values.
const eventMemoryOverhead = 256

// eventBuffer holds the events that Commit returns. Past its limit it drops them,
// because the event log has them too.
type eventBuffer struct {
	events []Event
	// eventBytes is the memory of events. An eventLimit of zero is no limit.
	eventBytes, eventLimit int64
	// droppedRevision is the last revision whose events were dropped, or 0.
	droppedRevision int64
	droppedCount    int
	// uncopied holds the puts that still alias their command, with uncopiedBytes of memory. Until
	// finishEventCopies, the keys and values of earlier ones belong to the tasks in copyWaits.
	uncopied                     []*mvccpb.KeyValue
	uncopiedBytes, copyTaskBytes int
	helpers                      helperPool
	copyWaits                    []func()
}

// ReserveEvents allocates room for count more events at once.
func (b *eventBuffer) ReserveEvents(count int) {
	if !b.dropsAllEvents() {
		b.events = slices.Grow(b.events, count)
	}
}

func (b *eventBuffer) dropsAllEvents() bool {
	return b.eventLimit > 0 && b.eventLimit < eventMemoryOverhead
}

// LimitEvents bounds the memory of the events that Commit returns. It affects no other result.
func (b *eventBuffer) LimitEvents(maxBytes int64) { b.eventLimit = max(maxBytes, 1) }

// GetEventBytes returns the memory of the events so far.
func (b *eventBuffer) GetEventBytes() int64 { return b.eventBytes }

func (b *eventBuffer) recordEvent(key []byte, current, previous *version) {
	if current.revision <= b.droppedRevision || b.dropsAllEvents() && len(b.events) == 0 {
		b.droppedRevision, b.droppedCount = max(b.droppedRevision, current.revision), b.droppedCount+1
		return
	}
	event := current.toEvent(key)
	event.previous = *previous
	if b.eventBytes += eventMemoryOverhead + int64(event.Size()); b.eventLimit > 0 && b.eventBytes > b.eventLimit {
		b.droppedRevision, b.droppedCount = current.revision, b.droppedCount+len(b.events)+1
		b.events, b.eventBytes = nil, 0
		return
	}
	if len(b.events) == cap(b.events) {
		b.ReserveEvents(len(b.events)) // append grows a large slice by only a quarter.
	}
	b.appendEvent(event)
}

// appendEvent copies the keys and values of event, which may be slices of a whole decompressed
// batch. Otherwise the event would keep far more memory than its Size.
func (b *eventBuffer) appendEvent(event Event) {
	b.events = append(b.events, event)
	// Only the arguments of Put are known to outlive this call.
	if added := &b.events[len(b.events)-1]; event.Type != mvccpb.Event_PUT || event.previous.value != nil {
		copyFields(event.Size(), &added.Kv.Key, &added.Kv.Value, &added.RangeEnd, &added.previous.value)
		return
	}
	b.uncopied, b.uncopiedBytes = append(b.uncopied, event.Kv), b.uncopiedBytes+eventMemoryOverhead+event.Size()
	if puts := b.uncopied; b.uncopiedBytes >= b.copyTaskBytes {
		b.copyWaits = append(b.copyWaits, b.helpers.startTask(func() { copyPuts(puts) }))
		b.uncopied, b.uncopiedBytes = make([]*mvccpb.KeyValue, 0, len(puts)), 0
	}
}

func (b *eventBuffer) finishEventCopies() {
	copyPuts(b.uncopied)
	waitForTasks(b.copyWaits)
	b.uncopied, b.uncopiedBytes, b.copyWaits = b.uncopied[:0], 0, nil
}

func copyPuts(puts []*mvccpb.KeyValue) {
	for _, put := range puts {
		copyFields(len(put.Key)+len(put.Value), &put.Key, &put.Value)
	}
}

// copyFields moves fields, which have size bytes, into one new buffer.
func copyFields(size int, fields ...*[]byte) {
	buffer := make([]byte, 0, size)
	for _, field := range fields {
		if start := len(buffer); *field != nil {
			buffer = append(buffer, *field...)
			*field = slices.Clip(buffer[start:])
		}
	}
}

// takeEvents returns whole revisions, after a gap event if any were dropped.
func (b *eventBuffer) takeEvents() []Event {
	if b.droppedRevision == 0 {
		return b.events
	}
	kept := slices.DeleteFunc(b.events, func(event Event) bool { return event.Kv.ModRevision <= b.droppedRevision })
	return slices.Insert(kept, 0, Event{IsGap: true, Kv: &mvccpb.KeyValue{ModRevision: b.droppedRevision}})
}

// hasDroppedChange reports whether the open transaction has lost events from the
// buffer, and has changed one of keys. A failure is reported by Commit.
func (b *Batch) hasDroppedChange(keys keyRange) (found bool) {
	revision := b.stats.Revision
	if b.subrevision == 0 || b.droppedRevision != revision || b.store.fail(b.spill()) != nil {
		return false
	}
	_ = b.store.fail(scanLog(b.source, revision, revision, func(entry *logEntry) (bool, error) {
		found = keys.contains(entry.key)
		return !found, nil
	}))
	return found || len(b.queue.selectOverlapping(keys, revision, revision)) > 0
}
