//go:build cgo

package mvcc

// With cgo, Pebble takes its blocks and memtables from the C allocator.
const isPebbleCacheOnHeap = false
