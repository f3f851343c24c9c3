package simscheduler

import (
	"context"
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// Process is a Scheduler whose tasks crash and pause together and share one
// monotonic clock.
type Process struct {
	simulation  *Simulation
	name        string
	isKilled    bool
	isPaused    bool
	parkedTasks []*task // Runnable but for the pause.

	// The clock showed localBase at true time trueBase, and has run at clockRate since.
	localBase time.Duration
	trueBase  time.Duration
	clockRate float64
}

var _ scheduler.Scheduler = (*Process)(nil)

// NewProcess returns a process whose clock has a random origin, which exposes
// code that compares the monotonic times of different processes.
func (s *Simulation) NewProcess(name string) *Process {
	return &Process{simulation: s, name: name, localBase: s.DrawDuration(0, time.Hour), trueBase: s.now, clockRate: 1}
}

// Kill ensures that no task of the process runs again, not even its deferred
// calls. Called from one of those tasks, it does not return.
func (p *Process) Kill() {
	p.isKilled = true
	if current := p.simulation.current; current != nil && current.process == p {
		current.suspend()
	}
}

// Pause suspends the process's tasks until Resume. Its clock keeps running.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a Pause.
func (p *Process) Resume() {
	p.isPaused = false
	p.simulation.runnable = append(p.simulation.runnable, p.parkedTasks...)
	p.parkedTasks = nil
}

// SetClockRate makes the clock advance by rate seconds per true second. The
// rate must be at least 0.01.
func (p *Process) SetClockRate(rate float64) {
	p.localBase, p.trueBase, p.clockRate = p.Now(), p.simulation.now, rate
	p.simulation.rescheduleTimers(p)
}

// JumpClock moves the clock forward by distance at once.
func (p *Process) JumpClock(distance time.Duration) {
	p.localBase += distance
	p.simulation.rescheduleTimers(p)
}

// Now implements scheduler.Scheduler.
func (p *Process) Now() time.Duration { return p.convertToLocalTime(p.simulation.now) }

// Go implements scheduler.Scheduler.
func (p *Process) Go(task func()) {
	if !p.isKilled && !p.simulation.isClosing {
		p.simulation.startTask(p, task)
	}
}

// Sleep implements scheduler.Scheduler.
func (p *Process) Sleep(ctx context.Context, duration time.Duration) error {
	p.wait(ctx, nil, max(duration, 0), false)
	return ctx.Err()
}

// WithCancel implements scheduler.Scheduler.
func (p *Process) WithCancel(ctx context.Context) (context.Context, context.CancelFunc) {
	child := p.newCancelable(ctx)
	return child, child.cancel
}

// WithTimeout implements scheduler.Scheduler. The context reports no Deadline,
// because a simulation has no wall clock.
func (p *Process) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return p.WithExtensibleTimeout(ctx, timeout, func() bool { return false })
}

// WithExtensibleTimeout implements scheduler.Scheduler.
func (p *Process) WithExtensibleTimeout(ctx context.Context, timeout time.Duration, isExtended func() bool) (context.Context, context.CancelFunc) {
	child := p.newCancelable(ctx)
	if timeout <= 0 {
		child.end(context.DeadlineExceeded)
	}
	if child.err == nil {
		child.timer.callback = func() {
			if isExtended() {
				p.simulation.startTimer(&child.timer, timeout)
			} else {
				child.end(context.DeadlineExceeded)
			}
		}
		p.simulation.startTimer(&child.timer, timeout)
	}
	return child, child.cancel
}

// NewSignal implements scheduler.Scheduler.
func (p *Process) NewSignal() scheduler.Signal { return &signal{process: p} }

// NewLatch implements scheduler.Scheduler.
func (p *Process) NewLatch() scheduler.Latch { return &latch{process: p} }

// Uint64 implements scheduler.Scheduler.
func (p *Process) Uint64() uint64 { return p.simulation.Random.Uint64() }

func (p *Process) convertToLocalTime(trueTime time.Duration) time.Duration {
	return p.localBase + time.Duration(float64(trueTime-p.trueBase)*p.clockRate)
}

// convertToTrueTime returns a true time, not in the past, at which the clock
// has reached localTime.
func (p *Process) convertToTrueTime(localTime time.Duration) time.Duration {
	trueTime := p.trueBase + time.Duration(math.Ceil(float64(localTime-p.localBase)/p.clockRate))
	for p.convertToLocalTime(trueTime) < localTime {
		trueTime++
	}
	return max(trueTime, p.simulation.now)
}
