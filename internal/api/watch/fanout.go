package watch

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/cacheline"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// streamsPerWorker is the number of streams of a fanOut for which one worker starts.
	streamsPerWorker = 256
	// fanOutTimeout bounds the time for which a stream waits behind others. Its own goroutine delivers after that.
	fanOutTimeout = 4 * time.Millisecond
	// slowStreamBatchCount is the number of batches for which workers skip a stream whose round was running at a timeout.
	slowStreamBatchCount = 100
)

// maxFanOutWorkerCount leaves processors to the log and to apply.
var maxFanOutWorkerCount = max(1, runtime.GOMAXPROCS(0)/2)

// fanOut runs a round of delivery for each stream of one batch on a few workers. To wake the goroutine
// of each stream would cost as much as its round, because its stack has left the processor's caches.
// Each stream gets either a round or a wake-up.
type fanOut struct {
	// streams is nil once all are taken, because a blocked worker keeps the fanOut.
	streams     atomic.Pointer[[]*stream]
	nextIndex   atomic.Int64
	timer       *time.Timer
	hasTimedOut atomic.Bool
}

func startFanOut(streams []*stream) {
	if len(streams) == 0 {
		return
	}
	f := new(fanOut)
	f.streams.Store(&streams)
	f.timer = time.AfterFunc(fanOutTimeout, f.wakeRemainingStreams)
	for range min(1+len(streams)/streamsPerWorker, maxFanOutWorkerCount) {
		go f.runWorker()
	}
}

// takeStream returns nil once every stream is taken.
func (f *fanOut) takeStream() *stream {
	streams := f.streams.Load()
	index := int(f.nextIndex.Add(1) - 1)
	if streams == nil || index >= len(*streams) {
		return nil
	}
	if index+1 < len(*streams) {
		cacheline.PrefetchObject((*streams)[index+1])
	} else {
		f.streams.Store(nil) // Whoever has a lower index has loaded streams before.
	}
	return (*streams)[index]
}

func (f *fanOut) wakeRemainingStreams() {
	f.hasTimedOut.Store(true)
	for s := f.takeStream(); s != nil; s = f.takeStream() {
		wakeup.Notify(s.wakeup)
	}
}

func (f *fanOut) runWorker() {
	scheduler.GrowStack()
	for s := f.takeStream(); s != nil; s = f.takeStream() {
		if !s.turn.TryLock() {
			wakeup.Notify(s.wakeup)
			continue
		}
		needsWakeup := f.deliverToStream(s)
		if s.turn.Unlock(); needsWakeup {
			wakeup.Notify(s.wakeup)
		}
	}
	f.timer.Stop()
}

// deliverToStream needs s.turn, and reports whether the stream's goroutine has work to do.
func (f *fanOut) deliverToStream(s *stream) (needsWakeup bool) {
	if s.failure != nil || s.skippedBatchCount > 0 {
		s.skippedBatchCount--
		return true
	}
	if s.failure = s.deliverRound(s.ctx); s.failure == nil {
		s.failure = s.followKeyPeriod()
	}
	if f.hasTimedOut.Load() {
		s.skippedBatchCount = slowStreamBatchCount
	}
	return s.failure != nil || s.progress.nextWindow != nil
}
