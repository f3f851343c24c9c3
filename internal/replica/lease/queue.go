package lease

import (
	"container/heap"
	"time"
)

const (
	// Timers that end within one orderResolution expire in ID order, and so up to that much later.
	// Their records are in ID order too, which makes a mass expiry read and write them sequentially.
	orderResolution = 250 * time.Millisecond
	// notQueued is the queueIndex of a timer whose expiry is being proposed.
	notQueued = -1
)

// queuedTimer repeats the sort key, so that a comparison does not load the timer.
type queuedTimer struct {
	slot, id int64
	timer    *timer
}

// timerQueue is a heap with the earliest end first. Its exported methods implement heap.Interface.
type timerQueue []queuedTimer

func (q *timerQueue) insert(t *timer) { heap.Push(q, t) }
func (q *timerQueue) remove(t *timer) { heap.Remove(q, t.queueIndex) }

func (q *timerQueue) Len() int { return len(*q) }

func (q *timerQueue) Less(i, j int) bool {
	x, y := &(*q)[i], &(*q)[j]
	return x.slot < y.slot || x.slot == y.slot && x.id < y.id
}

func (q *timerQueue) Swap(i, j int) {
	queued := *q
	queued[i], queued[j] = queued[j], queued[i]
	queued[i].timer.queueIndex, queued[j].timer.queueIndex = i, j
}

func (q *timerQueue) Push(element any) {
	t := element.(*timer)
	t.queueIndex, *q = len(*q), append(*q, queuedTimer{slot: int64(t.end / orderResolution), id: t.ID, timer: t})
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last].timer
	(*q)[last], *q, t.queueIndex = queuedTimer{}, (*q)[:last], notQueued
	return t
}
