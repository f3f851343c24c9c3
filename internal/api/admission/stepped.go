package admission

import (
	"context"
	"time"
)

// SteppedLogSpace is the gate LogSpace of a Controller for one connection, on its caller's clock and without goroutines.
// The simulations of the log use it, because Run measures the real processors.
type SteppedLogSpace struct {
	gate         gate
	maintainedAt time.Time
}

// NewSteppedLogSpace uses only GetIntakeLevel and AreLinksCongested of config.
func NewSteppedLogSpace(config Config, now time.Time) *SteppedLogSpace {
	s := &SteppedLogSpace{maintainedAt: now}
	s.gate.initialize(LogSpace, config)
	s.gate.maintain(now)
	return s
}

// Enqueue is Controller.Enqueue for a write of byteCount bytes. If it reports true, Step is due.
func (s *SteppedLogSpace) Enqueue(now time.Time, byteCount int64, resume func(error)) (isFirstWaiter bool) {
	if s.gate.tryPass(byteCount) {
		resume(nil)
		return false
	}
	isFirstWaiter, err := s.gate.enqueue(newWaiter(context.Background(), Caller{}, Demand{LogSpace: byteCount}, resume, now))
	if err != nil {
		resume(err)
	}
	return isFirstWaiter
}

// Step does the work of Controller.Run, and returns the delay until the next step.
func (s *SteppedLogSpace) Step(now time.Time) time.Duration {
	if now.Sub(s.maintainedAt) >= adjustInterval {
		s.maintainedAt = now
		s.gate.maintain(now)
	}
	if s.gate.waitingCount.Load() == 0 {
		return adjustInterval - now.Sub(s.maintainedAt)
	}
	for _, w := range s.gate.release(now) {
		w.resume(w.err)
	}
	return dispatchInterval
}
