package pacing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createSnapshot(memberCount int) Snapshot {
	snapshot := Snapshot{KnownCount: memberCount, PutBudget: 250}
	for id := range uint64(memberCount) {
		snapshot.Members = append(snapshot.Members, Member{ID: id, Zone: fmt.Sprint(id % 3), CanClaim: true, Slowdown: 1, IdealRacerCount: MaxRacerCount})
	}
	return snapshot
}

func TestRacersAreInDifferentZonesAndCanClaim(t *testing.T) {
	members := createSnapshot(7).Members
	members[4].CanClaim = false
	for position := range uint64(200) {
		var ordered [7]Member
		for index, member := range members {
			ordered[ComputeRank(slices.Concat(members[index:], members[:index]), member.ID, position)] = member
		}
		require.ElementsMatch(t, members, ordered[:])
		require.ElementsMatch(t, []string{"0", "1", "2"}, []string{ordered[0].Zone, ordered[1].Zone, ordered[2].Zone})
		require.False(t, ordered[6].CanClaim)
	}
}

func TestOneMemberDoesNotChangeThePlan(t *testing.T) {
	snapshot := createSnapshot(7)
	expected := snapshot.ComputePlan()
	snapshot.Members[3].Slowdown, snapshot.Members[3].IdealRacerCount = 32, MinRacerCount
	require.Equal(t, expected, snapshot.ComputePlan())
}

func TestOnlyTheUploadLimitLowersTheRacerCountUnderLoad(t *testing.T) {
	snapshot := createSnapshot(7)
	interval := snapshot.ComputePlan().Interval
	for growthRate, expected := range map[float64]int{15 << 20: 5, 30 << 20: 3, 200 << 20: 2} {
		snapshot.GrowthRate = growthRate
		plan := snapshot.ComputePlan()
		require.Equal(t, expected, plan.RacerCount)
		require.Equal(t, interval, plan.Interval)
	}
}

func TestLimiterAllowsOneBurstAndThenItsRate(t *testing.T) {
	const spacing = 10 * time.Millisecond
	var limiter Limiter
	requestCount := 0
	for now := time.Hour; now <= time.Hour+time.Second; now = max(now, limiter.ComputeReadyTime(spacing)) {
		limiter.Charge(now, spacing)
		requestCount++
	}
	require.InDelta(t, BurstCount+100, requestCount, 1)
}

// scheduledGroup is one group of TestSchedulesConvergeWithoutACommonClock.
type scheduledGroup struct {
	Schedule
	id, position uint64
}

func TestSchedulesConvergeWithoutACommonClock(t *testing.T) {
	const interval, entryDelay = 13 * time.Millisecond, 50 * time.Millisecond
	type entry struct {
		position uint64
		hint     ScheduleHint
	}
	for _, offset := range []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond} {
		groups := []*scheduledGroup{{id: 1}, {id: 2}}
		arrivals := map[time.Duration][]entry{}
		for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
			for index, group := range groups {
				// Until the first entries arrive, each group knows of both.
				for id := uint64(1); id <= 2 && now <= offset; id++ {
					for range startEntryCount {
						group.ObserveScheduleHint(ScheduleHint{GroupID: id}, true, now)
					}
				}
				for _, arrived := range arrivals[now] {
					if arrived.hint.GroupID != group.id {
						group.Synchronize(arrived.position, arrived.hint, entryDelay/2, now)
					}
					group.ObserveScheduleHint(arrived.hint, true, now)
				}
				group.Update(View{
					GroupID: group.id, CanFollow: index == 0 || now >= offset, Interval: interval, NextPosition: 1,
					IsForeign: func(uint64) bool { return true },
				}, now)
				if !group.IsActive() {
					continue
				}
				if next := group.FindNextPosition(group.position, now); group.ComputeDueTime(next) <= now {
					require.Equal(t, uint64(index), next%2)
					group.position = next
					group.ObserveOpening(next, now)
					arrivals[now+entryDelay] = append(arrivals[now+entryDelay], entry{next, ScheduleHint{GroupID: group.id, Interval: interval, Lag: group.GetLag()}})
				}
			}
		}
		position := groups[0].position
		require.Less(t, (groups[0].ComputeDueTime(position) - groups[1].ComputeDueTime(position)).Abs(), 2*time.Millisecond, "offset %v", offset)
		require.InEpsilon(t, int(5*time.Second/interval), position, 0.05)
	}
}

func TestIdealRacerCountFollowsMeasuredLatencies(t *testing.T) {
	const millisecond = time.Millisecond
	for name, testCase := range map[string]struct {
		snapshot Snapshot
		expected int
	}{
		"varying store":                 {Snapshot{PutBudget: 250, PutLatency: 77 * millisecond, PutSpread: 54 * millisecond}, 5},
		"congested links":               {Snapshot{PutBudget: 250, PutLatency: 77 * millisecond, PutSpread: 54 * millisecond, PeerDelay: 15 * millisecond}, 4},
		"steady store":                  {Snapshot{PutBudget: 250, PutLatency: 30 * millisecond}, 2},
		"fast store":                    {Snapshot{PutBudget: 250, PutLatency: 6 * millisecond}, 1},
		"fast store with a high budget": {Snapshot{PutBudget: 1000, PutLatency: 6 * millisecond}, 2},
	} {
		require.Equal(t, testCase.expected, testCase.snapshot.ComputeIdealRacerCount(), name)
	}
}
