package budget

// IsAdmitted reports whether the connection is neither closed nor evicted.
func (c *Client) IsAdmitted() bool {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	return c.isAdmitted
}

// Disconnect closes the connection with its open calls, as an eviction does.
func (c *Client) Disconnect() {
	c.owner.changeTable(func() (end action, isAdmitted bool) {
		if c.isAdmitted {
			end = c.closeConnection
			c.owner.remove(c)
			c.owner.fillRegularSlots()
		}
		return end, true
	})
}
