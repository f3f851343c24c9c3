package retry

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// journal/slow-links.md explains these constants.
const (
	initialWindowBytes = 4 << 20
	// minWindowTransfers keeps one object that never arrives from blocking all others.
	minWindowTransfers = 2
	// In a full window, a transfer takes 1.5 times as long as the fastest of its size, plus targetQueueDelay.
	targetQueueDelay = time.Second
	// maxGrowthFactor bounds the growth of the window in one round trip.
	maxGrowthFactor = 4
	// A timeout is at least baseDurationFactor times the duration of the fastest transfer of its size.
	baseDurationFactor = 4
	// UnknownObjectBytes is the size in a Window of an object whose size is not known before its GET.
	UnknownObjectBytes = 2 << 20
)

// Window limits the bytes in flight to what the link delivers well within the timeouts.
// Parallel transfers share the link equally, so without it they would all time out together, and again at each attempt.
// Unlike a TransferWindow, it admits each attempt, and runs on any scheduler.
type Window struct {
	scheduler scheduler.Scheduler

	mutex                    sync.Mutex
	limitBytes, runningBytes int64
	runningCount             int
	// baseDurations holds the duration of the fastest transfer, or 0, for each bit length of the size.
	baseDurations [64]time.Duration
	waiters       []*windowWaiter
}

// Transfer is one attempt in a Window. The zero value belongs to none.
type Transfer struct {
	window    *Window
	byteCount int64
	startTime time.Duration
}

type windowWaiter struct {
	byteCount int64
	// transfer is set before admitted opens.
	transfer Transfer
	admitted scheduler.Latch
}

// NewWindow returns the window of one direction of a link.
func NewWindow(tasks scheduler.Scheduler) *Window {
	return &Window{scheduler: tasks, limitBytes: initialWindowBytes}
}

type windowShareKey struct{}

// windowShare is what each attempt of one call of Store.Do takes. Without a window, it takes nothing.
type windowShare struct {
	window    *Window
	byteCount int64
}

// WithWindow returns a context in which each attempt of Store.Do waits for byteCount of window, before its timeout starts.
func WithWindow(parent context.Context, window *Window, byteCount int64) context.Context {
	return context.WithValue(parent, windowShareKey{}, windowShare{window, byteCount})
}

// takeWindowShare also returns a context without the share, so that a nested request does not wait for its own attempt.
func takeWindowShare(ctx context.Context) (windowShare, context.Context) {
	share, _ := ctx.Value(windowShareKey{}).(windowShare)
	if share.window == nil || ctx.Value(transferWindowKey{}) != nil { // A TransferWindow has admitted the request already.
		return windowShare{}, ctx
	}
	return share, WithWindow(ctx, nil, 0)
}

// waitForRoom admits retries first, so that a lasting failure shows in the attempts of one request.
func (s windowShare) waitForRoom(ctx context.Context, isRetry bool) (Transfer, error) {
	w := s.window
	if w == nil {
		return Transfer{}, nil
	}
	w.mutex.Lock()
	if len(w.waiters) == 0 && w.hasRoom(s.byteCount) {
		defer w.mutex.Unlock()
		return w.addTransfer(s.byteCount), nil
	}
	waiter, index := &windowWaiter{byteCount: s.byteCount, admitted: w.scheduler.NewLatch()}, len(w.waiters)
	if isRetry {
		index = 0
	}
	w.waiters = slices.Insert(w.waiters, index, waiter)
	w.admitWaiters()
	w.mutex.Unlock()
	if waiter.admitted.Wait(ctx) == nil {
		return waiter.transfer, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if waiter.transfer.window != nil {
		w.removeTransfer(waiter.transfer)
	}
	w.waiters = slices.DeleteFunc(w.waiters, func(candidate *windowWaiter) bool { return candidate == waiter })
	w.admitWaiters()
	return Transfer{}, ctx.Err()
}

func (w *Window) hasRoom(byteCount int64) bool {
	return w.runningCount < minWindowTransfers || w.runningBytes+byteCount <= w.limitBytes
}

func (w *Window) addTransfer(byteCount int64) Transfer {
	w.runningCount, w.runningBytes = w.runningCount+1, w.runningBytes+byteCount
	return Transfer{w, byteCount, w.scheduler.Now()}
}

func (w *Window) removeTransfer(transfer Transfer) {
	w.runningCount, w.runningBytes = w.runningCount-1, w.runningBytes-transfer.byteCount
}

func (w *Window) admitWaiters() {
	for ; len(w.waiters) > 0 && w.hasRoom(w.waiters[0].byteCount); w.waiters = w.waiters[1:] {
		w.waiters[0].transfer = w.addTransfer(w.waiters[0].byteCount)
		w.waiters[0].admitted.Open()
	}
}

// HasRoom and StartTransfer are for a caller with a queue of its own.
func (w *Window) HasRoom(byteCount int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasRoom(byteCount)
}

// StartTransfer does not wait for room. The caller must call Transfer.Finish.
func (w *Window) StartTransfer(byteCount int64) Transfer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.addTransfer(byteCount)
}

// GetLimit returns the bytes that may be in flight at present.
func (w *Window) GetLimit() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limitBytes
}

// ExtendTimeout returns timeout, or more if the link is known to be too slow for it.
func (t Transfer) ExtendTimeout(timeout time.Duration) time.Duration {
	if t.window == nil {
		return timeout
	}
	t.window.mutex.Lock()
	defer t.window.mutex.Unlock()
	return max(timeout, baseDurationFactor**t.getBaseDuration())
}

func (t Transfer) getBaseDuration() *time.Duration {
	return &t.window.baseDurations[bits.Len64(uint64(t.byteCount))]
}

// Finish ends the attempt with its result. An error without a timeout says nothing about the link.
func (t Transfer) Finish(err error, hasTimedOut bool) {
	w := t.window
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		w.adjustLimit(t, max(w.scheduler.Now()-t.startTime, time.Microsecond))
	} else if hasTimedOut {
		w.limitBytes = max(min(w.limitBytes-t.byteCount, max(w.runningBytes, initialWindowBytes)), 0)
	}
	w.removeTransfer(t)
	w.admitWaiters()
}

// adjustLimit makes the transfers of one round trip together scale the limit by the ratio of the target to their duration.
func (w *Window) adjustLimit(transfer Transfer, duration time.Duration) {
	baseDuration := transfer.getBaseDuration()
	// No queue of this window delays a transfer once the window is at its minimum, so the store or the link has become slower.
	isAtMinimum := w.runningCount <= minWindowTransfers && w.runningBytes > w.limitBytes
	if *baseDuration == 0 || duration < *baseDuration || isAtMinimum {
		*baseDuration = duration
	}
	ratio := min(float64(*baseDuration*3/2+targetQueueDelay)/float64(duration), maxGrowthFactor)
	if isUsed := 2*w.runningBytes >= w.limitBytes; isUsed {
		w.limitBytes = max(w.limitBytes+int64((ratio-1)*float64(transfer.byteCount)), 0)
	}
}
