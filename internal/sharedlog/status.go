package sharedlog

import "time"

// Counters count a Log's activity since it started.
type Counters struct {
	// ClaimCount create-only PUTs were sent. WinCount of them succeeded, and
	// UnknownOutcomeCount failed without a definite answer.
	ClaimCount          uint64
	WinCount            uint64
	UnknownOutcomeCount uint64
	// HoleCount skipped positions were found vacant and opened for filling.
	HoleCount uint64
	// FetchCount GETs were sent, probes included.
	FetchCount uint64
}

// Status is a snapshot of a Log.
type Status struct {
	Counters
	// Committed is the end of the gapless prefix, and Frontier the highest position known to be in use.
	Committed uint64
	Frontier  uint64
	// GroupSize counts this member and the peers that it exchanges messages with.
	GroupSize int
	// ConfirmedAt is the scheduler time at which the store last confirmed an
	// entry or the tail, to this member or to a peer that passed it on.
	ConfirmedAt time.Duration
}

func (p *protocol) getStatus() Status {
	return Status{Counters: p.counters, Committed: p.committed, Frontier: p.frontier, GroupSize: len(p.members), ConfirmedAt: p.confirmedAt}
}
