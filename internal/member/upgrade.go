package member

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	silentMemberDialTimeout = 2 * time.Second
	// missingRecordTimeout exceeds the time until a running member of any release writes its record again.
	missingRecordTimeout = 45 * time.Second
	// unrecordedProcess stands for the name of a process that has a pin and no record.
	unrecordedProcess = "a process without a record (it counts for 45 s)"
)

// upgradeGuard implements replica.UpgradeGuard.
type upgradeGuard struct {
	member     *member
	generation *generation
	// firstCheckAt is zero until the records have been read once.
	firstCheckAt time.Time
}

func (u *upgradeGuard) ListMembersWithout(ctx context.Context, featureVersion uint64) ([]string, error) {
	if u.member.config.AssumeOldMembersStopped {
		return nil, nil
	}
	// A member writes its record before its first pin, so the pins are listed first.
	pinCount := 0
	if u.firstCheckAt.IsZero() || time.Since(u.firstCheckAt) < missingRecordTimeout {
		var err error
		if pinCount, err = retention.CountPins(ctx, u.member.store, (u.generation.GetCommittedPosition()+1)/u.member.identity.SegmentSize); err != nil {
			return nil, err
		}
	}
	names, err := u.generation.ListMembersWithout(ctx, featureVersion)
	if err != nil {
		return nil, err
	}
	if u.firstCheckAt.IsZero() {
		u.firstCheckAt = time.Now()
	}
	if len(names) == 0 && pinCount > u.countRecordedProcesses() {
		names = []string{unrecordedProcess}
	}
	return names, nil
}

// countRecordedProcesses includes this one. Each has one pin in the log's last segment, so a further pin
// is that of a crashed process, or of a member whose record was deleted or is missing from the listing.
func (u *upgradeGuard) countRecordedProcesses() int {
	count := 1
	for _, record := range u.generation.registry.GetRecords() {
		if record.ID != u.member.id && !record.IsStopped {
			count++
		}
	}
	return count
}

func (u *upgradeGuard) ReportBlockers(names []string, refusal error) {
	var reason error
	switch {
	case len(names) > 0:
		reason = fmt.Errorf("this member serves from feature version %d, which is unknown to these members: %q "+
			"(stop them, or upgrade them to release 0.4; one that was killed counts for 90 s; if none of them runs, start this member with --assume-old-members-stopped)",
			command.MinServingFeatureVersion, names)
	case refusal != nil:
		reason = fmt.Errorf("this member serves from feature version %d, and retries the raise every second: %w", command.MinServingFeatureVersion, refusal)
	}
	if u.member.listener.SetStopReason(reason); reason != nil {
		u.member.logger.Warn("waiting to raise the cluster's feature version", "reason", reason)
	}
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

// listSilentMembers returns the members without featureVersion that live omits, but that
// still answer on their peer port. They may be serving through peers other than this member.
// One that neither writes its record nor answers serves nobody, so it must not keep this member from serving.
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
				return g.transport.IsRunning(ctx, peer.Member{ID: record.ID, URL: peerURL})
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
