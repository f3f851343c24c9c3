// Package simscheduler is a deterministic scheduler.Scheduler. Tasks are
// coroutines that run one at a time, in an order drawn from a seed, and time
// advances only while every task is blocked.
package simscheduler

import (
	"container/heap"
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// defaultTimeLimit ends a run whose main task is blocked forever while
	// periodic timers keep other tasks alive.
	defaultTimeLimit = 24 * time.Hour
	// maxStepsPerInstant ends a run whose tasks wake each other without
	// letting time advance.
	maxStepsPerInstant = 1_000_000
)

// Simulation owns the simulated time and all tasks. It is itself a Scheduler,
// through a root Process whose clock is the true time. It must be used only
// from its tasks and from the goroutine that calls Run.
type Simulation struct {
	*Process
	// Random is the source of every random choice in the simulation.
	Random *rand.Rand
	// TimeLimit is the true time after which Run fails.
	TimeLimit time.Duration

	seed          uint64
	now           time.Duration
	timers        timerHeap
	timerSequence uint64
	runnable      []*task
	current       *task
	tasks         []*task // Every coroutine ever created.
	idleTasks     []*task // Coroutines whose function returned, kept for their grown stacks.
	failure       error
	isClosing     bool
}

// New returns a simulation at time 0. The caller must Close it.
func New(seed uint64) *Simulation {
	s := &Simulation{Random: rand.New(rand.NewPCG(seed, 0)), TimeLimit: defaultTimeLimit, seed: seed}
	s.Process = s.NewProcess("root")
	s.localBase = 0
	return s
}

// Run runs main as a task of the root process, and all other tasks, until main
// returns. Other tasks then stay suspended until the next Run. The error names
// the seed and reports a panic, a deadlock, a livelock, TimeLimit or Fail.
//
// A task may call testing.T.FailNow: the exit propagates to Run's goroutine.
func (s *Simulation) Run(main func(ctx context.Context)) error {
	isFinished := false
	mainTask := s.startTask(s.Process, func() {
		main(context.Background())
		isFinished = true
	})
	stepsAtInstant := 0
	for !isFinished && s.failure == nil {
		previousTime := s.now
		switch {
		case stepsAtInstant > maxStepsPerInstant && len(s.runnable) > 0:
			s.Fail(fmt.Errorf("livelock; a runnable task is at:\n%s", s.runnable[0].captureStack()))
		case len(s.runnable) > 0:
			s.runRandomTask()
		case len(s.timers) == 0:
			s.Fail(fmt.Errorf("deadlock; the main task is at:\n%s", mainTask.captureStack()))
		case s.timers[0].deadline > s.TimeLimit:
			s.Fail(fmt.Errorf("time limit %v exceeded; the main task is at:\n%s", s.TimeLimit, mainTask.captureStack()))
		default:
			s.expireNextTimers()
		}
		if stepsAtInstant++; s.now > previousTime {
			stepsAtInstant = 0
		}
	}
	return s.failure
}

// Fail makes Run return err once the current task blocks. The first failure wins.
func (s *Simulation) Fail(err error) {
	if s.failure == nil && !s.isClosing {
		s.failure = fmt.Errorf("seed %d at %v: %w", s.seed, s.now, err)
	}
}

// AfterFunc calls callback after delay of true time, outside any task, so
// callback must not block and survives the crash of any process.
func (s *Simulation) AfterFunc(delay time.Duration, callback func()) {
	s.startTimer(&timer{process: s.Process, callback: callback}, delay)
}

// DrawChance returns true with the given probability.
func (s *Simulation) DrawChance(probability float64) bool {
	return probability > 0 && s.Random.Float64() < probability
}

// DrawDuration returns a duration that is uniform in [minimum, maximum].
func (s *Simulation) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.Random.Int64N(int64(maximum-minimum)+1))
}

// Close unwinds every suspended task, those of killed processes included. Their
// deferred calls run only now, when they can no longer affect the result.
func (s *Simulation) Close() {
	s.isClosing = true
	for _, suspended := range s.tasks {
		suspended.stop()
	}
	s.tasks, s.idleTasks, s.runnable, s.timers = nil, nil, nil, nil
}

// expireNextTimers expires all timers with the earliest deadline together, so
// that the tasks that they wake run in a random order.
func (s *Simulation) expireNextTimers() {
	s.now = s.timers[0].deadline
	for len(s.timers) > 0 && s.timers[0].deadline == s.now {
		heap.Pop(&s.timers).(*timer).callback()
	}
}

func (s *Simulation) runRandomTask() {
	last := len(s.runnable) - 1
	index := 0
	if last > 0 {
		index = s.Random.IntN(last + 1)
	}
	chosen := s.runnable[index]
	s.runnable[index] = s.runnable[last]
	s.runnable = s.runnable[:last]
	switch process := chosen.process; {
	case process.isKilled:
	case process.isPaused:
		process.parkedTasks = append(process.parkedTasks, chosen)
	default:
		s.current = chosen
		chosen.resume()
		s.current = nil
	}
}
