package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func drawMembers(random *rand.Rand, count, zoneCount int) (members []Member) {
	for range count {
		members = append(members, Member{ID: random.Uint64(), Zone: fmt.Sprint(random.IntN(zoneCount)), CanClaim: true})
	}
	return members
}

// selectCore returns the members that stay if all hear each other.
func selectCore(members []Member) (core []Member) {
	for index, member := range members {
		if !IsSurplus(slices.Concat(members[index:], members[:index]), DefaultCoreSize) {
			core = append(core, member)
		}
	}
	return core
}

func TestCoreIsFullStableAndHealthy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		members := drawMembers(random, 1+random.IntN(30), 1+random.IntN(9))
		healthyCount := 1 + random.IntN(len(members))
		for index := healthyCount; index < len(members); index++ {
			members[index].CanClaim = false
		}
		core := selectCore(members)
		require.Len(t, core, min(len(members), DefaultCoreSize))
		for index, member := range members {
			if slices.Contains(core, member) {
				require.True(t, member.CanClaim || healthyCount < DefaultCoreSize)
				partialView := slices.Concat(members[index:index+1], members[:random.IntN(index+1)])
				require.False(t, IsSurplus(partialView, DefaultCoreSize))
			} else if member.CanClaim {
				require.Zero(t, CountVacancies(core, member.Zone, DefaultCoreSize))
			}
		}
	}
}

func TestUnderrepresentedZoneHasVacancies(t *testing.T) {
	core := []Member{{Zone: "a"}, {Zone: "a"}, {Zone: "a"}, {Zone: "a"}, {Zone: "b"}, {Zone: "b"}, {Zone: "b"}}
	require.Equal(t, 2, CountVacancies(core, "c", DefaultCoreSize))
	require.Equal(t, 0, CountVacancies(core, "b", DefaultCoreSize))
	require.Equal(t, 1, CountVacancies(core[1:], "a", DefaultCoreSize))
}

func TestTreesAreBoundedAcyclicAndCrossZonesOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 100 {
		members, fanOut := drawMembers(random, 8+random.IntN(200), 1+random.IntN(10)), 1+random.IntN(10)
		core := selectCore(members)
		followerCounts, remoteCounts := map[uint64]int{}, map[string]int{}
		for _, member := range members {
			if slices.Contains(core, member) {
				continue
			}
			var surroundings Surroundings
			for _, other := range members {
				switch isInCore, isInZone := slices.Contains(core, other), other.Zone == member.Zone; {
				case isInCore && isInZone:
					surroundings.RootIDs = append(surroundings.RootIDs, other.ID)
				case isInCore:
					surroundings.OtherCoreIDs = append(surroundings.OtherCoreIDs, other.ID)
				case isInZone && other.ID < member.ID:
					surroundings.LowerIDs = append(surroundings.LowerIDs, other.ID)
				}
			}
			parentIDs := ListParents(surroundings, FanOut{(fanOut + 1) / 2, fanOut})
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(parentIDs))), len(parentIDs))
			for index, id := range parentIDs {
				parent := members[slices.IndexFunc(members, func(other Member) bool { return other.ID == id })]
				require.True(t, slices.Contains(core, parent) || id < member.ID)
				if index == 0 && parent.Zone == member.Zone {
					followerCounts[id]++
				} else if index == 0 {
					remoteCounts[member.Zone]++
				}
			}
		}
		for id, count := range followerCounts {
			if slices.ContainsFunc(core, func(member Member) bool { return member.ID == id }) {
				require.LessOrEqual(t, count, (fanOut+1)/2)
			}
			require.LessOrEqual(t, count, fanOut)
		}
		for zone, count := range remoteCounts {
			require.Equal(t, 1, count)
			require.False(t, slices.ContainsFunc(core, func(member Member) bool { return member.Zone == zone }))
		}
	}
}

func TestTreesWidenOnlyAfterLastingLowGrowth(t *testing.T) {
	var width Width
	var now time.Duration
	for index, step := range []struct {
		elapsed  time.Duration
		load     Load
		expected FanOut
	}{
		{0, Load{IsStalled: true, IsSaturated: true}, wideFanOut},
		{time.Second, Load{GrowthRate: 1.5e6}, wideFanOut},
		{time.Second, Load{GrowthRate: 9e6}, narrowFanOut},
		{time.Hour, Load{GrowthRate: 1.5e6}, narrowFanOut},
		{time.Hour, Load{IsStalled: true}, narrowFanOut},
		{wideningDelay - time.Second, Load{GrowthRate: 0.5e6}, narrowFanOut},
		{time.Second, Load{GrowthRate: 0.5e6}, wideFanOut},
		{time.Second, Load{GrowthRate: 0.8e6, IsSaturated: true}, narrowFanOut},
		{minTrialDelay - 2*wideningDelay, Load{GrowthRate: 0.5e6}, narrowFanOut},
		{wideningDelay, Load{GrowthRate: 0.3e6}, wideFanOut},
	} {
		now += step.elapsed
		width.Update(step.load, now)
		require.Equal(t, step.expected, width.GetFanOut(), "step %d", index)
	}
}

func TestTreesWidenInTrialsAtSteadyLoad(t *testing.T) {
	var width Width
	var now time.Duration
	measureNarrowTime := func() time.Duration {
		startTime := now
		width.Update(Load{GrowthRate: 200e3, IsSaturated: true}, now)
		for ; width.GetFanOut() == narrowFanOut && now < startTime+24*time.Hour; width.Update(Load{GrowthRate: 200e3}, now) {
			now += time.Second
		}
		return now - startTime
	}
	require.Equal(t, minTrialDelay, measureNarrowTime())
	require.Equal(t, 2*minTrialDelay, measureNarrowTime(), "after a failed trial")
	now += time.Hour
	require.Equal(t, minTrialDelay, measureNarrowTime(), "after a successful trial")
}

func TestRoundTripThatFallsInStepsShowsFasterLink(t *testing.T) {
	var distance PeerDistance
	for range referenceSampleCount {
		require.False(t, distance.ObserveRoundTrip(48*time.Millisecond))
	}
	require.False(t, distance.ObserveRoundTrip(40*time.Millisecond))
	require.True(t, distance.ObserveRoundTrip(33*time.Millisecond))
	require.False(t, distance.ObserveRoundTrip(30*time.Millisecond))
}
