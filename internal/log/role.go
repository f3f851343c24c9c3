package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/log/topology"
)

const (
	// claimGracePeriod is how long a core member that cannot claim keeps its followers, while most others can.
	// A busy member is often late for a moment, and each change of the core rearranges the trees of a zone.
	claimGracePeriod = time.Second
	// overloadGracePeriod applies instead if most cannot claim and yet entries commit. Other members would do no better.
	overloadGracePeriod = 10 * time.Second
	// minVacancyDelay lets a view that a new core member is missing from be replaced.
	minVacancyDelay = 200 * time.Millisecond
	// rejoinDelay keeps a member whose fault shows only in the core from joining and leaving all the time.
	rejoinDelay = 2 * time.Second
)

// role says whether this member is in the core of its group, or follows it.
//
// Core members exchange proposals with each other and race. A follower exchanges
// messages only with its parent and its own followers, so its cost does not depend
// on the number of members. Every member starts in the core, and leaves it once it
// hears Tuning.CoreSize others that are more suitable. It returns if the core has a
// vacancy, or if no parent answers. Nothing checks a role: any number of members
// may claim, and a member that hears nobody does all the work itself.
type role struct {
	isFollower bool
	leftCoreAt time.Duration
	// A core member does not leave before stayUntil.
	stayUntil time.Duration
	// The core has had a vacancy since vacantSince, unless that is distantFuture.
	vacantSince time.Duration
	// vacancyDraw is uniform in [0, 1), and orders the followers that see the vacancy.
	vacancyDraw float64
}

// getQueueDelay returns how long a message may wait behind batches. Every timeout that changes a
// role or a parent includes it, because such a change sends batches again and lengthens the queues.
func (p *protocol) getQueueDelay() time.Duration {
	const queuedEntryCount, maxQueueDelay = 8, 3 * time.Second
	return min(estimateTransferTime(max(p.pool.undecidedBytes, queuedEntryCount*int(p.growth.meanEntryBytes))), maxQueueDelay)
}

// listCore returns the members of the group that can be parents, this one first.
func (p *protocol) listCore() []topology.Member {
	var core []topology.Member
	claimantCount := 0
	for _, member := range p.members {
		if member.canClaim {
			claimantCount++
		}
	}
	queueDelay := p.getQueueDelay()
	gracePeriod := queueDelay
	if 2*claimantCount > min(len(p.members), p.tuning.CoreSize) {
		gracePeriod += claimGracePeriod
	} else if p.now-p.writes.committedAt < racerTimeout+queueDelay {
		gracePeriod += overloadGracePeriod
	}
	for index, member := range p.members {
		if index == 0 || !member.isOldRelease(p.now) && !member.link.report.isLeaving {
			isExcused := p.now-member.couldClaimAt < gracePeriod && (index == 0 || p.now-member.heardAt < racerTimeout+queueDelay)
			core = append(core, topology.Member{ID: member.ID, Zone: member.Zone, CanClaim: member.canClaim || isExcused})
		}
	}
	return core
}

// describeGroup returns the view that this member passes to its followers.
func (p *protocol) describeGroup() groupView {
	if p.role.isFollower {
		return p.upstream.view
	}
	view := groupView{memberCount: uint64(p.countGroupMembers()), usualDelay: p.group.usualDelay, probeSlowdownPercent: uint64(100 * p.budget.plan.ProbeSlowdown)}
	for _, member := range p.listCore() {
		if member.CanClaim {
			view.coreIDs = append(view.coreIDs, member.ID)
		}
	}
	return view
}

// countGroupMembers counts the core and all its followers.
func (p *protocol) countGroupMembers() int {
	count := p.upstream.view.memberCount
	if !p.role.isFollower {
		count = uint64(len(p.members)) + p.downstream.memberCount
		for _, member := range p.members[1:] {
			count += member.link.report.followerCount
		}
	}
	// A follower that changes its parent is counted twice for a moment.
	return int(min(max(count, 1), uint64(len(p.group.peers)+1)))
}

