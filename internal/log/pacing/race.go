package pacing

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxGatherDelay is the longest that a racer waits for its peers' proposals.
	MaxGatherDelay = 10 * time.Millisecond
	// takeoverDelay separates the members that step in for racers.
	takeoverDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
)

// ComputeRank returns the index of memberID, or -1, in the order in which members
// race for position. The order is by rendezvous hash, but takes one member of
// each zone before a second of any, so that racers fail independently, and it
// ends with the members that cannot claim.
func ComputeRank(members []Member, memberID, position uint64) int {
	type candidate struct {
		*Member
		score uint64
		round int
	}
	candidates := make([]candidate, len(members))
	for index := range members {
		var input [16]byte
		binary.BigEndian.PutUint64(input[:], members[index].ID)
		binary.BigEndian.PutUint64(input[8:], position)
		candidates[index] = candidate{Member: &members[index], score: xxhash.Sum64(input[:])}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	for index := range candidates {
		current := &candidates[index]
		if !current.CanClaim {
			current.round = len(candidates)
		}
		for _, earlier := range candidates[:index] {
			if earlier.CanClaim && earlier.Zone == current.Zone {
				current.round++
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.round, b.round) })
	return slices.IndexFunc(candidates, func(c candidate) bool { return c.ID == memberID })
}

// Race is the state of one open position, as one member sees it.
type Race struct {
	// Rank is from ComputeRank.
	Rank     int
	OpenedAt time.Duration
	// HasGathered means that every peer which is usually on time has proposed.
	HasGathered bool
	// IsSequential is from Snapshot.IsSequential.
	IsSequential bool
	// This member has sent ClaimCount claims, the last at LastClaimAt.
	ClaimCount  int
	LastClaimAt time.Duration
	// HasFailed means that its only claim failed outright, and not for throttling.
	HasFailed bool
	// Some member of the group last claimed at LastNoticeAt, if HasNotice.
	HasNotice    bool
	LastNoticeAt time.Duration
	// ResolveDelay is how long a claim may take before it is presumed lost.
	ResolveDelay time.Duration
	// PeerDelay is the usual time for a message to a peer and its answer.
	PeerDelay time.Duration
}

// ComputeClaimTime returns when this member should next claim the position of race.
func (p Plan) ComputeClaimTime(race Race) time.Duration {
	backupDelay := time.Duration(race.Rank-p.RacerCount+1) * takeoverDelay
	switch {
	case race.HasFailed, race.ClaimCount > 0 && p.IsPlanned(race):
		return race.LastClaimAt
	case race.ClaimCount > 0:
		return race.LastClaimAt + ComputeBackoff(race.ResolveDelay, race.ClaimCount)
	case race.Rank < p.RacerCount && race.HasGathered:
		return race.OpenedAt
	case race.Rank < p.RacerCount:
		return race.OpenedAt + min(p.Interval/2, MaxGatherDelay)
	case !race.HasNotice:
		return race.OpenedAt + 2*race.PeerDelay + backupDelay
	default:
		// Racers that are alive retry first, and their notices postpone this.
		return race.LastNoticeAt + race.ResolveDelay + backupDelay
	}
}

// IsPlanned reports whether Interval has paid for this member's next claim in race.
// In a group with fewer members than RacerCount, a member sends several at once.
func (p Plan) IsPlanned(race Race) bool {
	return race.Rank+race.ClaimCount*p.groupSize < p.RacerCount
}

// ComputeBackoff doubles delay for each attempt after the second.
func ComputeBackoff(delay time.Duration, attemptCount int) time.Duration {
	return max(delay, min(delay<<min(max(attemptCount-2, 0), 10), maxRetryDelay))
}
