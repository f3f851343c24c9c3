package transport

import (
	"runtime"

	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	// minSlotInputBytes is the size from which input waits for a slot. Smaller input holds few calls.
	minSlotInputBytes = 1 << 10
	// readSlotsPerProcessor keeps the processors busy while some readers wait for a mutex.
	readSlotsPerProcessor = 2
)

// readSlots limits the goroutines that handle large input. In overload, the reader of every connection
// would otherwise be runnable, and each step of a lease renewal would wait for a time slice of them all.
type readSlots struct {
	// renewing is for the connections with a keep-alive stream, so that they do not wait behind the others.
	renewing, others chan struct{}
}

func newReadSlots() readSlots {
	count := readSlotsPerProcessor * runtime.GOMAXPROCS(0)
	return readSlots{renewing: make(chan struct{}, count), others: make(chan struct{}, count)}
}

func (c *Call) isRenewalStream() bool {
	return c.stream != nil && c.method.priority == budget.PriorityRenewal
}

// acquireReadSlot returns nil, or the channel from which the caller receives to release the slot. The caller does not hold mutex.
func (c *connection) acquireReadSlot(inputBytes int) <-chan struct{} {
	if inputBytes < minSlotInputBytes {
		return nil
	}
	slots := c.server.readSlots.others
	if c.renewalStreamCount.Load() > 0 {
		slots = c.server.readSlots.renewing
	}
	select {
	case slots <- struct{}{}:
	default:
		c.mutex.Lock()
		c.startSweeps() // For checkInputDelay.
		c.mutex.Unlock()
		slots <- struct{}{}
	}
	return slots
}
