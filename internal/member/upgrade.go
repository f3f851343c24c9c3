package member

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
)

// legacyRefreshInterval limits the refreshes for a refused peer, which may dial forever.
const legacyRefreshInterval = time.Second

const silentMemberDialTimeout = 2 * time.Second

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

// upgradeGuard implements replica.UpgradeGuard.
type upgradeGuard struct {
	member     *member
	generation *generation
}

func (u upgradeGuard) ListMembersWithout(ctx context.Context, featureVersion uint64) ([]string, error) {
	if u.member.config.AssumeOldMembersStopped {
		return nil, nil
	}
	return u.generation.ListMembersWithout(ctx, featureVersion)
}

func (u upgradeGuard) ReportBlockers(names []string) {
	if len(names) == 0 {
		u.member.listener.SetStopReason(nil)
		return
	}
	reason := fmt.Errorf("this member serves from feature version %d, which is unknown to these members: %q "+
		"(stop or upgrade them; one that was killed counts for 90 s; if none of them runs, start this member with --assume-old-members-stopped)",
		command.MinServingFeatureVersion, names)
	u.member.listener.SetStopReason(reason)
	u.member.logger.Warn("waiting to raise the cluster's feature version", "reason", reason)
}

// ListMembersWithout implements api.Backend.
func (g *generation) ListMembersWithout(ctx context.Context, featureVersion uint64) (names []string, err error) {
	if err := g.registry.Refresh(ctx); err != nil {
		return nil, err
	}
	live := g.registry.GetLiveMembers()
	for _, record := range g.registry.GetRecords() {
		if g.registry.MayBeMisdated(record) && !slices.ContainsFunc(live, func(listed registry.Member) bool { return listed.ID == record.ID }) {
			live = append(slices.Clip(live), record.Member)
		}
	}
	// A member that cannot reach the store has no live record, but still serves through its peers.
	for _, legacy := range g.transport.ListLegacyPeers() {
		if !slices.ContainsFunc(live, func(listed registry.Member) bool { return listed.ID == legacy.ID }) {
			live = append(slices.Clip(live), registry.Member{ID: legacy.ID, Name: legacy.URL})
		}
	}
	for _, other := range slices.Concat(live, g.listSilentMembers(ctx, live, featureVersion)) {
		if !other.HasFeatureVersion(featureVersion) {
			names = append(names, other.Name)
		}
	}
	for _, key := range g.registry.GetUnreadableKeys() {
		names = append(names, key+" (the store cannot read this record)")
	}
	slices.Sort(names)
	return names, ctx.Err()
}

// listSilentMembers returns the members without featureVersion that live omits, but that may
// still hold their peer port. They may be serving through peers other than this member.
func (g *generation) listSilentMembers(ctx context.Context, live []registry.Member, featureVersion uint64) (members []registry.Member) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, record := range g.registry.GetRecords() {
		isReplaced := slices.ContainsFunc(live, func(other registry.Member) bool {
			return other.ID == record.ID || slices.ContainsFunc(other.PeerURLs, func(peerURL string) bool { return slices.Contains(record.PeerURLs, peerURL) })
		})
		if isReplaced || record.IsStopped || record.HasFeatureVersion(featureVersion) {
			continue
		}
		probes.Go(func() {
			if slices.ContainsFunc(record.PeerURLs, func(peerURL string) bool {
				ctx, cancel := context.WithTimeout(ctx, silentMemberDialTimeout)
				defer cancel()
				return g.transport.MayBeRunning(ctx, peer.Member{ID: record.ID, URL: peerURL})
			}) {
				mutex.Lock()
				defer mutex.Unlock()
				members = append(members, record.Member)
			}
		})
	}
	probes.Wait()
	return members
}
