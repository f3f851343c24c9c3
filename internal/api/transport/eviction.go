package transport

import "context"

// IsEvicted reports whether the server has closed ctx's call to admit another connection, to
// reclaim memory, or for a connection error. Its client probably still runs, and connects again.
func IsEvicted(ctx context.Context) bool {
	call, found := ctx.Value(callKey{}).(*Call)
	return found && call.isEvicted.Load()
}

func (c *connection) markEvicted() {
	for call := range c.streams.All {
		call.isEvicted.Store(true)
	}
}

// evict locks mutex.
func (c *connection) evict() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.markEvicted()
	c.close()
}

// dismiss locks mutex, and ends the connection without failing a call.
func (c *connection) dismiss() {
	c.mutex.Lock()
	defer c.unlockAndScheduleFlush()
	c.startDrain()
}
