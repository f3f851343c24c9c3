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
	// From busyPercent of the processors in use, requests wait to save CPU time.
	busyPercent = 50
	// batchInterval is the time between two batches of input.
	batchInterval = 2 * time.Millisecond
)

// loadMonitor decides when the server trades latency for CPU time (journal/response-order.md).
type loadMonitor struct {
	asyncCallCount   atomic.Int64
	processorPercent atomic.Int64
	// measuredAt and cpuTime belong to the caller of measureProcessors.
	measuredAt time.Time
	cpuTime    time.Duration
}

func (m *loadMonitor) hasBusyProcessors() bool { return m.processorPercent.Load() >= busyPercent }

// getBatchInterval returns 0 if input is to be read as it arrives.
func (m *loadMonitor) getBatchInterval() time.Duration {
	if !m.hasBusyProcessors() || m.asyncCallCount.Load() < busyCallCount {
		return 0
	}
	return batchInterval
}

// measureProcessors takes the CPU time that the process has used until now.
func (m *loadMonitor) measureProcessors(now time.Time, cpuTime time.Duration) {
	usedCount := (cpuTime - m.cpuTime).Seconds() / now.Sub(m.measuredAt).Seconds()
	m.processorPercent.Store(int64(100 * usedCount / float64(runtime.GOMAXPROCS(0))))
	m.measuredAt, m.cpuTime = now, cpuTime
}
