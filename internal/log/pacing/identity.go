package pacing

import "time"

// maxIdentityCheckCount bounds the reads for one position of a busy log. Two more gain 0.7 ms at p50 and nothing at p99, for 2% of the bill.
const maxIdentityCheckCount = 8

// CountIdentityChecks returns how many reads of cluster.json accompany this member's next claim in race. The racers together
// send enough that the fastest read seldom outlasts the fastest claim. fastGetLatency is 0 if unknown.
// journal/identity-check-sharing.md compares the counts.
func (s Snapshot) CountIdentityChecks(plan Plan, race Race, fastGetLatency time.Duration) int {
	switch fastPutLatency := s.PutLatency - s.PutSpread; {
	case !plan.IsPlanned(race):
		return 1
	case fastGetLatency > 0 && 2*fastGetLatency < fastPutLatency:
		if race.Rank+race.ClaimCount*plan.groupSize >= MinRacerCount {
			return 0
		}
		return 1
	case s.ForeignCount > 0 || s.PutSpread < MaxGatherDelay || plan.Slowdown > 1:
		// Requests are scarce, or a second read would take as long as the first.
		return 1
	case race.IsSequential && plan.RacerCount < MaxRacerCount:
		return 3
	case race.Rank+race.ClaimCount*plan.groupSize >= maxIdentityCheckCount-plan.RacerCount:
		return 1
	}
	return 2
}
