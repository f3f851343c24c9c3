//go:build !race

package member

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageChunkBytes bounds what the runtime clears, and so makes resident, when a chunk overlaps memory that the heap has used before.
const hugePageChunkBytes = 16 << 20

// adviseHugePages asks the kernel to back the next heapBytes of the heap with transparent huge pages.
// A loaded member spends a fifth of its time on TLB misses without them (journal/member-capacity.md).
//
// The runtime has no such setting, and the advice is lost when it maps a reserved range. So this
// grows the heap without touching it, and frees it again: the runtime keeps the mappings and reuses them.
func adviseHugePages(heapBytes int64) {
	chunks := make([][]byte, heapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
	}
	for _, chunk := range chunks {
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // It fails if the kernel has no huge pages, which costs only speed.
	}
	debug.FreeOSMemory()
}
