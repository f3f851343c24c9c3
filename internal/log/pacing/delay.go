package pacing

import (
	"slices"
	"time"
)

const (
	// MaxDelaySample bounds the effect of one late message on a PeerDelay.
	MaxDelaySample = 3 * MaxGatherDelay
	// delaySmoothing is the inverse weight of one sample in a PeerDelay.
	delaySmoothing = 8
)

// PeerDelay is the mean time from the opening of a position to one peer's proposal for it.
type PeerDelay time.Duration

// Observe adds one proposal.
func (d *PeerDelay) Observe(delay time.Duration) {
	*d += (PeerDelay(min(delay, MaxDelaySample)) - *d) / delaySmoothing
}

// IsLate reports whether racers should not wait for the peer. It compares with
// the group's usual delay, so that congestion of all links makes no peer late.
func (d PeerDelay) IsLate(usual time.Duration) bool {
	return time.Duration(d) > 2*usual+MaxGatherDelay
}

// ComputeUsualDelay returns the lower median of delays, which it sorts.
func ComputeUsualDelay(delays []PeerDelay) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return time.Duration(delays[(len(delays)-1)/2])
}

// ComputeResponseTimeout returns how long after an opening a peer that has sent nothing since is presumed dead or paused.
// Its next message ends that, and a mistake costs a claim more or less, or one interval for its batch.
func ComputeResponseTimeout(usual time.Duration) time.Duration {
	return 2*MaxGatherDelay + 4*usual
}

// ComputeRepairDelay returns how long a batch that a racer holds may still be in
// transit. Asking for it sooner would double the traffic of congested links.
func ComputeRepairDelay(usual time.Duration) time.Duration {
	return MaxGatherDelay/2 + 3*usual
}
