package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectionsPerFlusher is the number of due entries for each goroutine of the flushQueue.
	connectionsPerFlusher = 128
	// Spaced writes are writeSpacing apart, but none waits for over maxSpacingDelay.
	// The watch events of one commit would otherwise fill the link's queue at once,
	// and delay the log's next messages (journal/response-order.md).
	writeSpacing    = 35 * time.Microsecond
	maxSpacingDelay = 20 * time.Millisecond
	// spacingTolerance allows for timers, which are no finer than a millisecond.
	spacingTolerance = time.Millisecond
)

// maxFlusherCount leaves processors idle, because only an idle one polls the network promptly.
var maxFlusherCount = max(1, runtime.GOMAXPROCS(0)/2)

// flushPriority selects a list of the flushQueue. Higher ones are written first.
type flushPriority = int32

const (
	priorityNone flushPriority = iota
	priorityJoined
	prioritySpaced
	priorityUrgent
)

// flushQueue writes the output of connections on a few goroutines, which exist
// only while an entry is due. What a connection gains while it waits here goes
// into the same packet, so the cost per message falls as the load rises.
type flushQueue struct {
	// joinDelay is the time.Duration for which the entries of joined wait.
	joinDelay atomic.Int64

	mutex                  sync.Mutex
	urgent, spaced, joined flushList
	flusherCount           int
	nextWriteAt            time.Time
	// hasTimer is set while a timer will start a flusher for the joined, spaced and deferred entries.
	hasTimer bool
}

// flushEntry is obsolete once its connection's queuedPriority differs from that of its list.
type flushEntry struct {
	connection *connection
	queuedAt   time.Time
}

// isCurrent also tells a joined entry from a later one of its connection, which it would otherwise write early.
func (e flushEntry) isCurrent(priority flushPriority) bool {
	return e.connection.queuedPriority.Load() == priority && (priority != priorityJoined || e.connection.joinedAt.Equal(e.queuedAt))
}

// flushList holds entries in arrival order.
type flushList struct {
	entries []flushEntry
	head    int
}

func (l *flushList) getLength() int { return len(l.entries) - l.head }

// peek drops obsolete entries, and returns the first of the rest.
func (l *flushList) peek(priority flushPriority) (entry flushEntry, isFound bool) {
	for ; l.getLength() > 0; l.dropFirst() {
		if entry = l.entries[l.head]; entry.isCurrent(priority) {
			return entry, true
		}
	}
	return flushEntry{}, false
}

func (l *flushList) dropFirst() {
	if l.head++; l.head >= l.getLength() {
		l.entries, l.head = slices.Delete(l.entries, 0, l.head), 0
	}
}

// push with isDeferred leaves the entry to the timer, unless a flusher or runFlusherIfIdle takes it before.
func (q *flushQueue) push(c *connection, priority flushPriority, isDeferred bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list := &q.spaced
	now := time.Now()
	switch priority {
	case priorityUrgent:
		list = &q.urgent
	case priorityJoined:
		list, isDeferred, c.joinedAt = &q.joined, true, now
	}
	list.entries = append(list.entries, flushEntry{c, now})
	switch {
	case q.flusherCount > 0:
	case isDeferred:
		q.startTimer()
	case priority == priorityUrgent || !q.hasTimer:
		q.startFlusher()
	}
}

func (q *flushQueue) startFlusher() {
	q.flusherCount++
	go q.runFlusher()
}

func (q *flushQueue) runFlusher() {
	for c := q.takeNext(); c != nil; c = q.takeNext() {
		c.flushQueued()
	}
}

// runFlusherIfIdle locks mutex. It makes the calling goroutine the flusher, unless there is one.
func (q *flushQueue) runFlusherIfIdle() {
	q.mutex.Lock()
	isIdle := q.flusherCount == 0
	q.flusherCount = max(q.flusherCount, 1)
	q.mutex.Unlock()
	if isIdle {
		q.runFlusher()
	}
}

func (q *flushQueue) startTimer() {
	if !q.hasTimer {
		q.hasTimer = true
		time.AfterFunc(spacingTolerance, q.handleTimer)
	}
}

// takeNext returns nil if the calling flusher must end.
func (q *flushQueue) takeNext() *connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c, dueCount := q.pop(time.Now())
	switch {
	case c == nil:
		if q.flusherCount--; q.spaced.getLength()+q.joined.getLength() > 0 {
			q.startTimer()
		}
	case dueCount > q.flusherCount*connectionsPerFlusher && q.flusherCount < maxFlusherCount:
		q.startFlusher()
	}
	return c
}

func (q *flushQueue) handleTimer() {
	q.mutex.Lock()
	q.hasTimer = false
	q.mutex.Unlock()
	q.runFlusherIfIdle()
}

// pop returns the connection to write at now, if any, and an estimate of the entries that are due.
func (q *flushQueue) pop(now time.Time) (c *connection, dueCount int) {
	// Every write counts toward the spacing, so spaced entries use only what urgent ones leave of the link.
	if entry, isFound := q.urgent.peek(priorityUrgent); isFound {
		q.reserveWrite(now)
		q.urgent.dropFirst()
		return entry.connection, q.urgent.getLength()
	}
	if c, dueCount = q.popSpaced(now, &q.spaced, prioritySpaced, 0); c != nil {
		return c, dueCount
	}
	return q.popSpaced(now, &q.joined, priorityJoined, time.Duration(q.joinDelay.Load()))
}

// popSpaced is pop for a list whose entries are spaced once they have waited for delay.
func (q *flushQueue) popSpaced(now time.Time, list *flushList, priority flushPriority, delay time.Duration) (c *connection, dueCount int) {
	entry, isFound := list.peek(priority)
	if !isFound {
		return nil, 0
	}
	spacedTime := now.Sub(entry.queuedAt) - delay
	isOverdue := spacedTime >= maxSpacingDelay
	if !isOverdue && (delay > 0 && spacedTime < 0 || !q.reserveWrite(now)) {
		return nil, 0
	}
	if list.dropFirst(); isOverdue {
		dueCount = list.getLength()
	}
	return entry.connection, dueCount
}

// reserveWrite reports whether the spacing allows a write now.
func (q *flushQueue) reserveWrite(now time.Time) bool {
	if earliest := now.Add(-spacingTolerance); q.nextWriteAt.Before(earliest) {
		q.nextWriteAt = earliest
	}
	if q.nextWriteAt.Sub(now) > spacingTolerance {
		return false
	}
	q.nextWriteAt = q.nextWriteAt.Add(writeSpacing)
	return true
}