// leaveCoreIfSurplus runs before each heartbeat of a core member.
func (p *protocol) leaveCoreIfSurplus() {
	core := p.listCore()
	if p.now < p.role.stayUntil || !topology.IsSurplus(core, p.tuning.CoreSize) {
		return
	}
	// Nobody forwards a follower's messages.
	parents := slices.DeleteFunc(core[1:], func(member topology.Member) bool {
		peer := p.group.findPeer(member.ID)
		return !p.isReachable(peer) || p.now-peer.link.directAt >= linkTimeout
	})
	if len(parents) == 0 {
		return
	}
	// The peers keep this member in their groups for silenceTimeout, so its claims in flight are not foreign.
	p.group.self.canClaim, p.group.self.couldClaimAt = false, distantPast
	p.broadcast(p.describeSelf())
	p.broadcast(linkReport{isLeaving: true})

	view := p.describeGroup()
	p.upstream = upstream{view: view, viewAt: p.now, orphanedAt: distantFuture, queriedAt: distantPast, submitAt: p.now}
	for _, member := range parents {
		// A heartbeat says as much as a parentReport.
		peer := p.group.findPeer(member.ID)
		peer.parent.report = parentReport{state: getCoreState(member.CanClaim), isInCore: true, view: view}
		peer.parent.reportedAt, peer.parent.askedAt = p.now, distantFuture
	}
	p.role = role{isFollower: true, leftCoreAt: p.now, vacantSince: distantFuture}
	p.group.clearMesh()
	p.members, p.contention = p.members[:1], newContention()
	p.counters.CoreExitCount++
	p.logger.Debug("this member follows the core of its group")
}

func getCoreState(canClaim bool) parentState {
	if canClaim {
		return parentHealthy
	}
	return parentDegraded
}

// isCoreNeeded reports whether this follower should join the core now.
func (p *protocol) isCoreNeeded() bool {
	r, u := &p.role, &p.upstream
	if u.parent == nil {
		return p.isDue(u.orphanedAt + racerTimeout + p.getQueueDelay())
	}
	// A late member would slow the races, unless no other can claim.
	if u.vacancyCount == 0 || !p.isFitToClaim() || u.isLate() && len(u.view.coreIDs) > 0 {
		r.vacantSince = distantFuture
		return false
	}
	if r.vacantSince == distantFuture {
		r.vacantSince, r.vacancyDraw = max(p.now, r.leftCoreAt+rejoinDelay), p.random.Float64()
	}
	// About one follower for each vacancy joins before the others hear of it.
	followerCount := max(p.countGroupMembers()-len(u.view.coreIDs), 1)
	spread := heartbeatInterval * time.Duration(followerCount) / time.Duration(u.vacancyCount)
	return p.isDue(r.vacantSince + minVacancyDelay + 2*p.getQueueDelay() + time.Duration(r.vacancyDraw*float64(spread)))
}

// joinCore takes the parent's view as the first heartbeats of the core. Otherwise this
// member would race alone until they arrive, and take the others' entries for foreign.
func (p *protocol) joinCore() {
	u := &p.upstream
	for _, member := range p.listViewedCore() {
		peer := p.group.findPeer(member.ID)
		peer.heardAt, peer.isBidirectional, peer.canClaim = max(peer.heardAt, u.viewAt), true, true
		peer.idealRacerCount, peer.proposedThrough = p.group.self.idealRacerCount, p.opener.highestOpen
		peer.link = link{reportedAt: u.viewAt, directAt: u.viewAt}
	}
	p.group.addContacts(u.view.coreIDs, p.now)
	p.group.updateMesh(p.now)
	p.group.self.proposedThrough = p.opener.highestOpen
	for _, s := range p.slots {
		// The racers of the positions that are open already do not include this member.
		s.isPlanned, s.rank = false, pacing.MaxRacerCount
	}
	if p.now-p.role.leftCoreAt < rejoinDelay {
		p.role.stayUntil = p.now + rejoinDelay
	}
	p.role.isFollower, p.upstream, p.nextHeartbeatAt = false, upstream{}, p.now
	p.setProber(p.group.self.ID)
	p.expediteOwnBatches()
	p.counters.CoreEntryCount++
	p.logger.Debug("this member joins the core of its group")
}

// listViewedCore returns the known peers that the parent's view lists as the core.
func (p *protocol) listViewedCore() (core []topology.Member) {
	for _, id := range p.upstream.view.coreIDs {
		if peer := p.group.findPeer(id); peer != nil {
			core = append(core, topology.Member{ID: id, Zone: peer.Zone, CanClaim: true})
		}
	}
	return core
}

// referToCore answers a core member that this follower's core may not know of.
func (p *protocol) referToCore(senderID uint64) {
	if p.role.isFollower && p.upstream.parent != nil && !slices.Contains(p.upstream.view.coreIDs, senderID) {
		p.sendTo(senderID, parentReport{committed: p.committed, view: p.upstream.view})
	}
}
