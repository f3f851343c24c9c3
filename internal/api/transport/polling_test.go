package transport

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
