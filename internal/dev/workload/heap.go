package workload

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	allocatedBytesPerRequest = 500
	// A write also allocates its value, and a failed compare-and-swap the one that it reads.
	allocatedBytesPerWrite = 1000
	// inFlightSeconds of arrivals each hold a goroutine's stack and buffers, of about inFlightBytes.
	inFlightSeconds = 0.2
	inFlightBytes   = 20_000
)

// estimateAllocatedBytes returns what one shard allocates during the load.
func (c *Config) estimateAllocatedBytes() float64 {
	requestRate := c.ReadRate + c.StaleReadRate + c.WriteRate
	rate := requestRate*allocatedBytesPerRequest + c.WriteRate*(allocatedBytesPerWrite+1.5*float64(c.ValueSize))
	seconds := (c.WarmUp + c.Duration).Seconds()
	if c.BurstAt > 0 {
		seconds += max(c.BurstFactor-1, 0) * c.BurstDuration.Seconds()
	}
	return (rate*seconds + requestRate*inFlightSeconds*inFlightBytes) * c.Scale / float64(c.ShardCount)
}

// prepareHeap makes byteCount bytes of free heap resident, within the memory
// limit, and collects the setup's garbage. On a virtual machine, first use of a
// page can cost more than the request that needs it, and delays that request.
func prepareHeap(byteCount float64) {
	defer runtime.GC()
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		return // Without a limit, the collector keeps the heap small.
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	byteCount = min(byteCount, 0.9*float64(limit)-float64(statistics.Sys))
	parts := make([][]byte, runtime.GOMAXPROCS(0))
	var writers sync.WaitGroup
	for index := range parts {
		writers.Go(func() {
			parts[index] = make([]byte, max(int(byteCount), 0)/len(parts))
			for offset := 0; offset < len(parts[index]); offset += os.Getpagesize() {
				parts[index][offset] = 1
			}
		})
	}
	writers.Wait()
}
