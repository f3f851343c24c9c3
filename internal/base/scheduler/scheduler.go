// Package scheduler abstracts time, concurrency and randomness, so that a
// seeded simulation can run the production code deterministically.
//
// Code that runs on a Scheduler blocks only through this package or an
// objectstore.Store, and never holds a mutex while it blocks. It does not use
// the go statement, channels, the time package's clock or global randomness,
// and map iteration order does not influence what it does.
package scheduler

import (
	"context"
	"time"
)

// NoTimeout disables the timeout of Signal.Wait.
const NoTimeout time.Duration = -1

// Scheduler runs tasks and tells time.
type Scheduler interface {
	// Now returns monotonic time since an arbitrary origin.
	Now() time.Duration
	// Go starts task concurrently.
	Go(task func())
	// Sleep blocks for duration. It returns ctx.Err() if ctx ends first.
	Sleep(ctx context.Context, duration time.Duration) error
	// WithCancel is context.WithCancel.
	WithCancel(ctx context.Context) (context.Context, context.CancelFunc)
	// WithTimeout is context.WithTimeout on this scheduler's clock.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// WithExtensibleTimeout is WithTimeout for a positive timeout, which starts again at each expiry at which isExtended returns true.
	// isExtended must not block.
	WithExtensibleTimeout(ctx context.Context, timeout time.Duration, isExtended func() bool) (context.Context, context.CancelFunc)
	// NewSignal returns a Signal with no pending notification.
	NewSignal() Signal
	// NewLatch returns a closed Latch.
	NewLatch() Latch
	// Uint64 returns a random number. It makes a Scheduler a rand.Source.
	Uint64() uint64
}

// Signal wakes one waiting task. Notifications coalesce and are never lost.
type Signal interface {
	// Notify never blocks.
	Notify()
	// Wait returns nil after a notification or after timeout, and ctx.Err()
	// if ctx ends first.
	Wait(ctx context.Context, timeout time.Duration) error
}

// Latch is a one-time event that any number of tasks wait for.
type Latch interface {
	// Open releases all present and future waiters. It is called at most once.
	Open()
	// Wait returns nil once the latch is open, and ctx.Err() if ctx ends first.
	Wait(ctx context.Context) error
}
