// Package topology decides which members form the core of a group, and which
// parent each other member follows.
//
// Its functions read member IDs and zones, and return member IDs and counts.
// Members may disagree on the inputs, which costs messages or latency, never
// agreement. journal/core-and-followers.md has the measurements.
package topology

import (
	"cmp"
	"slices"
	"time"
)

const (
	// DefaultCoreSize leaves two members in reserve beside the most racers that pay.
	DefaultCoreSize = 7
	// A parent uploads the whole log to each follower. The trees narrow once the log grows by more than maxWideGrowth bytes
	// a second, or by minNarrowGrowth on saturated links. They widen after wideningDelay at half of the growth that narrowed them.
	maxWideGrowth, minNarrowGrowth = 2e6, 100e3
	wideningDelay                  = time.Minute
	// The saturation may have had another cause, so they also widen in a trial after minTrialDelay without one.
	// Each trial that fails doubles that time.
	minTrialDelay, maxTrialDelay = 5 * time.Minute, 160 * time.Minute
	// spareFollowerCount lets a parent take over from one that has failed.
	spareFollowerCount = 2
	// spareParentCount followers close to a member in the order of IDs, which are mostly leaves, are among its possible parents.
	spareParentCount = 2
)

// FanOut is how many followers a member of the core should have, and a follower.
type FanOut struct{ Core, Follower int }

var (
	// In three zones, wideFanOut puts 63 members one hop from the core.
	wideFanOut = FanOut{10, 10}
	// narrowFanOut keeps each member's upload below three times the log. Proposals and claims take 1.9 of those in the core.
	narrowFanOut = FanOut{1, 2}
)

// Load is what the members of a group measure alike, so that they agree on a Width without messages of its own.
type Load struct {
	// GrowthRate is the log's, in bytes per second.
	GrowthRate float64
	// IsStalled means that no claim succeeds, and IsSaturated that the group's links limit GrowthRate.
	IsStalled, IsSaturated bool
}

// Width selects the FanOut. The zero value is wide.
type Width struct {
	// The trees are narrow while resumeGrowth is positive, which it is until narrowUntil.
	resumeGrowth float64
	narrowUntil  time.Duration
	// They are narrow until trialAt at most, which is trialDelay after the last saturation, stall or high growth.
	trialAt, trialDelay time.Duration
}

// Update also narrows the trees below maxWideGrowth if they fill the links, because the log could then never grow that fast.
// A stalled log does not grow either, but its backlog needs the narrow trees most.
func (w *Width) Update(load Load, now time.Duration) {
	if w.resumeGrowth == 0 && (load.GrowthRate > maxWideGrowth || load.IsSaturated && load.GrowthRate > minNarrowGrowth) {
		w.resumeGrowth = min(load.GrowthRate, maxWideGrowth) / 2
		if now >= w.trialAt && now < w.trialAt+w.trialDelay {
			w.trialDelay = min(2*w.trialDelay, maxTrialDelay)
		} else {
			w.trialDelay = minTrialDelay
		}
	}
	if w.resumeGrowth == 0 {
		return
	}
	if load.GrowthRate > maxWideGrowth/2 || load.IsStalled || load.IsSaturated {
		w.narrowUntil, w.trialAt = now+wideningDelay, now+w.trialDelay
	} else if load.GrowthRate > w.resumeGrowth {
		w.narrowUntil = now + wideningDelay
	}
	if now >= min(w.narrowUntil, w.trialAt) {
		w.resumeGrowth = 0
	}
}

// GetFanOut returns the result of the last Update.
func (w *Width) GetFanOut() FanOut {
	if w.resumeGrowth > 0 {
		return narrowFanOut
	}
	return wideFanOut
}

// LimitFollowers returns the number of followers from which a parent sends further ones elsewhere.
func (f FanOut) LimitFollowers(isInCore bool) int {
	if isInCore {
		return f.Core + spareFollowerCount
	}
	return f.Follower + spareFollowerCount
}

