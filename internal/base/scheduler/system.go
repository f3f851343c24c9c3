package scheduler

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// System is the Scheduler of a real process: goroutines and the monotonic clock.
type System struct{}

var processStart = time.Now()

// Now implements Scheduler.
func (System) Now() time.Duration { return time.Since(processStart) }

// Go implements Scheduler.
func (System) Go(task func()) { go task() }

// Sleep implements Scheduler.
func (System) Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		// Concurrent timers that are already due crash the race detector in a synctest bubble.
		return ctx.Err()
	}
	return channelSignal(nil).Wait(ctx, duration)
}

// WithCancel implements Scheduler.
func (System) WithCancel(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

// WithTimeout implements Scheduler.
func (System) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

// NewSignal implements Scheduler.
func (System) NewSignal() Signal { return make(channelSignal, 1) }

// NewLatch implements Scheduler.
func (System) NewLatch() Latch { return make(channelLatch) }

// Uint64 implements Scheduler. It asks the operating system, because a generator in
// the process would repeat its output after a restore from a memory snapshot.
func (System) Uint64() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	return binary.LittleEndian.Uint64(random[:])
}

type channelSignal chan struct{}

func (s channelSignal) Notify() {
	wakeup.Notify(s)
}

func (s channelSignal) Wait(ctx context.Context, timeout time.Duration) error {
	var expired <-chan time.Time
	if timeout != NoTimeout {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-s:
	case <-expired:
	case <-ctx.Done():
	}
	return ctx.Err()
}

type channelLatch chan struct{}

func (l channelLatch) Open() { close(l) }

func (l channelLatch) Wait(ctx context.Context) error {
	select {
	case <-l:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
