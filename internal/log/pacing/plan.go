// Package pacing decides when a member sends its claims, and how many members race.
//
// Its functions read values and return times and counts. They see no entry and
// no store response, so a mistake here costs latency or requests, never agreement.
package pacing

import (
	"slices"
	"time"
)

const (
	// MinRacerCount claims hedge against one lost PUT.
	MinRacerCount = 2
	// MaxRacerCount is where a further racer stops paying for the longer interval.
	MaxRacerCount = 5
	// maxUploadRate bounds the bytes per second that all racers send together.
	maxUploadRate = 96 << 20

	// congestedInterval lets a claim notice cross two full links before the next claim, which would otherwise repeat its batches.
	congestedInterval = 50 * time.Millisecond
	// The interval grows with the queues, up to maxCongestedInterval, because each position has messages and requests of its own.
	maxCongestedInterval = 400 * time.Millisecond

	// openingShare of the PUT budget pays for the racers' first claims. The rest is
	// for pins, checkpoints and the few retries of a healthy cluster.
	openingShare = 0.94
	// faultShare of the PUT budget bounds all claims during a fault.
	faultShare              = 1.4
	openingToleranceDivisor = 16
	// contendedShare of openingShare leaves room for the lost races and holes that foreign claimants cause.
	contendedShare = 0.3
	// majorityFactor raises that share for a group of most members, which loses fewer races.
	majorityFactor = 2
	// refetchFactor is the cluster's rate of repeated GETs of a position, relative to the PUT budget.
	refetchFactor = 1.5
	// scheduledRacerCount claims are sent for each position of a Schedule.
	scheduledRacerCount = 3
	// pollFactor is the cluster's rate of polls under a Schedule, relative to the PUT budget.
	pollFactor = 3.6
	// outsideProbeSlowdown keeps the probes of members outside a Schedule within what its polls leave.
	outsideProbeSlowdown = 8
	// contendedProbeSlowdown leaves room for every member to fetch every foreign entry.
	contendedProbeSlowdown = 2
	// minPollCount is the fewest polls that each group needs for each foreign position.
	minPollCount = 2.5
	// A lost race in a mirror takes four round trips, and a second racer hedges only one of a claim's three.
	// So a short stall, which raises the latency of all three, must not halve the rate of positions.
	mirroredLatencyDivisor = 8
	// mirroredShare of the openings remains in a mirror, where each has a second PUT. journal/mirrored-log.md has the trade-off.
	mirroredShare = 0.84
	// outlierFactor is how far above the group's slowdown a member's own makes it leave the races.
	outlierFactor = 2
)

// Member is what a group knows of one of its members.
type Member struct {
	ID       uint64
	Zone     string
	CanClaim bool
	// Slowdown is at least 1, and grows while the store answers the member with 503.
	Slowdown        float64
	IdealRacerCount int
	// LacksLinkReport means that the member runs release 0.1.2 or earlier, or has only just been heard.
	LacksLinkReport bool
}

// Snapshot is one member's view of the cluster.
type Snapshot struct {
	// Members is the core of the group, with this member first. It spends the shares of its FollowerCount followers too.
	Members       []Member
	FollowerCount int
	// KnownCount counts the members of the cluster, and ForeignCount those outside the group that write.
	KnownCount, ForeignCount int
	// GroupCount is from Schedule.CountGroups. ForeignGroupCount includes the groups that have no class.
	GroupCount, ForeignGroupCount int
	// HasForeignSchedule is from Schedule.HasFollowers.
	HasForeignSchedule bool
	// HasClone means that another process with this member's ID has recently won a position.
	HasClone bool
	// CloneCount is how many such processes are known.
	CloneCount int
	PutBudget  int
	// PutLatency is that of a slow PUT, or 0 if unknown. PutSpread is the difference from a fast one.
	PutLatency, PutSpread time.Duration
	// IsMirrored means that a claim takes three requests in turn, of which only the first is a race.
	IsMirrored bool
	// IsRacingObstructed is from LossMeter.IsObstructed.
	IsRacingObstructed bool
	// IsSaturated means that the links limit the group, so that bulk data queues on them.
	IsSaturated bool
	// QueueDelay is how long it waits there.
	QueueDelay time.Duration
	// PeerDelay is from ComputeUsualDelay.
	PeerDelay time.Duration
	// GrowthRate is the log's growth in bytes per second, and PositionRate in entries, as it would be without the slowdown.
	GrowthRate, PositionRate float64
	// WriteRate is the records per second that Members and their followers append.
	WriteRate float64
}

