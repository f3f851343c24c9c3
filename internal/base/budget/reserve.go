package budget

import (
	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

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
	// PriorityRenewal is PriorityHigh for keep-alive calls.
	PriorityRenewal
	priorityCount
)

// guaranteedBytesByPriority comes with each connection, so that its client can always log in and open one keep-alive
// stream. It is charged to the call's account even if the pool is full, and the limit on connections bounds that overdraft.
var guaranteedBytesByPriority = [priorityCount]int64{PriorityLogin: 6 << 10, PriorityRenewal: 12 << 10}

// Allocation is memory that one call holds of one account and of the reserve. Its zero value is empty.
type Allocation struct {
	accountBytes, reserveBytes int64
	// guaranteedBytes is a part of accountBytes.
	guaranteedBytes int64
}

// GetSize returns the size in bytes.
func (a *Allocation) GetSize() int64 { return a.accountBytes + a.reserveBytes }

// Resize sets the size of allocation, and reports whether byteCount fits, as a smaller size always does.
// account is one of the client's. It and priority are the same in each call for one allocation.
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
		if excessBytes := allocation.guaranteedBytes - allocation.accountBytes; excessBytes > 0 {
			c.guaranteedBytes[priority].Add(-excessBytes)
			allocation.guaranteedBytes -= excessBytes
		}
	case account.TryCharge(change):
		allocation.accountBytes += change
	case c.tryUseGuarantee(priority, change):
		account.Charge(change)
		allocation.accountBytes, allocation.guaranteedBytes = allocation.accountBytes+change, allocation.guaranteedBytes+change
	case byteCount <= maxReservedCallBytes && c.canUseReserve(priority, change) && c.Reserve.TryCharge(change):
		allocation.reserveBytes += change
	default:
		return false
	}
	return true
}

func (c *Client) tryUseGuarantee(priority Priority, byteCount int64) bool {
	if c.guaranteedBytes[priority].Add(byteCount) > guaranteedBytesByPriority[priority] {
		c.guaranteedBytes[priority].Add(-byteCount)
		return false
	}
	return true
}

// StartSpan returns the span of a call with priority that has just arrived, or nil if no renewal depends on that call.
func (c *Client) StartSpan(priority Priority) *renewalpath.Span {
	switch priority {
	case PriorityLogin:
		return c.Span.StartCall(renewalpath.KindLogin)
	case PriorityRenewal:
		return c.Span.StartCall(renewalpath.KindKeepAlive)
	}
	return nil
}

func (c *Client) canUseReserve(priority Priority, byteCount int64) bool {
	if priority != PriorityLogin {
		return priority >= PriorityHigh
	}
	freeBytes := c.Reserve.pool.getFreeBytes() - byteCount
	return freeBytes >= c.Reserve.GetCapacity()/2 && isWithinShare(c.Reserve.heldBytes.Load()+byteCount, freeBytes/2)
}
