package transport

import "time"

// partialInput is the memory of an incomplete TLS record, frame or header block, which belongs to no call yet.
type partialInput struct {
	// byteCount is charged to the connection's account for requests.
	byteCount int
	// waitingSince is the first sweep since the last complete frame at which others needed that memory, or zero.
	waitingSince time.Time
}

func (c *connection) chargePartialInput(bufferedBytes int) {
	byteCount := max(bufferedBytes-freeInputBytes, 0)
	c.client.Requests.Charge(int64(byteCount - c.partialInput.byteCount))
	c.partialInput.byteCount = byteCount
	c.startSweeps()
}

// closeIfInputStalled reclaims that memory. The call of a partial DATA frame is reset first, by resetStalledCalls.
func (c *connection) closeIfInputStalled(now time.Time) {
	var timeout time.Duration
	if c.partialInput.byteCount > 0 && !c.isReading {
		timeout = c.client.Requests.GetStallTimeout()
	}
	switch since := &c.partialInput.waitingSince; {
	case timeout == 0:
		*since = time.Time{}
	case since.IsZero():
		*since = now
	case now.Sub(*since) >= 2*timeout:
		c.markEvicted()
		c.close()
	}
}
