package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
)

// legacyRefreshInterval limits the refreshes for a refused peer, which may dial forever.
const legacyRefreshInterval = time.Second

// legacyPolicy implements peer.LegacyPolicy.
type legacyPolicy struct {
	member *member

	mutex       sync.Mutex
	refreshedAt time.Time
}

func (p *legacyPolicy) IsProofRequired() bool {
	settings := p.member.identity.InitialSettings
	if g := p.member.current.Load(); g != nil {
		settings = g.State().Settings()
	}
	return settings.FeatureVersion >= command.FeatureBoundedApply
}

func (p *legacyPolicy) IsRunning(other peer.Member) bool {
	running, isRunning := p.member.registry.FindRunningMember(other.ID)
	if isRunning && slices.Contains(running.PeerURLs, other.URL) && !running.HasFeatureVersion(command.FeatureBoundedApply) {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.refreshedAt) >= legacyRefreshInterval {
		p.refreshedAt = time.Now()
		p.member.registry.RequestRefresh()
	}
	return false
}

// ListMembersWithout implements api.Backend.
func (g *generation) ListMembersWithout(ctx context.Context, featureVersion uint64) (names []string, err error) {
	if err := g.registry.Refresh(ctx); err != nil {
		return nil, err
	}
	live := g.registry.GetLiveMembers()
	// A member that cannot reach the store has no live record, but still serves through its peers.
	for _, legacy := range g.transport.ListLegacyPeers() {
		if !slices.ContainsFunc(live, func(listed registry.Member) bool { return listed.ID == legacy.ID }) {
			live = append(slices.Clip(live), registry.Member{Name: legacy.URL})
		}
	}
	for _, other := range live {
		if !other.HasFeatureVersion(featureVersion) {
			names = append(names, other.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}
