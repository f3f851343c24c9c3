//go:build !cgo

package mvcc

const isPebbleCacheOnHeap = true
