package pacing

import "time"

const (
	// lossSmoothing is the inverse weight of one lost claim in a LossMeter.
	lossSmoothing = 8
	// lockWaitFactor is how much longer than a slow race a lost claim takes if it has waited for a lock.
	// Where the first PUT to finish wins, most losers finish within a small multiple of the winner.
	lockWaitFactor = 4
)

// LossMeter finds out whether a store lets PUTs of one key race. Some stores let the first
// to arrive win instead, and reject or delay the others, so a second racer gains nothing.
//
// With one racer, the hedges of slow claims keep the measurement current. The zero value assumes that races work.
type LossMeter struct {
	obstructedShare float64
	isObstructed    bool
}

// IsLockWait reports whether a claim that has lost after latency was delayed by the winner.
// slowRace is a high percentile of the time from a position's opening to its decision, or 0 if unknown.
func IsLockWait(latency, slowRace time.Duration) bool {
	return slowRace > 0 && latency > lockWaitFactor*slowRace+MaxGatherDelay
}

// ObserveLoss adds a claim of a position that another claim has won.
func (m *LossMeter) ObserveLoss(wasRejectedOrDelayed bool) {
	sample := 0.0
	if wasRejectedOrDelayed {
		sample = 1
	}
	m.obstructedShare += (sample - m.obstructedShare) / lossSmoothing
	m.isObstructed = m.obstructedShare > 0.75 || m.isObstructed && m.IsOftenObstructed()
}

// IsOftenObstructed reports whether more losers were rejected or delayed than a long tail of latencies explains.
func (m LossMeter) IsOftenObstructed() bool { return m.obstructedShare > 0.25 }

// IsObstructed reports whether most recent losers were rejected or delayed.
func (m LossMeter) IsObstructed() bool { return m.isObstructed }
