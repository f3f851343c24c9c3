package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPrefetchesAreBoundedAndAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		queue, diskReady := make(prefetchQueue, 3), make(chan struct{})
		var startedCount atomic.Int64
		var hasReturned atomic.Bool
		go func() {
			queue.runLoads(ctx, func([]byte) {
				startedCount.Add(1)
				<-diskReady
			})
			hasReturned.Store(true)
		}()
		for range maxInitialWorkerCount + 2 {
			synctest.Wait()
			for range 10 {
				queue.offerKey([]byte("key"))
			}
			time.Sleep(2 * prefetchDelay)
		}
		cancel()
		synctest.Wait()
		assert.EqualValues(t, maxInitialWorkerCount, startedCount.Load())
		assert.False(t, hasReturned.Load())

		close(diskReady)
		synctest.Wait()
		assert.EqualValues(t, maxInitialWorkerCount*(1+cap(queue)), startedCount.Load())
		assert.True(t, hasReturned.Load())
	})
}
