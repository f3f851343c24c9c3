package retry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// minProgressBytes must arrive within a timeout to extend it.
const minProgressBytes = 16 << 10

// WithProgressTimeout returns the context for one GET. Its timeout starts again while the body
// keeps arriving, up to maximumTimeoutFactor times, so that a slow connection is eventually replaced.
func WithProgressTimeout(ctx context.Context, tasks scheduler.Scheduler, timeout time.Duration) (context.Context, context.CancelFunc) {
	var receivedBytes atomic.Int64
	previousBytes, periodCount := int64(0), 0
	ctx = objectstore.WithProgress(ctx, func(byteCount, _ int64) {
		// A hedge reports too, and begins at 0.
		if stored := receivedBytes.Load(); byteCount > stored {
			receivedBytes.CompareAndSwap(stored, byteCount)
		}
	})
	return tasks.WithExtensibleTimeout(ctx, timeout, func() bool {
		requiredBytes := previousBytes + minProgressBytes
		previousBytes, periodCount = receivedBytes.Load(), periodCount+1
		return previousBytes >= requiredBytes && periodCount < maximumTimeoutFactor
	})
}
