package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputIsBatchedOnlyUnderLoadAndWithWaitingCalls(t *testing.T) {
	var monitor loadMonitor
	now, cpuTime := time.Now(), time.Hour
	monitor.measureLoad(now, cpuTime)
	getInterval := func(processorShare float64, callRate, waitingCount int64) time.Duration {
		monitor.finishedCallCount.Store(monitor.startedCallCount.Add(callRate) - waitingCount)
		now, cpuTime = now.Add(time.Second), cpuTime+time.Duration(processorShare*float64(runtime.GOMAXPROCS(0))*float64(time.Second))
		monitor.measureLoad(now, cpuTime)
		return monitor.getBatchInterval()
	}
	require.Zero(t, getInterval(0.2, batchedCallRate-1, 10_000))
	require.Equal(t, busyBatchInterval, getInterval(0.8, 1000, 10_000))
	require.Zero(t, getInterval(0.8, busyCallRate, 16))
	require.Equal(t, busyBatchInterval, getInterval(0.2, busyCallRate, 10_000))
	require.Equal(t, batchInterval, getInterval(0.2, batchedCallRate, 10_000))
	require.False(t, monitor.isBusy(), "reads are not spaced at that rate")
	require.Zero(t, getInterval(0.2, busyCallRate, 16))
	require.False(t, monitor.isBusy(), "a closed loop of stale reads is not spaced")
	require.Zero(t, getInterval(0.2, 1000, 10_000))
}
