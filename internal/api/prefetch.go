package api

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// prefetchDelay lets many keys share one goroutine. It is short against a barrier.
	prefetchDelay       = 4 * time.Millisecond
	prefetchQueueLength = 1024
)

// prefetchQueue holds the keys of reads that wait for a barrier. Loading their
// values meanwhile moves disk reads out of the burst that follows the barrier.
type prefetchQueue chan []byte

// offerKey never waits, because its caller reads the input of many connections.
func (q prefetchQueue) offerKey(key []byte) {
	select {
	case q <- key:
	default:
	}
}

// runLoads passes keys to load until ctx ends.
func (q prefetchQueue) runLoads(ctx context.Context, load func(key []byte)) {
	var loads errgroup.Group
	defer func() { _ = loads.Wait() }()
	// Without a bound, cold reads would occupy every processor and delay writes.
	loads.SetLimit(maxInitialWorkerCount)
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-q:
			time.Sleep(prefetchDelay)
			keys := append(make([][]byte, 0, 1+len(q)), first)
			for len(keys) < cap(keys) {
				keys = append(keys, <-q)
			}
			loads.TryGo(func() error {
				for _, key := range keys {
					load(key)
				}
				return nil
			})
		}
	}
}
