package log

import (
	"slices"
	"time"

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
	// isDistant is set while the core has a member in a region that is nearer to the store. This one then follows, whatever the size of the core.
	isDistant  bool
	leftCoreAt time.Duration
	// A core member does not leave before stayUntil.
	stayUntil time.Duration
	// Until introducedAt, a member that has joined its parent's core may not have heard all members of it.
	introducedAt time.Duration
	// The core has had a vacancy since vacantSince, unless that is distantFuture.
	vacantSince time.Duration
	// vacancyDraw is uniform in [0, 1), and orders the followers that see the vacancy.
	vacancyDraw float64
}

// getQueueDelay returns how long a message may wait behind batches. Every timeout that changes a
// role or a parent includes it, because such a change sends batches again and lengthens the queues.
func (t *tree) getQueueDelay() time.Duration {
	const queuedEntryCount, maxQueueDelay = 8, 3 * time.Second
	// The measurement cannot show the queue that the change itself would cause.
	pace := t.host.describePace()
	return min(max(pace.queueMargin, estimateTransferTime(max(t.pool.undecidedBytes, queuedEntryCount*int(pace.meanEntryBytes)))), maxQueueDelay)
}

// listCore returns the members of the group that can be parents, this one first.
func (t *tree) listCore() []topology.Member {
	var core []topology.Member
	queueDelay := t.getQueueDelay()
	gracePeriod := queueDelay
	if t.isMajority(t.countClaimants()) {
		gracePeriod += claimGracePeriod
	} else if t.now-t.host.describePace().writeCommittedAt < racerTimeout+queueDelay {
		gracePeriod += overloadGracePeriod
	}
	for index, member := range t.group.members {
		if index == 0 || !member.lacksLinkReport(t.now) && !member.link.report.isLeaving {
			isExcused := t.now-member.couldClaimAt < gracePeriod && (index == 0 || t.now-member.heardAt < racerTimeout+queueDelay)
			core = append(core, topology.Member{ID: member.ID, Zone: member.Zone, CanClaim: member.canClaim || isExcused})
		}
	}
	return core
}

func (t *tree) countClaimants() (count int) {
	for _, member := range t.group.members {
		if member.canClaim {
			count++
		}
	}
	return count
}

func (t *tree) isMajority(count int) bool {
	return 2*count > min(len(t.group.members), t.group.coreSize)
}

// isNeededToClaim reports whether most of the core could not claim without this member. The
// others then owe overloadGracePeriod to its entries, so it must not yield to them.
func (t *tree) isNeededToClaim() bool {
	return t.group.self.canClaim && !t.role.isDistant && !t.isMajority(t.countClaimants()-1)
}

// describeGroup returns the view that this member passes to its followers.
func (t *tree) describeGroup() groupView {
	if t.role.isFollower {
		return t.upstream.view
	}
	view := groupView{memberCount: uint64(t.countGroupMembers()), usualDelay: t.group.usualDelay, probeSlowdownPercent: uint64(100 * t.host.describePace().probeSlowdown)}
	for _, member := range t.listCore() {
		if member.CanClaim {
			view.coreIDs = append(view.coreIDs, member.ID)
		}
	}
	return view
}

// countGroupMembers counts the core and all its followers.
func (t *tree) countGroupMembers() int {
	count := t.upstream.view.memberCount
	if !t.role.isFollower {
		count = uint64(len(t.group.members)) + t.downstream.totals.memberCount
		for _, member := range t.group.members[1:] {
			count += member.link.report.followerCount
		}
	}
	// A follower that changes its parent is counted twice for a moment.
	return int(min(max(count, 1), uint64(len(t.group.peers)+1)))
}

// leaveCoreIfSurplus runs before each heartbeat of a core member.
func (t *tree) leaveCoreIfSurplus() {
	core := t.listCore()
	// On busy processors a position is always overdue, and a large core keeps them busy.
	pace := t.host.describePace()
	isStalled := pace.isStalled && t.now-pace.writeCommittedAt > silenceTimeout
	if t.now < t.role.stayUntil || isStalled || !t.isSurplus(core) || t.isNeededToClaim() {
		return
	}
	// Nobody forwards a follower's messages.
	parents := slices.DeleteFunc(core[1:], func(member topology.Member) bool {
		peer := t.group.findPeer(member.ID)
		return !t.group.isReachable(peer) || t.now-peer.link.directAt >= linkTimeout
	})
	if len(parents) == 0 {
		return
	}
	// The peers keep this member in their groups for silenceTimeout, so its claims in flight are not foreign.
	t.group.self.canClaim, t.group.self.couldClaimAt = false, distantPast
	t.group.broadcast(t.host.describeSelf())
	t.group.broadcast(linkReport{isLeaving: true})

	view := t.describeGroup()
	t.upstream = upstream{view: view, viewAt: t.now, orphanedAt: distantFuture, queriedAt: distantPast, submitAt: t.now}
	for _, member := range parents {
		// A heartbeat says as much as a parentReport.
		peer := t.group.findPeer(member.ID)
		peer.parent.report = parentReport{state: getCoreState(member.CanClaim), isInCore: true, view: view}
		peer.parent.reportedAt, peer.parent.askedAt = t.now, distantFuture
	}
	t.role = role{isFollower: true, isDistant: t.role.isDistant, leftCoreAt: t.now, vacantSince: distantFuture}
	t.group.clearMesh()
	// To a follower, a claim shows that the racers have a batch. This member's own claims do not, if it raced alone.
	for _, batch := range t.pool.ownBatches {
		if !batch.isDecided {
			batch.claimCount = 0
		}
	}
	t.counters.CoreExitCount++
	t.logger.Debug("this member follows the core of its group")
}

