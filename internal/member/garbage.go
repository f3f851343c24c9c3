package member

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	gcPercent = 800
	// runtimeBytes is the memory of the runtime beside the heap and the stacks.
	runtimeBytes       = 64 << 20
	heapSampleInterval = 100 * time.Millisecond
	liveSampleCount    = 50
	trimInterval       = 2 * time.Second
)

// TuneGarbageCollector prepares the heap, and starts a goroutine that keeps the whole process within
// memory until ctx ends. It is for a process that runs one member and nothing else, and Run does not call it.
// The runtime's own variables take precedence.
//
// Collections are rare, because each one slows every request for longer than a PUT takes.
func TuneGarbageCollector(ctx context.Context, memory budget.Memory) {
	configureAllocator()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	// A huge page can be resident while the runtime counts it as released, so the advice ends at the lowest limit.
	adviseHugePages(min(selectHeapLimit(memory, 0, 0), debug.SetMemoryLimit(-1)))
	if os.Getenv("GOMEMLIMIT") == "" {
		go adjustHeapLimit(ctx, memory)
	}
}

// adjustHeapLimit follows the live heap and the memory of the C allocator until ctx ends.
func adjustHeapLimit(ctx context.Context, memory budget.Memory) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	maxForeignBytes := (memory.CacheBytes-mvcc.GetHeapCacheSize(memory.CacheBytes))*5/4 + runtimeBytes/2
	var trimmedAt time.Time
	var recentLiveBytes []int64
	ticker := time.NewTicker(heapSampleInterval)
	defer ticker.Stop()
	for limit := int64(0); ctx.Err() == nil; <-ticker.C {
		metrics.Read(samples)
		liveBytes, goBytes := samples[0].Value.Uint64()+samples[1].Value.Uint64(), samples[2].Value.Uint64()-samples[3].Value.Uint64()
		foreignBytes := readAnonymousBytes() - int64(goBytes)
		if foreignBytes > maxForeignBytes && time.Since(trimmedAt) >= trimInterval {
			trimAllocator()
			trimmedAt = time.Now()
		}
		next := selectHeapLimit(memory, int64(liveBytes), foreignBytes)
		recentLiveBytes = append(recentLiveBytes[max(len(recentLiveBytes)+1-liveSampleCount, 0):], int64(liveBytes))
		budget.SetHeapCeiling(selectHeapCeiling(memory, slices.Min(recentLiveBytes), foreignBytes))
		if next > limit+limit/32 || next < limit-limit/32 { // Each change stops the world.
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}

// readAnonymousBytes returns the resident memory that is not backed by files, or 0 where /proc does not tell.
func readAnonymousBytes() int64 {
	var totalPages, residentPages, sharedPages int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &totalPages, &residentPages, &sharedPages)
	return (residentPages - sharedPages) * int64(os.Getpagesize())
}

// selectHeapLimit allows garbage in proportion to the caches, so that small
// caches make a small process. Above that the limit follows liveBytes, up to what
// the budget leaves beside foreignBytes, the memory of the C allocator.
func selectHeapLimit(memory budget.Memory, liveBytes, foreignBytes int64) int64 {
	return min(max(mvcc.GetHeapCacheSize(memory.CacheBytes)+memory.CacheBytes*11/20, liveBytes*3/2+runtimeBytes), getMaxHeapBytes(memory, foreignBytes))
}

// selectHeapCeiling takes the least of the recent live heaps, because a late collection counts all that was allocated during it as live.
func selectHeapCeiling(memory budget.Memory, minLiveBytes, foreignBytes int64) int64 {
	return min(2*selectHeapLimit(memory, minLiveBytes, foreignBytes), getMaxHeapBytes(memory, foreignBytes)+memory.ProcessBytes/32)
}

// getMaxHeapBytes leaves a margin, because the limit is soft: the heap passes it while a collection lacks CPU time.
func getMaxHeapBytes(memory budget.Memory, foreignBytes int64) int64 {
	heapCacheBytes := mvcc.GetHeapCacheSize(memory.CacheBytes)
	return max(memory.ProcessBytes-memory.ProcessBytes/16-max(memory.CacheBytes-heapCacheBytes, foreignBytes), heapCacheBytes+runtimeBytes/2)
}
