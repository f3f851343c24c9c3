package member

import (
	"os"
	"runtime/debug"
)

const (
	gcPercent = 800
	// workingMemoryBytes is for connections, watches and requests in flight.
	workingMemoryBytes = 2 << 30
)

// configureGarbageCollector makes collections rare, because each one slows
// every request for longer than a PUT takes, and bounds the heap that this costs.
// The runtime's own variables take precedence.
func configureGarbageCollector(cacheBytes int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		// With cgo, Pebble's part of the caches is outside the heap.
		debug.SetMemoryLimit(cacheBytes*3/4 + workingMemoryBytes)
	}
}