// Plan divides the request budget.
type Plan struct {
	// RacerCount claims are sent for each position, and the group's positions open Interval apart.
	RacerCount int
	Interval   time.Duration
	// OverlapInterval is at least Interval, and replaces it while an earlier position is undecided.
	// It saves requests at a moderate load, and never delays a client that waits for each of its writes.
	OverlapInterval time.Duration
	// OpeningSpacing is Interval, less a tolerance for peers that open positions a little sooner.
	OpeningSpacing time.Duration
	// RetrySpacing separates this member's other claims: retries, takeovers and the filling of holes.
	RetrySpacing time.Duration
	// RefetchSpacing separates this member's repeated GETs.
	RefetchSpacing time.Duration
	// Slowdown is that of the group.
	Slowdown float64
	// ScheduleInterval is the shortest interval of a Schedule within this member's budget.
	ScheduleInterval time.Duration
	// PollSpacing separates this member's polls under a Schedule.
	PollSpacing time.Duration
	// ProbeSlowdown stretches the spacing of read probes.
	ProbeSlowdown float64

	groupSize int
}

// ComputeIdealRacerCount divides the PUT budget between racers and positions.
// More racers cut off more of the store's slow requests, but lengthen the wait
// for the next position, which pays only while that wait is short compared with
// the spread of the store's latency.
func (s Snapshot) ComputeIdealRacerCount() int {
	if s.IsRacingObstructed {
		return 1
	}
	if s.ForeignCount > 0 {
		// Each racer repeats every lost claim and fills every hole.
		return MinRacerCount
	}
	claimSpacing := computeSpacing(float64(s.PutBudget) * openingShare)
	raceLatency := s.PutLatency
	if s.IsMirrored {
		raceLatency /= mirroredLatencyDivisor
	}
	if raceLatency > 0 && raceLatency < MinRacerCount*claimSpacing {
		// The store answers within the interval, so a retry hedges as well as a second racer.
		return 1
	}
	// Writes that need so few positions wait for no interval.
	positionRate := min(s.WriteRate, s.PositionRate)
	economyRate := s.computeEconomyBudget() * openingShare
	affordable := int(min(max(s.PutSpread.Seconds()/2*economyRate, economyRate/(positionRate+1)), float64(s.PutSpread/2/claimSpacing)))
	if s.PeerDelay > MaxGatherDelay {
		// Most batches miss their position, which costs less if the next one follows sooner.
		affordable = min(affordable, MaxRacerCount-1)
	}
	return min(max(affordable, MinRacerCount), MaxRacerCount)
}

