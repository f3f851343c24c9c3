//go:build race

package proxy

import "runtime"

// In Go 1.26, the timers of a synctest bubble share one context of the race detector, which crashes if two threads run timers at once.
// It finds races from the order of synchronization, so it does not need parallel threads.
func init() { runtime.GOMAXPROCS(1) }
