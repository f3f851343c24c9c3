package transport

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// busyCallCount is a number of unfinished asynchronous calls that only calls which wait for
	// much longer than a batch reach. Batches would slow down a closed loop of stale reads.
	busyCallCount = 128
	// From busyPercent of the processors in use, or from busyCallRate calls a second, requests and the responses to reads
	// wait to save CPU time. The rate also covers a process that shares its processors, and so never gets that part of them.
	busyPercent  = 50
	busyCallRate = 40_000
	// From batchedCallRate, only requests wait, and for less. A wake-up for each would cost more than the call.
	batchedCallRate = 18_000
	// These are the times between two batches of input.
	busyBatchInterval = 2 * time.Millisecond
	batchInterval     = time.Millisecond
)

// loadMonitor decides when the server trades latency for CPU time (journal/response-order.md, journal/request-cost.md).
type loadMonitor struct {
	// These count the asynchronous calls.
	startedCallCount, finishedCallCount atomic.Int64
	// callRate is 0 unless calls were waiting at its measurement.
	processorPercent, callRate atomic.Int64
	// The remaining fields belong to the caller of measureLoad.
	measuredAt        time.Time
	cpuTime           time.Duration
	measuredCallCount int64
}

func (m *loadMonitor) hasWaitingCalls() bool {
	return m.startedCallCount.Load()-m.finishedCallCount.Load() >= busyCallCount
}

func (m *loadMonitor) isBusy() bool {
	return m.processorPercent.Load() >= busyPercent || m.callRate.Load() >= busyCallRate
}

// getBatchInterval returns 0 if input is to be read as it arrives.
func (m *loadMonitor) getBatchInterval() time.Duration {
	switch {
	case !m.hasWaitingCalls():
	case m.isBusy():
		return busyBatchInterval
	case m.callRate.Load() >= batchedCallRate:
		return batchInterval
	}
	return 0
}

// measureLoad takes the CPU time that the process has used until now.
func (m *loadMonitor) measureLoad(now time.Time, cpuTime time.Duration) {
	seconds, callCount := now.Sub(m.measuredAt).Seconds(), m.startedCallCount.Load()
	usedCount := (cpuTime - m.cpuTime).Seconds() / seconds
	callRate := float64(callCount-m.measuredCallCount) / seconds
	if !m.hasWaitingCalls() {
		callRate = 0
	}
	m.callRate.Store(int64(callRate))
	m.processorPercent.Store(int64(100 * usedCount / float64(runtime.GOMAXPROCS(0))))
	m.measuredAt, m.cpuTime, m.measuredCallCount = now, cpuTime, callCount
}
