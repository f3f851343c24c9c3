package budget

const (
	// leaseBytes is the measured memory of one lease, with its timer.
	leaseBytes = 300
	// A pool keeps one of minPoolDivisor parts, and enough for the largest value.
	minPoolDivisor       = 4
	minRequestPoolBytes  = 16 << 20
	minResponsePoolBytes = 32 << 20
	// The pools change in steps, so that the size of the largest response is stable.
	fitStepCount = 16
)

// FitPools lowers the memory for requests and responses by what leases, connections and streams hold beyond
// ClientLimits.ConnectionBytes. Each part may reach its limit, but all together would leave the garbage collector no room.
func (c *Clients) FitPools(leaseCount int64) {
	excessBytes := leaseCount*leaseBytes + c.connectionBytes.Load() + c.streams.usedBytes.Load() - c.limits.ConnectionBytes
	nominalBytes := c.requests.nominalBytes + c.responses.nominalBytes
	stepCount := min(max(fitStepCount-excessBytes/(nominalBytes/fitStepCount), fitStepCount/minPoolDivisor), fitStepCount)
	c.requests.scaleCapacity(stepCount, minRequestPoolBytes)
	c.responses.scaleCapacity(stepCount, minResponsePoolBytes)
	c.streamedReads.scaleCapacity(stepCount, minResponsePoolBytes/2)
}

func (p *pool) scaleCapacity(stepCount, minBytes int64) {
	capacityBytes := min(max(p.nominalBytes-p.nominalBytes/fitStepCount*(fitStepCount-stepCount), minBytes), p.nominalBytes)
	if p.capacityBytes.Swap(capacityBytes) != capacityBytes {
		p.wakeWaiters()
	}
}
