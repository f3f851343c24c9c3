package transport

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// busyCallCount is a number of unfinished asynchronous calls that only calls which wait for
	// much longer than a batch reach. Batches would slow down a closed loop of stale reads.
	busyCallCount = 128
	// busyProcessorShare is the part of the processors that must be in use for the saving to matter.
	busyProcessorShare = 0.5
)

// pollingPolicy decides when input is read in batches, which saves a tenth of the
// member's CPU time and delays a request by about 1 ms (journal/hot-path.md).
type pollingPolicy struct {
	asyncCallCount    atomic.Int64
	hasBusyProcessors atomic.Bool
	// measuredAt and cpuTime belong to the caller of measureProcessors.
	measuredAt time.Time
	cpuTime    time.Duration
}

func (p *pollingPolicy) shouldBatch() bool {
	return p.hasBusyProcessors.Load() && p.asyncCallCount.Load() >= busyCallCount
}

// measureProcessors takes the CPU time that the process has used until now.
func (p *pollingPolicy) measureProcessors(now time.Time, cpuTime time.Duration) {
	usedCount := (cpuTime - p.cpuTime).Seconds() / now.Sub(p.measuredAt).Seconds()
	p.hasBusyProcessors.Store(usedCount > busyProcessorShare*float64(runtime.GOMAXPROCS(0)))
	p.measuredAt, p.cpuTime = now, cpuTime
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