// isSurplus leaves no place in the core to a member that is farther from the store.
func (t *tree) isSurplus(core []topology.Member) bool {
	return t.role.isDistant || topology.IsSurplus(slices.DeleteFunc(slices.Clone(core), func(member topology.Member) bool {
		return member.ID != t.group.self.ID && t.group.compareDistance(t.group.findPeer(member.ID)) > 0
	}), t.group.coreSize)
}

func getCoreState(canClaim bool) parentState {
	if canClaim {
		return parentHealthy
	}
	return parentDegraded
}

// isCoreNeeded reports whether this follower should join the core now.
func (t *tree) isCoreNeeded() bool {
	r, u := &t.role, &t.upstream
	t.group.needsProbe = false
	if u.parent == nil {
		return t.isDue(u.orphanedAt + racerTimeout + t.getQueueDelay())
	}
	if t.group.compareDistance(u.parent) > 0 && t.host.isFitToClaim() {
		return t.isDue(r.leftCoreAt + rejoinDelay)
	}
	// A late or distant member would slow the races, unless no other can claim.
	if u.vacancyCount == 0 || !t.host.isFitToClaim() || (t.isParentLate() || r.isDistant) && len(u.view.coreIDs) > 0 {
		r.vacantSince = distantFuture
		return false
	}
	if r.vacantSince == distantFuture {
		r.vacantSince, r.vacancyDraw = max(t.now, r.leftCoreAt+rejoinDelay), t.random.Float64()
	}
	// If most of the core cannot claim, the store may have stalled. All followers would then join in turn, each before it notices.
	if 2*u.vacancyCount > t.group.coreSize && t.host.describePace().probedAt < r.vacantSince {
		t.group.needsProbe = t.isDue(r.vacantSince)
		return false
	}
	// About one follower for each vacancy joins before the others hear of it.
	followerCount := max(t.countGroupMembers()-len(u.view.coreIDs), 1)
	spread := heartbeatInterval * time.Duration(followerCount) / time.Duration(u.vacancyCount)
	return t.isDue(r.vacantSince + minVacancyDelay + 2*t.getQueueDelay() + time.Duration(r.vacancyDraw*float64(spread)))
}

// joinCore takes the parent's view as the first heartbeats of the core. Otherwise this
// member would race alone until they arrive, and take the others' entries for foreign.
func (t *tree) joinCore() {
	u := &t.upstream
	for _, member := range t.listViewedCore() {
		peer := t.group.findPeer(member.ID)
		peer.heardAt, peer.isBidirectional, peer.canClaim = max(peer.heardAt, u.viewAt), true, true
		peer.idealRacerCount, peer.proposedThrough = t.group.self.idealRacerCount, t.host.describePace().highestOpen
		peer.link = link{reportedAt: u.viewAt, directAt: u.viewAt}
	}
	t.group.addContacts(u.view.coreIDs)
	t.group.updateMesh()
	t.group.self.proposedThrough = t.host.describePace().highestOpen
	if t.now-t.role.leftCoreAt < rejoinDelay || u.parent != nil && t.group.compareDistance(u.parent) > 0 {
		t.role.stayUntil = t.now + rejoinDelay
	}
	if u.parent != nil {
		t.role.introducedAt = t.now + racerTimeout
	}
	t.role.isFollower, t.role.isDistant, t.upstream, t.group.nextHeartbeatAt = false, false, upstream{}, t.now
	t.reads.setProber(t.group.self.ID)
	t.expediteOwnBatches()
	t.counters.CoreEntryCount++
	t.logger.Debug("this member joins the core of its group")
}

// listViewedCore returns the known peers that the parent's view lists as the core.
func (t *tree) listViewedCore() (core []topology.Member) {
	for _, id := range t.upstream.view.coreIDs {
		if peer := t.group.findPeer(id); peer != nil {
			core = append(core, topology.Member{ID: id, Zone: peer.Zone, CanClaim: true})
		}
	}
	return core
}

// referToCore answers a core member that this follower's core may not know of.
func (t *tree) referToCore(senderID uint64) {
	if t.role.isFollower && t.upstream.parent != nil && !slices.Contains(t.upstream.view.coreIDs, senderID) {
		t.sendTo(senderID, parentReport{committed: t.window.committed, view: t.upstream.view})
	}
}

// addContacts has a heartbeat sent at once to the members of a core that this one has not heard of.
func (t *tree) addContacts(ids []uint64) {
	if !t.role.isFollower && t.group.addContacts(ids) {
		t.group.advanceHeartbeat()
	}
}
