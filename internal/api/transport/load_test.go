package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputIsBatchedOnlyWithBusyProcessorsAndWaitingCalls(t *testing.T) {
	var monitor loadMonitor
	now, cpuTime := time.Now(), time.Hour
	monitor.measureProcessors(now, cpuTime)
	shouldBatch := func(processorShare float64, callCount int64) bool {
		now, cpuTime = now.Add(time.Second), cpuTime+time.Duration(processorShare*float64(runtime.GOMAXPROCS(0))*float64(time.Second))
		monitor.measureProcessors(now, cpuTime)
		monitor.asyncCallCount.Store(callCount)
		return monitor.getBatchInterval() > 0
	}
	require.False(t, shouldBatch(0.2, 10_000))
	require.True(t, shouldBatch(0.8, 10_000))
	require.False(t, shouldBatch(0.8, 16))
	require.False(t, shouldBatch(0.2, 10_000))
}
