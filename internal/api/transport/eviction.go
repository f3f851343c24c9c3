package transport

// markEvicted precedes the closing of all calls by the server. Their client probably still runs, and connects again.
func (c *connection) markEvicted() {
	for call := range c.streams.All {
		call.span.Refuse()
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
