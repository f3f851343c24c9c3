package budget

const (
	// reserveDivisor gives the size of the reserve as a part of ClientLimits.RequestBytes.
	reserveDivisor = 4
	// maxReservedCallBytes covers the buffer of a stream with a full receive window.
	maxReservedCallBytes = 1 << 20
)

// Priority says whether a call may use the reserve once its connection has no other memory.
// Calls that keep or release a resource may, because the calls that wait for it can hold all the rest.
type Priority uint8

const (
	// PriorityNormal never uses the reserve.
	PriorityNormal Priority = iota
	// PriorityLogin leaves half of the reserve, and of its connection's share, because a login needs no credentials.
	PriorityLogin
	// PriorityHigh may use the connection's whole share of the reserve.
	PriorityHigh
)

// Allocation is memory that one call holds of one account and of the reserve. Its zero value is empty.
type Allocation struct{ accountBytes, reserveBytes int64 }

// GetSize returns the size in bytes.
func (a *Allocation) GetSize() int64 { return a.accountBytes + a.reserveBytes }

// Resize sets the size of allocation, and reports whether byteCount fits, as a smaller size always does.
// account is one of the client's, and the same in each call for one allocation.
func (c *Client) Resize(allocation *Allocation, account *Account, priority Priority, byteCount int64) bool {
	switch change := byteCount - allocation.GetSize(); {
	case change == 0:
	case change < 0:
		reserveBytes := min(-change, allocation.reserveBytes)
		if reserveBytes > 0 {
			c.Reserve.Release(reserveBytes)
			allocation.reserveBytes -= reserveBytes
		}
		account.Release(-change - reserveBytes)
		allocation.accountBytes = byteCount - allocation.reserveBytes
	case account.TryCharge(change):
		allocation.accountBytes += change
	case byteCount <= maxReservedCallBytes && c.canUseReserve(priority, change) && c.Reserve.TryCharge(change):
		allocation.reserveBytes += change
	default:
		return false
	}
	return true
}

func (c *Client) canUseReserve(priority Priority, byteCount int64) bool {
	if priority != PriorityLogin {
		return priority == PriorityHigh
	}
	freeBytes := c.Reserve.pool.getFreeBytes() - byteCount
	return freeBytes >= c.Reserve.GetCapacity()/2 && isWithinShare(c.Reserve.heldBytes.Load()+byteCount, freeBytes/2)
}
