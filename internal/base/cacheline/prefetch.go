//go:build amd64 || arm64

// Package cacheline exposes the processor's prefetch instruction.
package cacheline

import "unsafe"

// Prefetch starts to load three cache lines, and does not wait for them. It has no
// effect on the program's state, so other goroutines may be writing to them.
//
//go:noescape
func Prefetch(first, second, third unsafe.Pointer)
