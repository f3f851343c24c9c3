package simscheduler

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// unwindPanic is the panic value that unwinds a task in Simulation.Close.
type unwindPanic struct{}

// task is a coroutine that runs one function after another.
type task struct {
	simulation *Simulation
	process    *Process
	function   func()
	resume     func() (struct{}, bool)
	stop       func()
	yield      func(struct{}) bool

	// What a blocked task waits for. The first event removes it from the others.
	timer       timer
	eventQueue  *waitQueue
	cancelQueue *waitQueue

	stackRequest *[]byte
}

type waitQueue []*task

func (q *waitQueue) remove(waiter *task) {
	if q != nil {
		index := slices.Index(*q, waiter)
		*q = slices.Delete(*q, index, index+1)
	}
}

func (q *waitQueue) wakeAll() {
	for len(*q) > 0 {
		(*q)[0].wake()
	}
}

func (s *Simulation) startTask(process *Process, function func()) *task {
	var started *task
	if last := len(s.idleTasks) - 1; last >= 0 {
		started, s.idleTasks = s.idleTasks[last], s.idleTasks[:last]
	} else {
		started = &task{simulation: s}
		started.timer = timer{callback: started.wake, heapIndex: notInHeap}
		started.resume, started.stop = iter.Pull(started.runFunctions)
		s.tasks = append(s.tasks, started)
	}
	started.process, started.function = process, function
	s.runnable = append(s.runnable, started)
	return started
}

func (t *task) runFunctions(yield func(struct{}) bool) {
	defer func() {
		if value := recover(); value != nil {
			t.simulation.Fail(fmt.Errorf("panic in process %s: %v\n%s", t.process.name, value, debug.Stack()))
		}
	}()
	t.yield = yield
	for {
		t.function()
		t.function = nil
		t.simulation.idleTasks = append(t.simulation.idleTasks, t)
		if !yield(struct{}{}) {
			return
		}
	}
}

func (t *task) wake() {
	t.simulation.stopTimer(&t.timer)
	t.eventQueue.remove(t)
	t.cancelQueue.remove(t)
	t.eventQueue, t.cancelQueue = nil, nil
	t.simulation.runnable = append(t.simulation.runnable, t)
}

func (t *task) suspend() {
	for t.yield(struct{}{}) {
		if t.stackRequest == nil {
			return
		}
		*t.stackRequest, t.stackRequest = debug.Stack(), nil
	}
	panic(unwindPanic{})
}

// captureStack returns the stack trace of a suspended task.
func (t *task) captureStack() []byte {
	var stack []byte
	t.stackRequest = &stack
	t.simulation.current = t
	t.resume()
	t.simulation.current = nil
	return stack
}

// wait suspends the current task until queue wakes it, ctx ends or timeout
// passes on p's clock. With isReady it still lets other tasks run first, so
// that every blocking call is a point at which tasks interleave.
func (p *Process) wait(ctx context.Context, queue *waitQueue, timeout time.Duration, isReady bool) {
	if p.simulation.isClosing {
		panic(unwindPanic{})
	}
	waiter := p.simulation.current
	if waiter == nil {
		panic("simscheduler: blocking call outside a task")
	}
	cancelable := findCancelable(ctx)
	if isReady || ctx.Err() != nil {
		waiter.wake()
		waiter.suspend()
		return
	}
	if queue != nil {
		waiter.eventQueue, *queue = queue, append(*queue, waiter)
	}
	if cancelable != nil {
		waiter.cancelQueue, cancelable.waiters = &cancelable.waiters, append(cancelable.waiters, waiter)
	}
	if timeout != scheduler.NoTimeout {
		waiter.timer.process = p
		p.simulation.startTimer(&waiter.timer, timeout)
	}
	waiter.suspend()
}

type signal struct {
	process   *Process
	isPending bool
	waiters   waitQueue
}

func (s *signal) Notify() {
	if len(s.waiters) == 0 {
		s.isPending = true
		return
	}
	s.waiters[0].wake()
}

func (s *signal) Wait(ctx context.Context, timeout time.Duration) error {
	wasPending := s.isPending
	s.isPending = false
	s.process.wait(ctx, &s.waiters, timeout, wasPending)
	return ctx.Err()
}

type latch struct {
	process *Process
	isOpen  bool
	waiters waitQueue
}

func (l *latch) Open() {
	if l.isOpen {
		panic("simscheduler: Latch.Open called twice")
	}
	l.isOpen = true
	l.waiters.wakeAll()
}

func (l *latch) Wait(ctx context.Context) error {
	l.process.wait(ctx, &l.waiters, scheduler.NoTimeout, l.isOpen)
	// Like a select statement, choose at random when both events have happened.
	if l.isOpen && (ctx.Err() == nil || l.process.simulation.DrawChance(0.5)) {
		return nil
	}
	return ctx.Err()
}
