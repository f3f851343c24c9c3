package member

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nilvane/tailrace/internal/budget"
	"github.com/nilvane/tailrace/internal/mvcc"
)

const (
	gcPercent = 800
	// runtimeBytes is the memory of the runtime beside the heap and the stacks.
	runtimeBytes       = 64 << 20
	heapSampleInterval = 100 * time.Millisecond
)

// TuneGarbageCollector keeps the whole process within memory until ctx ends. It
// is for a process that runs one member and nothing else, and Run does not call it.
// The runtime's own variables take precedence.
//
// Collections are rare, because each one slows every request for longer than a PUT takes.
func TuneGarbageCollector(ctx context.Context, memory budget.Memory) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	ticker := time.NewTicker(heapSampleInterval)
	defer ticker.Stop()
	for limit := int64(0); ctx.Err() == nil; <-ticker.C {
		metrics.Read(samples)
		next := selectHeapLimit(memory, int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()))
		if next > limit+limit/64 || next < limit-limit/8 { // Each change stops the world.
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}

// selectHeapLimit allows garbage in proportion to the caches, so that small
// caches make a small process. Above that the limit follows liveBytes, up to the budget.
func selectHeapLimit(memory budget.Memory, liveBytes int64) int64 {
	heapCacheBytes := mvcc.GetHeapCacheSize(memory.CacheBytes)
	// The C allocator takes about a quarter more than it hands out.
	maxBytes := memory.ProcessBytes - (memory.CacheBytes-heapCacheBytes)*5/4
	return min(max(heapCacheBytes+memory.CacheBytes*11/20, liveBytes*3/2+runtimeBytes), maxBytes)
}
