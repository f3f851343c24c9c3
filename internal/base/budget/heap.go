package budget

import (
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// PaceAllocation reads the size of the heap once for each heapCheckBytes, on average.
	heapCheckBytes = 1 << 20
	// minCollectionBytes separate two forced collections, so that reads go on if the live heap itself is above the ceiling.
	minCollectionBytes = 8 << 20
)

// heapGuard keeps the garbage of large reads within the budget. The runtime's limit is soft:
// while a collection lacks CPU time, readers allocate hundreds of MiB beyond it.
var heapGuard struct {
	ceilingBytes atomic.Int64
	// mutex is held during a forced collection, and guards collectedAtBytes, the total allocation at its end.
	mutex            sync.Mutex
	collectedAtBytes uint64
}

// SetHeapCeiling sets the memory of the Go runtime above which PaceAllocation waits. With 0, it never does.
func SetHeapCeiling(byteCount int64) { heapGuard.ceilingBytes.Store(byteCount) }

// PaceAllocation precedes the allocation of byteCount bytes for a read. Above the ceiling, it waits for a collection.
func PaceAllocation(byteCount int64) {
	ceilingBytes := heapGuard.ceilingBytes.Load()
	if ceilingBytes == 0 || rand.Int64N(heapCheckBytes) >= byteCount { // The simulation sets no ceiling.
		return
	}
	if usedBytes, _ := measureHeap(); usedBytes <= ceilingBytes {
		return
	}
	heapGuard.mutex.Lock()
	defer heapGuard.mutex.Unlock()
	if usedBytes, allocatedBytes := measureHeap(); usedBytes > ceilingBytes && allocatedBytes-heapGuard.collectedAtBytes >= minCollectionBytes {
		runtime.GC()
		_, heapGuard.collectedAtBytes = measureHeap()
	}
}

// measureHeap returns the runtime's memory without free pages, and the total of all allocations.
func measureHeap() (usedBytes int64, allocatedBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64()), samples[3].Value.Uint64()
}
