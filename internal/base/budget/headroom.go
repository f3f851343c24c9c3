package budget

// HasRequestHeadroom reports whether the connection has fewer than maxCallCount
// open calls, and holds less than half of its share of the memory for requests.
func (c *Client) HasRequestHeadroom(maxCallCount int64) bool {
	heldBytes := c.Requests.heldBytes.Load()
	return c.callCount.Load() < maxCallCount && (heldBytes <= allowanceBytes/2 || isWithinShare(2*heldBytes+allowanceBytes, c.Requests.pool.getFreeBytes()))
}

// GetLimits returns the limits of all connections together.
func (c *Clients) GetLimits() ClientLimits { return c.limits }