// Member is what the functions need to know of a member.
type Member struct {
	ID       uint64
	Zone     string
	CanClaim bool
}

// IsSurplus reports whether core[0] should leave the core, which lists the members
// that it hears. Those that stay can claim, are spread evenly over the zones, and have
// the lowest IDs. A further member never improves the order of another, so a member
// that is surplus in its own view is so in the full one.
func IsSurplus(core []Member, coreSize int) bool {
	computeRound := func(member Member) int {
		round := 0
		if !member.CanClaim {
			round = len(core)
		}
		for _, other := range core {
			if other.Zone == member.Zone && other.CanClaim == member.CanClaim && other.ID < member.ID {
				round++
			}
		}
		return round
	}
	ownRound, precedingCount := computeRound(core[0]), 0
	for _, other := range core[1:] {
		if cmp.Or(cmp.Compare(computeRound(other), ownRound), cmp.Compare(other.ID, core[0].ID)) < 0 {
			precedingCount++
		}
	}
	return precedingCount >= coreSize
}

// CountVacancies returns how many members of zone could join core without becoming
// surplus, whatever their IDs. core lists only members that can claim.
func CountVacancies(core []Member, zone string, coreSize int) int {
	if len(core) < coreSize {
		return coreSize - len(core)
	}
	countsByZone, maxCount := map[string]int{}, 0
	for _, member := range core {
		countsByZone[member.Zone]++
		maxCount = max(maxCount, countsByZone[member.Zone])
	}
	return (maxCount - countsByZone[zone]) / 2
}

// Surroundings are the members from which a follower selects its parent.
type Surroundings struct {
	// RootIDs are the core members in its zone, and OtherCoreIDs the rest of the core.
	RootIDs, OtherCoreIDs []uint64
	// LowerIDs are the followers in its zone with lower IDs than its own, and GatewayIDs those of other zones that spare it the way to the core.
	LowerIDs, GatewayIDs []uint64
}

// ListParents returns the IDs of the members that a follower should follow, the preferred one first.
//
// The members of a zone form trees below its part of the core, filled level by level in order of ID. The list
// has the follower's ancestors, other members of its zone, the gateways, and last the rest of the
// core. Every follower in it has a lower ID, so parents form no cycle.
func ListParents(s Surroundings, fanOut FanOut) []uint64 {
	rootIDs, remoteIDs, lowerIDs := slices.Sorted(slices.Values(s.RootIDs)), slices.Sorted(slices.Values(s.OtherCoreIDs)), slices.Sorted(slices.Values(s.LowerIDs))
	// In a zone without a core member the first follower is the root, so the zone still receives one copy.
	nodeIDs, rootCount := slices.Concat(rootIDs, lowerIDs), max(len(rootIDs), 1)
	var parentIDs []uint64
	for index := len(nodeIDs); index >= rootCount; {
		index = computeParentIndex(index, rootCount, fanOut)
		parentIDs = append(parentIDs, nodeIDs[index])
	}
	addParents := func(ids []uint64, offset int) {
		for index := range ids {
			if id := ids[(index+offset)%len(ids)]; !slices.Contains(parentIDs, id) {
				parentIDs = append(parentIDs, id)
			}
		}
	}
	// The offset spreads the followers of a failed parent.
	offset := len(nodeIDs) / rootCount
	addParents(rootIDs, offset)
	addParents(lowerIDs[max(len(lowerIDs)-spareParentCount, 0):], offset)
	addParents(slices.Sorted(slices.Values(s.GatewayIDs)), 0)
	addParents(remoteIDs, offset)
	return parentIDs
}

// computeParentIndex deals the nodes of a level out to those of the level above. index is at least rootCount.
func computeParentIndex(index, rootCount int, fanOut FanOut) int {
	levelStart, levelSize := 0, rootCount
	for nextSize := rootCount * fanOut.Core; index >= levelStart+levelSize+nextSize; nextSize *= fanOut.Follower {
		levelStart, levelSize = levelStart+levelSize, nextSize
	}
	return levelStart + (index-levelStart)%levelSize
}
