package flow

import "time"

const (
	// packetBytes is the size up to which a body adds nothing to the latency of a request.
	packetBytes = 1500
	// maxCopyBytes bounds the waste before the first measurement.
	maxCopyBytes = 128 << 10
	// transferSmoothing is the inverse weight of one sample in CopyMeter.transferTime.
	transferSmoothing = 16
	// maxTransferFactor times the round trip bounds a sample, because the store answers some requests of every size late.
	maxTransferFactor = 4
)

// CopyMeter decides whether one direction of the link to the store may carry simultaneous copies of an object.
// They save at most a round trip, so they pay only while they cross the link in less time.
type CopyMeter struct {
	// transferTime is the mean time by which requests with a body exceed the round trip.
	transferTime time.Duration
	limitedUntil time.Duration
}

// ObserveTransfer takes an answered request. roundTrip is the mean latency of those with little or no body.
func (m *CopyMeter) ObserveTransfer(byteCount int, latency, roundTrip, now time.Duration) {
	if byteCount <= packetBytes || roundTrip == 0 {
		return
	}
	m.transferTime += (min(latency-roundTrip, maxTransferFactor*max(roundTrip, m.transferTime)) - m.transferTime) / transferSmoothing
	// A limited member measures single copies, which take a fraction of the time.
	if m.transferTime > roundTrip || m.IsLimited(now) && m.transferTime > roundTrip/3 {
		m.ObserveQueue(now)
	}
}

// ObserveQueue records that transfers wait for the link.
func (m *CopyMeter) ObserveQueue(now time.Duration) { m.limitedUntil = now + MemoryPeriod }

// IsLimited reports whether copies cost more time than they save.
func (m *CopyMeter) IsLimited(now time.Duration) bool { return now < m.limitedUntil }

// AllowsCopies is the opposite of IsLimited for an object of a known size.
func (m *CopyMeter) AllowsCopies(byteCount int, now time.Duration) bool {
	return byteCount <= packetBytes || byteCount <= maxCopyBytes && !m.IsLimited(now)
}

// GetTransferTime returns how much longer than a round trip a transfer usually takes, if the link is the reason.
func (m *CopyMeter) GetTransferTime(now time.Duration) time.Duration {
	if !m.IsLimited(now) {
		return 0
	}
	return max(m.transferTime, 0)
}
