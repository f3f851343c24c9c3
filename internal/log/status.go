package log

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
	// ScheduledCount positions were opened in turns with foreign groups.
	ScheduledCount uint64
	// FetchCount GETs were sent, probes included.
	FetchCount uint64
	// CancelledTransferCount PUTs and GETs were cancelled on congested links, because their positions were decided.
	CancelledTransferCount uint64
	// SharedProofCount proofs for this member's reads came from a prober.
	SharedProofCount uint64
	// The member left the core CoreExitCount times, returned CoreEntryCount times, and attached to a parent ParentChangeCount times.
	CoreExitCount, CoreEntryCount, ParentChangeCount uint64
}

// Status is a snapshot of a Log.
type Status struct {
	Counters
	// Committed is the end of the gapless prefix, and Frontier the highest position known to be in use.
	Committed uint64
	Frontier  uint64
	// GroupSize counts this member and the peers that it exchanges messages with, directly or through others.
	GroupSize int
	// IsFollower means that the member leaves the races to a core. FollowerCount members have it as their parent.
	IsFollower    bool
	FollowerCount int
	// IsDistant means that the core has a member in a region that is nearer to the store.
	IsDistant bool
	// ConfirmedAt is the scheduler time at which the store last confirmed an
	// entry or the tail, to this member or to a peer that passed it on.
	ConfirmedAt time.Duration
	// VacantPosition was still vacant at the scheduler time VacantAt, or later.
	// It is the most recent such pair, and 0 before the first.
	VacantPosition uint64
	VacantAt       time.Duration
	// WriteCommittedAt is the scheduler time of the last commit of an entry that
	// holds a batch of this member, or that its group raced for and won.
	WriteCommittedAt time.Duration
	// WriteWaitingSince is since when this member has waited for the commit of its own
	// batches, or for the answer to a claim. It lies in the future while the member has nothing to write.
	WriteWaitingSince time.Duration
	// IsPutFailing means that the store does not answer this member's own
	// claims. Its writes may still commit through its peers.
	IsPutFailing bool
	// QueueDelay is how long bulk data waits on the links that limit this member. WindowBytes bounds its uncommitted records.
	QueueDelay  time.Duration
	WindowBytes int
	// IsCongested means that QueueDelay has recently reached flow.CongestionDelay.
	IsCongested bool
	// IsGroupCongested means that the same holds for most members of a group of several.
	IsGroupCongested bool
}

// GetWriteStall returns how long this member has been unable to get a write committed.
func (s Status) GetWriteStall(now time.Duration) time.Duration {
	return max(now-s.WriteWaitingSince, 0)
}

func (p *protocol) getStatus() Status {
	vacantPosition, vacantAt := p.checker.GetLastVacancy()
	return Status{
		Counters: p.counters, Committed: p.committed, Frontier: p.frontier, ConfirmedAt: p.confirmedAt,
		GroupSize: p.tree.countGroupMembers(), IsFollower: p.tree.isFollower(), FollowerCount: p.tree.countFollowers(), IsDistant: p.tree.role.isDistant,
		QueueDelay: p.flow.own.GetDelay(), WindowBytes: p.flow.window.GetSize(), IsCongested: p.flow.own.IsCongested(),
		IsGroupCongested: p.flow.shared.IsCongested() && p.tree.countGroupMembers() > 1,
		VacantPosition:   vacantPosition, VacantAt: vacantAt,
		WriteCommittedAt: p.writes.committedAt, WriteWaitingSince: p.writes.waitingSince, IsPutFailing: p.writes.isPutFailing(),
	}
}
