package topology

import "time"

const (
	// minRemoteRoundTrip separates the links between regions from those between zones, which take up to 2 ms.
	minRemoteRoundTrip = 20 * time.Millisecond
	// A link is remote once minRoundTripCount round trips were all that long.
	minRoundTripCount    = 4
	referenceSampleCount = 16
	// The lowest of minStoreSampleCount latencies is worth comparing, and that of settledStoreSampleCount close to the limit.
	minStoreSampleCount     = 8
	settledStoreSampleCount = 32
)

// minimum keeps the lowest sample of the process's life. Distances do not change, and a
// mean or a window would take congestion or a slow store for one.
type minimum struct {
	value       time.Duration
	sampleCount int
}

func (m *minimum) observe(sample time.Duration) {
	if m.sampleCount == 0 || sample < m.value {
		m.value = max(sample, 1)
	}
	m.sampleCount++
}

// StoreDistance measures how far this member is from the store.
type StoreDistance struct{ latency minimum }

// ObserveRequest takes the latency of an answered GET.
func (d *StoreDistance) ObserveRequest(latency time.Duration) { d.latency.observe(latency) }

// GetLatency returns 0 while there are too few samples.
func (d *StoreDistance) GetLatency() time.Duration {
	if d.latency.sampleCount < minStoreSampleCount {
		return 0
	}
	return d.latency.value
}

// IsSettled reports whether further samples would change little.
func (d *StoreDistance) IsSettled() bool { return d.latency.sampleCount >= settledStoreSampleCount }

// PeerDistance measures how far a peer is from this member. It may be neither local nor remote.
type PeerDistance struct {
	roundTrip minimum
	// reference is the lowest of the first referenceSampleCount round trips, or the last one that was much shorter.
	reference time.Duration
	// StoreLatency is the peer's StoreDistance.GetLatency.
	StoreLatency time.Duration
}

// ObserveRoundTrip adds a sample, and reports whether it shows that the link has become much faster.
// The lowest sample is no reference for that, because it can fall in small steps.
func (d *PeerDistance) ObserveRoundTrip(sample time.Duration) (isFaster bool) {
	isFaster = sample < d.reference*3/4
	if d.roundTrip.observe(sample); isFaster || d.roundTrip.sampleCount <= referenceSampleCount {
		d.reference = d.roundTrip.value
	}
	return isFaster
}

// GetRoundTrip returns the lowest sample.
func (d *PeerDistance) GetRoundTrip() time.Duration { return d.roundTrip.value }

// HasSample reports whether the peer has ever answered.
func (d *PeerDistance) HasSample() bool { return d.roundTrip.sampleCount > 0 }

// IsLocal reports whether the peer is known to be in this member's region.
func (d *PeerDistance) IsLocal() bool { return d.HasSample() && d.roundTrip.value < minRemoteRoundTrip }

// IsRemote reports whether the peer is known to be in another region.
func (d *PeerDistance) IsRemote() bool {
	return d.roundTrip.sampleCount >= minRoundTripCount && d.roundTrip.value >= minRemoteRoundTrip
}

// Compare returns -1 if the peer is remote and nearer to the store than a member with ownLatency, 1 if it is farther, and otherwise 0.
// The difference must be most of the way between the two, so that the noise of the store's latency does not decide.
func (d *PeerDistance) Compare(ownLatency time.Duration) int {
	margin := max(d.roundTrip.value/2, minRemoteRoundTrip*3/4)
	switch {
	case !d.IsRemote() || d.StoreLatency <= 0 || ownLatency == 0:
		return 0
	case d.StoreLatency < ownLatency-margin:
		return -1
	case d.StoreLatency > ownLatency+margin:
		return 1
	}
	return 0
}
