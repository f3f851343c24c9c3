package scheduler

// reservedStackBytes makes the runtime select a stack of 16 KiB, the largest that it caches.
const reservedStackBytes = 10 << 10

// GrowStack enlarges the stack of a new goroutine in one step, while it is short. Deep
// calls would otherwise double it several times, and each copy adjusts every frame.
//
//go:noinline
func GrowStack() {
	var frame [reservedStackBytes]byte
	retainFrame(frame[:])
}

//go:noinline
func retainFrame([]byte) {}

// GrowLargeStack is GrowStack for a stack of 32 KiB.
//
//go:noinline
func GrowLargeStack() {
	var frame [2 * reservedStackBytes]byte
	retainFrame(frame[:])
}
