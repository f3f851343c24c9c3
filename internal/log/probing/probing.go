// Package probing decides who sends the GETs that confirm reads, for which
// position, and when.
//
// Its functions read a Snapshot and return member IDs, indexes, times and counts.
// They never see a response or an epoch, so no result of theirs can make a read
// stale. journal/read-barrier.md has the measurements behind the constants.
package probing

import "time"

const (
	// BudgetFactor is the cluster's rate of GETs relative to the PUT budget.
	BudgetFactor = 3.8
	// budgetShare leaves the rest of that rate to fetches of entries, polls and identity checks.
	budgetShare = 0.88
	// minShareDivisor keeps a member of a small cluster from spending CPU on probes that no longer help.
	minShareDivisor = 5
	// HedgeCount probes are sent at once while the budget allows it.
	HedgeCount = 3
	// latencyNoise covers the error of two estimates of one percentile.
	latencyNoise = 5 * time.Millisecond
)

// Latency holds percentiles of a member's recent store requests. They are 0 while unknown.
type Latency struct{ P5, P95 time.Duration }

// Snapshot is what the policy may know of a member.
type Snapshot struct {
	MemberID uint64
	// MemberCount includes the members that this one cannot hear.
	MemberCount int
	// CoreCount counts the core members of the group, unless IsFollower.
	CoreCount  int
	IsFollower bool
	PutBudget  int
	// Slowdown is at least 1, and higher while the store throttles this member.
	Slowdown float64
	// ShareCount is how many members' shares of the budget this one may spend.
	// FollowerShareCount of them are from its followers.
	ShareCount, FollowerShareCount float64
	Put, Get                       Latency
	// FindAgeP5 is the 5th percentile of the time from a position's opening
	// until a GET found its entry, or 0 while unknown.
	FindAgeP5 time.Duration
}

// ComputeSpacing returns the time between GETs that spends shareCount members' shares of the budget.
func (s Snapshot) ComputeSpacing(shareCount float64) time.Duration {
	clusterRate := budgetShare * BudgetFactor * float64(s.PutBudget) / s.Slowdown
	return max(time.Duration(float64(max(s.MemberCount, minShareDivisor))/shareCount/clusterRate*float64(time.Second)), 1)
}

// ComputeMaxTargetAge returns for how long after its opening a position is worth
// a probe. index counts the probes that are sent at once, and draw is uniform in [0, 1).
//
// A read waits for the positions below the probed one, so a lower target releases
// it sooner, but is more often occupied when the GET arrives. The fastest of the
// racing PUTs competes with the fastest of several GETs, so both 5th percentiles
// set the age. draw spreads successive probes over safer and riskier targets.
func (s Snapshot) ComputeMaxTargetAge(index int, draw float64) time.Duration {
	if s.Get.P5 == 0 || index >= HedgeCount-1 {
		return 0 // A hedged round may be a read's only one, so its last probe takes no risk.
	}
	// Congested links lengthen both requests, and delay the news of an opening too.
	lead := max(s.Put.P5-s.Get.P5-max(latencyNoise, s.Get.P5/2), 0)
	safeAge, extraAge := lead*3/5, lead*3/5
	// With many probes, some can try a position that only a slow race leaves vacant. If the
	// store shows entries before it answers their PUTs, they gain more by finding those.
	if s.ShareCount >= 2 && (s.FindAgeP5 == 0 || s.FindAgeP5 >= s.Put.P5*3/4) {
		slowAge := min(s.Get.P5/4, (s.Put.P95-s.Put.P5)/8)
		safeAge, extraAge = safeAge+slowAge, extraAge+slowAge
	}
	return safeAge + time.Duration(draw*float64(extraAge))
}
