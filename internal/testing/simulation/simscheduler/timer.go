package simscheduler

import (
	"container/heap"
	"time"
)

const (
	notInHeap = -1
	// maxTimerDelay keeps deadline arithmetic from overflowing.
	maxTimerDelay = 365 * 24 * time.Hour
)

type timer struct {
	process       *Process
	callback      func()
	localDeadline time.Duration // On the clock of process.
	deadline      time.Duration // In true time.
	sequence      uint64
	heapIndex     int
}

func (s *Simulation) startTimer(started *timer, delay time.Duration) {
	s.timerSequence++
	started.sequence = s.timerSequence
	started.localDeadline = started.process.Now() + min(delay, maxTimerDelay)
	started.deadline = started.process.convertToTrueTime(started.localDeadline)
	heap.Push(&s.timers, started)
}

func (s *Simulation) stopTimer(stopped *timer) {
	if stopped.heapIndex != notInHeap && !s.isClosing {
		heap.Remove(&s.timers, stopped.heapIndex)
	}
}

// rescheduleTimers follows a change of process's clock.
func (s *Simulation) rescheduleTimers(process *Process) {
	for _, pending := range s.timers {
		if pending.process == process {
			pending.deadline = process.convertToTrueTime(pending.localDeadline)
		}
	}
	heap.Init(&s.timers)
}

// timerHeap implements heap.Interface, ordered by deadline and then by start.
type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].deadline != h[j].deadline {
		return h[i].deadline < h[j].deadline
	}
	return h[i].sequence < h[j].sequence
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(value any) {
	pushed := value.(*timer)
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	popped := (*h)[last]
	popped.heapIndex = notInHeap
	*h = (*h)[:last]
	return popped
}
