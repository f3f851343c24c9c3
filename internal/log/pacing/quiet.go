package pacing

import "time"

// Clients that wait for each response leave the log idle between two positions, so the
// latency of one race sets their rate. journal/closed-loop-clients.md measures each rule of this file.

const (
	// maxCommitDelay lets a response reach a client in the members' network, and its next request return.
	maxCommitDelay = 3 * time.Millisecond
	// commitDelayDivisor bounds the delay by the latency of a fast PUT.
	commitDelayDivisor = 8
	// From minWritesPerPosition, several clients write at the same time.
	minWritesPerPosition = 1.25

	// EarlyReadCount GETs of a position follow each planned claim, if an EarlyReadCredit allows it.
	EarlyReadCount = 3
	// A position with early reads costs attemptCost. One that they decide earns successCredit, and one without them earns 1.
	attemptCost, successCredit, maxCredit = 32, 8 * attemptCost, 32 * attemptCost
)

// IsSequential reports whether a position that opens after the log has been idle for idleTime probably holds
// the next write of a client that has waited. Only those get further GETs, so that sporadic writes cost no more.
func (s Snapshot) IsSequential(idleTime time.Duration) bool {
	return idleTime < (s.PutLatency-s.PutSpread)/2
}

// ComputeCommitDelay returns how long after a commit that leaves the log idle the next position opens at the earliest. The clients
// that the commit has answered then share that position. Otherwise the first opens it, and the others wait for a whole interval.
func (s Snapshot) ComputeCommitDelay() time.Duration {
	if s.WriteRate < minWritesPerPosition*s.PositionRate || s.ForeignCount > 0 {
		return 0
	}
	return min((s.PutLatency-s.PutSpread)/commitDelayDivisor, maxCommitDelay)
}

// ComputeEarlyReadDelay returns the time from a claim until its early reads, and whether they could gain anything.
// They should arrive after the fastest claim, and return before the response to a typical one.
func (s Snapshot) ComputeEarlyReadDelay(plan Plan, fastGetLatency time.Duration) (delay time.Duration, isUseful bool) {
	isUseful = fastGetLatency > 0 && s.PutSpread >= MaxGatherDelay && s.ForeignCount == 0 && plan.Slowdown == 1 && !s.IsSaturated
	return max(s.PutLatency-s.PutSpread-fastGetLatency, 0) + fastGetLatency/5, isUseful
}

// EarlyReadCredit finds out whether a store shows an entry well before it answers the PUT. The first claim to
// arrive wins then, however slow its response is, so only a GET shortens the race. The zero value allows one trial.
type EarlyReadCredit struct{ balance int }

// Acquire reports whether a position gets early reads. All do while one in eight succeeds, and otherwise few.
func (c *EarlyReadCredit) Acquire() bool {
	if c.balance < 0 {
		c.balance++
		return false
	}
	c.balance -= attemptCost
	return true
}

// ObserveSuccess records that an early read has shown an entry first.
func (c *EarlyReadCredit) ObserveSuccess() { c.balance = min(c.balance+successCredit, maxCredit) }
