package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/topology"
)

// FirstFleetSeed and the further seeds below FirstCappedSeed have more members than fit into the core of a group.
const FirstFleetSeed = 1_000_000_000

// addFollowers mostly shrinks the core, since a few members then reach every role at a low cost.
func (s *scenario) addFollowers(random *rand.Rand) {
	s.HasPeers, s.HasFollowers = true, true
	s.Tuning.CoreSize, s.Tuning.FanOut = chooseOne(random, 1, 2, 2, 3), chooseOne(random, 0, 1, 2)
	s.ZoneCount = chooseOne(random, 1, 2, 3, 3, 5)
	if s.HasMemorySnapshot {
		s.Tuning.CoreSize = min(s.Tuning.CoreSize, s.MemberCount-1)
		return
	}
	s.MemberCount = s.Tuning.CoreSize + chooseOne(random, 1, 2, 3, 5)
	if s.Duration < 20*time.Second && random.IntN(12) == 0 {
		s.MemberCount, s.Tuning.CoreSize, s.Tuning.FanOut = chooseOne(random, 10, 16, 24), topology.DefaultCoreSize, 2
	}
	if s.LeaseFault != "" || s.IsTruncationFocused {
		return
	}
	for _, candidate := range []fault{
		{name: "crash of the core", inject: injectCoreCrash},
		{name: "partition between zones", inject: injectZonePartition},
	} {
		if random.IntN(2) == 0 {
			s.Faults = append(s.Faults, candidate)
		}
	}
}

func (m *member) isInCore() bool {
	return m.process.generation != nil && !m.process.generation.Log().Status().IsFollower
}

func injectCoreCrash(w *simulatedCluster, _ *member, wait func()) {
	targets := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m.isFaulted || !m.isInCore() })
	for _, m := range targets {
		m.isFaulted = true
		m.crash(false)
	}
	wait()
	for _, m := range targets {
		m.start()
		m.isFaulted = false
	}
}

// injectZonePartition cuts the zone of target off from one other zone or from all.
func injectZonePartition(w *simulatedCluster, target *member, wait func()) {
	otherZone := chooseOne(w.Random, "", chooseOne(w.Random, w.members...).record.Zone)
	for _, inside := range w.members {
		for _, outside := range w.members {
			zone := outside.record.Zone
			if inside.record.Zone == target.record.Zone && zone != target.record.Zone && (otherZone == "" || zone == otherZone) {
				w.network.CutLink(inside.record.ID, outside.record.ID)
				w.network.CutLink(outside.record.ID, inside.record.ID)
			}
		}
	}
	wait()
	w.network.RestoreLinks()
}

// checkRoles requires the members to form one group with a full core once the links work.
func (w *simulatedCluster) checkRoles(ctx context.Context) {
	if !w.scenario.HasFollowers || w.scenario.HasPermanentPeerFaults {
		return
	}
	w.waitUntil(ctx, propertyProgress, "all members followed one core", func(context.Context) bool {
		coreCount, followerCount := 0, 0
		for _, m := range w.members {
			// A member counts only the peers that it knows, and an idle one reads the records only once a minute.
			g := m.process.generation
			if g == nil || g.Log().Status().GroupSize != m.process.peerCount+1 {
				return false
			}
			if followerCount += g.Log().Status().FollowerCount; m.isInCore() {
				if coreCount++; g.Log().Status().GroupSize != len(w.members) {
					return false
				}
			}
		}
		return coreCount == w.scenario.Tuning.CoreSize && coreCount+followerCount == len(w.members)
	})
}
