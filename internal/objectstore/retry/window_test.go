package retry_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
)

// sharedLink divides its rate evenly among the requests in flight.
type sharedLink struct {
	bytesPerSecond          int64
	latency                 time.Duration
	requestCount, sentBytes atomic.Int64
}

func (l *sharedLink) sendBytes(ctx context.Context, byteCount int64) error {
	const ticksPerSecond = 20
	if err := (scheduler.System{}).Sleep(ctx, l.latency); err != nil {
		return err
	}
	l.requestCount.Add(1)
	defer l.requestCount.Add(-1)
	for byteCount > 0 {
		if err := (scheduler.System{}).Sleep(ctx, time.Second/ticksPerSecond); err != nil {
			return err
		}
		share := min(byteCount, l.bytesPerSecond/ticksPerSecond/l.requestCount.Load())
		l.sentBytes.Add(share)
		byteCount -= share
	}
	return nil
}

func newWindowStore() retry.Store {
	return retry.Store{Scheduler: scheduler.System{}, Store: promptStore{}, Clock: new(storeclock.Clock), Logger: slog.New(slog.DiscardHandler), Timeout: 500 * time.Millisecond}
}

func TestTransferWindowFillsLinkWithoutRepeatedBytes(t *testing.T) {
	const objectCount, objectBytes = 300, 1_400_000
	for _, megabits := range []int64{3, 50, 1000} {
		synctest.Test(t, func(t *testing.T) {
			link := &sharedLink{bytesPerSecond: megabits * 125_000, latency: 200 * time.Millisecond}
			minDuration := time.Duration(objectCount*objectBytes/link.bytesPerSecond) * time.Second
			ctx, cancel := context.WithTimeout(t.Context(), minDuration*5/4+3*time.Second)
			defer cancel()
			ctx, window := retry.WithTransferWindow(ctx)
			require.NoError(t, scheduler.ForEach(ctx, scheduler.System{}, objectCount, 256, func(ctx context.Context, _ int) error {
				return window.RunTransfer(ctx, objectBytes, func() error {
					return newWindowStore().Do(ctx, "key", func(ctx context.Context) error { return link.sendBytes(ctx, objectBytes) })
				})
			}), "%d Mbit/s", megabits)
			assert.LessOrEqual(t, link.sentBytes.Load(), int64(objectCount*objectBytes*105/100), "%d Mbit/s", megabits)
		})
	}
}

func TestTransferWindowRepeatsSmallRequestPromptly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, window := retry.WithTransferWindow(t.Context())
		startTime := time.Now()
		require.NoError(t, window.RunTransfer(ctx, 1000, func() error { return newWindowStore().Do(ctx, "key", loseFirstResponse()) }))
		assert.Less(t, time.Since(startTime), time.Second)
	})
}
