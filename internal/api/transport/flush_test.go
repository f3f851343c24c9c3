package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplyDoesNotWaitInFlushQueue(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, ""))
	call, queue := <-f.held, &f.server.flushes
	// With every flusher counted as running, nothing drains the queue.
	queue.mutex.Lock()
	queue.flusherCount += maxFlusherCount
	queue.mutex.Unlock()
	require.Eventually(t, func() bool {
		call.conn.mutex.Lock()
		defer call.conn.mutex.Unlock()
		return !call.conn.isReading && !call.conn.isFlushing
	}, testTimeout, time.Millisecond)
	call.Finish(new([]byte), nil)

	c.check(c.startCall(3, asyncPath, "abc"))
	c.expect("HEADERS", "DATA 5", "status 0", "HEADERS", "DATA 8", "status 0")
}

func TestInputIsBatchedOnlyWithBusyProcessorsAndWaitingCalls(t *testing.T) {
	var policy pollingPolicy
	now, cpuTime := time.Now(), time.Hour
	policy.measureProcessors(now, cpuTime)
	shouldBatch := func(processorShare float64, callCount int64) bool {
		now, cpuTime = now.Add(time.Second), cpuTime+time.Duration(processorShare*float64(runtime.GOMAXPROCS(0))*float64(time.Second))
		policy.measureProcessors(now, cpuTime)
		policy.asyncCallCount.Store(callCount)
		return policy.shouldBatch()
	}
	require.False(t, shouldBatch(0.2, 10_000))
	require.True(t, shouldBatch(0.8, 10_000))
	require.False(t, shouldBatch(0.8, 16))
	require.False(t, shouldBatch(0.2, 10_000))
}