// ComputePlan gives all members of a group the same RacerCount and Interval, if their views agree.
func (s Snapshot) ComputePlan() Plan {
	racerCount, memberCount := s.agreeOnRacerCount(), len(s.Members)+s.ForeignCount
	clusterShare, groupShare := openingShare, openingShare
	if s.IsMirrored {
		groupShare *= mirroredShare
	}
	if s.ForeignCount > 0 {
		groupShare *= contendedShare * float64(len(s.Members)) / float64(memberCount)
		if len(s.Members) > 1 && 2*(len(s.Members)+s.FollowerCount) > s.KnownCount {
			groupShare *= majorityFactor
		}
		clusterShare *= contendedShare * majorityFactor
	}
	// Members that lose every race are not seen, and send requests too.
	memberCount = max(memberCount, s.KnownCount)
	claimantCount := float64(memberCount*len(s.Members)) / float64(len(s.Members)+s.FollowerCount)
	slowdown, budget := s.computeSlowdown(), float64(s.PutBudget)
	plan := Plan{
		RacerCount:     s.limitUploads(racerCount),
		Interval:       computeSpacing(budget * groupShare / slowdown / float64(racerCount)),
		RetrySpacing:   computeSpacing(budget * (faultShare - clusterShare) / claimantCount),
		RefetchSpacing: computeSpacing(budget * refetchFactor / claimantCount),
		Slowdown:       slowdown,
		groupSize:      len(s.Members),
	}
	// Without races, more positions only add more slow PUTs that later positions wait for.
	claimCount := racerCount
	if s.IsRacingObstructed {
		claimCount = max(racerCount, MinRacerCount)
	}
	plan.OverlapInterval = computeSpacing(s.computeEconomyBudget() * groupShare / slowdown / float64(claimCount))
	// Each group must read every foreign position, so many groups need a longer interval.
	pollRate := budget * pollFactor / slowdown
	plan.ScheduleInterval = computeSpacing(min(budget*openingShare/slowdown/scheduledRacerCount, pollRate/minPollCount/float64(max(s.GroupCount-1, 1))))
	plan.OpeningSpacing, plan.ProbeSlowdown = plan.Interval, 1
	if s.HasForeignSchedule {
		plan.ProbeSlowdown = outsideProbeSlowdown
	} else if s.ForeignCount > 0 {
		plan.ProbeSlowdown = contendedProbeSlowdown
	}
	if s.GroupCount > 0 {
		// A group without a class in this member's view may have one in its own.
		groupCount := max(s.GroupCount, s.ForeignGroupCount+1)
		plan.OpeningSpacing = time.Duration(groupCount) * plan.ScheduleInterval
		plan.RacerCount, plan.Interval = s.limitUploads(scheduledRacerCount), time.Duration(s.GroupCount)*plan.ScheduleInterval
		if s.IsRacingObstructed {
			plan.RacerCount = racerCount
		}
		pollerCount := groupCount
		if s.HasClone && len(s.Members) == 1 {
			// The schedule counts these processes as one group, so all claim each of its positions, and share its polls.
			plan.RacerCount, pollerCount = 1, groupCount*(1+s.CloneCount)
		}
		plan.RetrySpacing = computeSpacing(budget * (faultShare - openingShare) / claimantCount)
		// Every poll that is in flight when an entry appears downloads it.
		downloadRate := maxUploadRate / (s.GrowthRate*plan.ScheduleInterval.Seconds() + 1)
		groupRate := max(min(pollRate, downloadRate)/float64(pollerCount), minPollCount*float64(s.GroupCount-1)/plan.OpeningSpacing.Seconds())
		plan.PollSpacing = computeSpacing(groupRate / float64(len(s.Members)))
	}
	plan.OpeningSpacing -= plan.OpeningSpacing / openingToleranceDivisor
	if s.IsSaturated {
		plan.RacerCount, plan.Interval = 1, max(plan.Interval, congestedInterval, min(s.QueueDelay/4, maxCongestedInterval))
		plan.OverlapInterval = max(plan.OverlapInterval, plan.Interval)
	}
	return plan
}

// agreeOnRacerCount returns the lower median of the ideal counts, so that one
// member's estimate changes nothing.
func (s Snapshot) agreeOnRacerCount() int {
	counts := make([]int, 0, 16)
	for _, member := range s.Members {
		counts = append(counts, max(member.IdealRacerCount, 1))
	}
	slices.Sort(counts)
	if s.ForeignCount > 0 && !s.IsRacingObstructed {
		return min(MinRacerCount, len(s.Members))
	}
	return min(counts[(len(counts)-1)/2], len(counts))
}

// LacksLinkReport reports whether any member of the group does.
func (s Snapshot) LacksLinkReport() bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.LacksLinkReport })
}

// limitUploads has fewer members race when bandwidth is short, since each
// uploads every byte. The interval stays, as large batches save work under load.
func (s Snapshot) limitUploads(racerCount int) int {
	return min(racerCount, max(int(maxUploadRate/(s.GrowthRate+1)), MinRacerCount))
}

// computeSlowdown returns the lower median over the members that claim. Throttling
// of the prefix reaches them all, and throttling of one member leaves it unchanged.
func (s Snapshot) computeSlowdown() float64 {
	slowdowns := make([]float64, 0, 16)
	for _, member := range s.Members {
		if member.CanClaim {
			slowdowns = append(slowdowns, max(member.Slowdown, 1))
		}
	}
	if len(slowdowns) == 0 {
		return s.Members[0].Slowdown
	}
	slices.Sort(slowdowns)
	return slowdowns[(len(slowdowns)-1)/2]
}

// IsThrottledAlone reports whether a member with ownSlowdown should leave the races to its peers.
func (p Plan) IsThrottledAlone(ownSlowdown float64) bool {
	return ownSlowdown > outlierFactor*p.Slowdown
}

func computeSpacing(ratePerSecond float64) time.Duration {
	return time.Duration(float64(time.Second) / ratePerSecond)
}
