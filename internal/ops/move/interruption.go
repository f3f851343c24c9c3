package move

import (
	"context"
	"errors"
	"log/slog"
	"sync"
)

// sealedSection defers an interruption from the seal to the activation, because it would leave the cluster down. The zero value is usable.
type sealedSection struct {
	// mutex is held in the section, and by the cancellation.
	mutex     sync.Mutex
	isEntered bool
}

// deferInterruption returns a context that ends with parent, but not within the section if parent was merely cancelled.
func (s *sealedSection) deferInterruption(parent context.Context, logger *slog.Logger) context.Context {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() {
		cause := context.Cause(parent)
		if errors.Is(cause, context.Canceled) {
			if !s.mutex.TryLock() {
				logger.Warn("finishing the move first, because the source is sealed; a second signal ends the command, and leaves the cluster down")
				s.mutex.Lock()
			}
			defer s.mutex.Unlock()
		}
		cancel(cause)
	})
	return ctx
}

// enterSection and leaveSection are called by one task, and may be repeated.
func (s *sealedSection) enterSection() {
	if !s.isEntered {
		s.mutex.Lock()
		s.isEntered = true
	}
}

func (s *sealedSection) leaveSection() {
	if s.isEntered {
		s.isEntered = false
		s.mutex.Unlock()
	}
}
