package etcdapi

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// maxQueueingDelay is exceeded briefly by bursts and garbage collections, so
	// only a delay that stays above it for overloadPeriod is overload. A lower
	// value refuses calls that a saturated member would serve in larger batches.
	maxQueueingDelay = 50 * time.Millisecond
	overloadPeriod   = 400 * time.Millisecond
	// minInflightLimit is too few calls to saturate a core. With fewer, the delay
	// has another cause, and refusing them would not reduce it.
	minInflightLimit = 1000
)

// admission bounds the short calls in flight. The configured limit catches a
// slow store. When the CPU is saturated, requests queue in sockets instead, where
// no counter sees them, so the limit falls until that queue is short again.
type admission struct {
	maxLimit int64
	limit    atomic.Int64
	count    atomic.Int64
	// peakCount approximates the highest count since the last sample. Each commit empties count.
	peakCount atomic.Int64
	// delayedFor is how long the delay has exceeded maxQueueingDelay.
	delayedFor time.Duration
}

func newAdmission(maxLimit int64) *admission {
	a := &admission{maxLimit: maxLimit}
	a.limit.Store(maxLimit)
	return a
}

// enter reports whether a call is admitted. leave follows in either case.
func (a *admission) enter() bool {
	count := a.count.Add(1)
	if count > a.peakCount.Load() {
		a.peakCount.Store(count)
	}
	return count <= a.limit.Load()
}

func (a *admission) leave() { a.count.Add(-1) }

// observeDelay adjusts the limit to one sample, which follows the previous one by probeInterval.
func (a *admission) observeDelay(delay time.Duration) {
	limit, peakCount := a.limit.Load(), a.peakCount.Swap(a.count.Load())
	if delay <= maxQueueingDelay {
		a.delayedFor = 0
		limit += limit / 16
	} else {
		// One long pause is not overload, so a sample counts for half the period at most.
		a.delayedFor += min(probeInterval+delay, overloadPeriod/2)
		if a.delayedFor > overloadPeriod {
			limit = min(limit, peakCount) * 7 / 8
		}
	}
	a.limit.Store(min(max(limit, minInflightLimit), a.maxLimit))
}

// delayProbe measures how long input waits to be read. A pipe goes through the
// same poller and run queues as the clients' sockets. A timer would bypass the poller.
type delayProbe struct {
	reader, writer *os.File
}

func newDelayProbe() (delayProbe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return delayProbe{}, fmt.Errorf("create the pipe that measures queueing delay: %w", err)
	}
	return delayProbe{reader, writer}, nil
}

// run calls observe with each sample until ctx ends.
func (p delayProbe) run(ctx context.Context, observe func(delay time.Duration)) {
	defer p.writer.Close()
	defer p.reader.Close()
	for ctx.Err() == nil {
		dueAt := time.Now().Add(probeInterval)
		time.AfterFunc(probeInterval, func() { _, _ = p.writer.Write([]byte{0}) })
		if _, err := p.reader.Read(make([]byte, 1)); err != nil {
			return
		}
		observe(time.Since(dueAt))
	}
}
