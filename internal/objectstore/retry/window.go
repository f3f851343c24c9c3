package retry

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	// The window holds what the links carry in windowDuration, which allows for several round trips of each transfer.
	windowDuration = 4 * time.Second
	minWindowBytes = 4 << 20
	maxWindowBytes = 256 << 20
	// The estimate of the rate starts as if initialBusyTime had been measured at initialBytesPerSecond.
	initialBytesPerSecond = 2 << 20
	initialBusyTime       = 250 * time.Millisecond
	// minBytesPerSecond is 3 Mbit/s, the slowest link that the self-test accepts.
	minBytesPerSecond = 375_000
	// maxTransferTime suffices for the largest object at minBytesPerSecond. It bounds the wait for requests that an outage has swallowed.
	maxTransferTime = time.Minute
)

// TransferWindow bounds the bytes in flight of a bulk copy by the measured rate of its links, and extends the timeouts of Store by
// the time that those bytes take. With fixed timeouts, concurrent transfers on a slow link all expire, and none ever completes.
// It is safe for concurrent use, and uses the system clock.
type TransferWindow struct {
	// admission orders the waiting transfers, so that small ones do not starve a large one.
	admission *semaphore.Weighted
	released  scheduler.Signal

	mutex        sync.Mutex
	pendingBytes int64
	// completedBytes took busySeconds. Both decay with the time in which transfers are pending.
	completedBytes, busySeconds float64
	// sampledAt is when a transfer last ended, or the window ceased to be empty.
	sampledAt time.Duration
}

type transferWindowKey struct{}

// WithTransferWindow returns a new window, and a context whose requests share the links with its transfers.
func WithTransferWindow(parent context.Context) (context.Context, *TransferWindow) {
	w := &TransferWindow{
		admission: semaphore.NewWeighted(1), released: scheduler.System{}.NewSignal(),
		completedBytes: initialBytesPerSecond * initialBusyTime.Seconds(), busySeconds: initialBusyTime.Seconds(),
	}
	return context.WithValue(parent, transferWindowKey{}, w), w
}

// RunTransfer calls transfer once byteCount fits in the window, or the window is empty.
func (w *TransferWindow) RunTransfer(ctx context.Context, byteCount int64, transfer func() error) error {
	if err := w.admission.Acquire(ctx, 1); err != nil {
		return err
	}
	var err error
	for err == nil && !w.tryReserve(byteCount) {
		err = w.released.Wait(ctx, scheduler.NoTimeout)
	}
	if w.admission.Release(1); err != nil {
		return err
	}
	err = transfer()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The new period has its full weight, because the bytes of concurrent transfers all count at its end.
	now := scheduler.System{}.Now()
	elapsed := (now - w.sampledAt).Seconds()
	weight := math.Exp(-elapsed / windowDuration.Seconds())
	w.completedBytes, w.busySeconds, w.sampledAt = weight*w.completedBytes, weight*w.busySeconds+elapsed, now
	if w.pendingBytes -= byteCount; err == nil {
		w.completedBytes += float64(byteCount)
	}
	w.released.Notify()
	return err
}

func (w *TransferWindow) tryReserve(byteCount int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pendingBytes == 0 {
		w.sampledAt = scheduler.System{}.Now()
	} else if limit := min(max(w.estimateRate()*windowDuration.Seconds(), minWindowBytes), maxWindowBytes); w.pendingBytes+byteCount > int64(limit) {
		return false
	}
	w.pendingBytes += byteCount
	return true
}

// estimateRate returns the bytes per second while transfers are pending. It requires the mutex.
func (w *TransferWindow) estimateRate() float64 {
	return max(w.completedBytes/(w.busySeconds+(scheduler.System{}.Now()-w.sampledAt).Seconds()), minBytesPerSecond)
}

// estimateTransferTime returns twice the time that the pending bytes should take.
func (w *TransferWindow) estimateTransferTime() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(time.Duration(2*float64(w.pendingBytes)/w.estimateRate()*float64(time.Second)), maxTransferTime)
}

// limitSharedAttempt is limitAttempt for a ctx that may have a TransferWindow. The extension is computed
// at the expiry of timeout, because the first transfer of a burst shares the links with all later ones.
func (s Store) limitSharedAttempt(ctx context.Context, timeout time.Duration, isFirst bool) (context.Context, context.CancelFunc) {
	usualContext, cancelUsual := s.limitAttempt(ctx, timeout, isFirst)
	window, hasWindow := ctx.Value(transferWindowKey{}).(*TransferWindow)
	if !hasWindow {
		return usualContext, cancelUsual
	}
	ctx, cancel := s.Scheduler.WithCancel(ctx)
	s.Scheduler.Go(func() {
		<-usualContext.Done()
		_ = s.Scheduler.Sleep(ctx, window.estimateTransferTime()) // The attempt may have ended.
		cancel()
	})
	return ctx, func() { cancel(); cancelUsual() }
}
