package probing

import "time"

const (
	// busyUsage is the part of its share of the budget from which a member's reads wait for that budget.
	busyUsage = 0.75
	// maxProberSlowdown ignores an occasional 503.
	maxProberSlowdown = 1.5
	// Beyond maxEffectiveSpacing, a member's reads are confirmed mostly by tokens.
	maxEffectiveSpacing = 10 * time.Millisecond
	// proofMargin allows for the messages to a prober and back.
	proofMargin = 10 * time.Millisecond

	minRequestInterval = time.Millisecond
	// followerRequestInterval bounds the messages of a parent.
	followerRequestInterval = 2 * time.Millisecond
	// requestCost is the part of the request interval that each member adds, which bounds the prober's messages.
	requestCost = 75 * time.Microsecond

	// sampleShare is the part of its share that a member still spends while it uses a prober.
	sampleShare       = 1.0 / 16
	minSampleInterval = 200 * time.Millisecond
	maxSampleInterval = 500 * time.Millisecond
)

// Offer describes a peer that is willing to probe for this member.
type Offer struct {
	MemberID uint64
	// RoundTrip is the mean time of a message to the peer and back.
	RoundTrip time.Duration
	// GetP5 is the peer's Snapshot.Get.P5.
	GetP5 time.Duration
}

// CanOffer reports whether a member that spends usage shares of the budget should
// offer its probes. A member with budget to spare would only add two hops to a read.
func (s Snapshot) CanOffer(usage float64) bool {
	return usage >= busyUsage*(1+s.FollowerShareCount) && s.Slowdown < maxProberSlowdown
}

// SelectProber returns the lowest member ID among the offers that save more time
// than they cost, or s.MemberID. Members with different views may select different
// probers, which divides the budget between those.
func (s Snapshot) SelectProber(offers []Offer, currentID uint64) uint64 {
	selectedID := s.MemberID
	for _, offer := range offers {
		cost := offer.RoundTrip + s.ComputeRequestInterval()
		if s.Get.P5 > 0 {
			cost += max(offer.GetP5-s.Get.P5-latencyNoise, 0)
		}
		gain := s.estimateSharingGain()
		if offer.MemberID != currentID {
			gain = gain * 3 / 4 // Hysteresis.
		}
		if cost < gain {
			selectedID = min(selectedID, offer.MemberID)
		}
	}
	return selectedID
}

// estimateSharingGain returns the time that a prober saves a read: the wait for
// the next probe, and the part of the store's spread that more probes cut off.
func (s Snapshot) estimateSharingGain() time.Duration {
	spacing := min(s.ComputeSpacing(1+s.FollowerShareCount), maxEffectiveSpacing)
	return spacing/2 + min((s.Get.P95-s.Get.P5)/4, spacing*3/2)
}

// ComputeRequestInterval returns the shortest time between two requests of one member to its prober.
func (s Snapshot) ComputeRequestInterval() time.Duration {
	if s.IsFollower {
		return followerRequestInterval
	}
	return max(minRequestInterval, time.Duration(s.CoreCount)*requestCost)
}

// ComputeSampleInterval returns the time between the probes of a member that uses
// a prober. They keep its own view of the store's latency and of the tail current.
func (s Snapshot) ComputeSampleInterval() time.Duration {
	interval := max(s.ComputeSpacing(sampleShare*(1+s.FollowerShareCount)), minSampleInterval)
	if s.IsFollower {
		return interval
	}
	return min(interval, maxSampleInterval)
}

// ComputeProofTimeout returns how long a member waits for its prober before it
// probes too. The fastest of many GETs seldom takes as long as a typical one.
func (s Snapshot) ComputeProofTimeout() time.Duration {
	return (s.Get.P5+s.Get.P95)/2 + proofMargin
}
