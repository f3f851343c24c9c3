package member

import (
	"os"
	"runtime/debug"
)

const (
	gcPercent = 400
	// workingMemoryBytes is for connections, watches and requests in flight.
	workingMemoryBytes = 1536 << 20
)

// configureGarbageCollector makes collections rare, because each one slows
// every request for longer than a PUT takes, and bounds the heap that this costs.
// The runtime's own variables take precedence.
func configureGarbageCollector(cacheBytes int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(2*cacheBytes + workingMemoryBytes)
	}
}
