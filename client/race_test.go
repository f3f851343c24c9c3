//go:build race

package client_test

import "runtime"

// In Go 1.26, the timers of a synctest bubble share one context of the race detector, which crashes if two threads run timers at once.
func init() { runtime.GOMAXPROCS(1) }
