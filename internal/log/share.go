package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// announcementDelay is how long a message that another message implies may take to arrive.
const announcementDelay = 10 * time.Millisecond

func (p *protocol) setPeers(peers []Peer) {
	p.group.setPeers(peers)
	p.tree.observePeerChange()
}

// updateGroup refreshes the view of the group and this member's role in it.
func (p *protocol) updateGroup() {
	p.tree.updateFollowers()
	if p.now >= p.group.nextHeartbeatAt {
		p.tree.updateDistances()
	}
	if !p.tree.isFollower() {
		p.updateCore()
	}
	if p.tree.isFollower() {
		p.updatePlan()
		if p.tree.updateUpstream(); p.tree.isCoreNeeded() {
			p.joinCore()
			p.updateCore()
		}
	}
}

func (p *protocol) joinCore() {
	p.tree.joinCore()
	for _, s := range p.slots {
		// The racers of the positions that are open already do not include this member.
		s.isPlanned, s.rank = false, pacing.MaxRacerCount
	}
}

func (p *protocol) describePace() pace {
	return pace{
		highestOpen: p.opener.highestOpen, nextOpenAt: p.opener.pacedUntil, interval: p.budget.plan.Interval, probeSlowdown: p.budget.plan.ProbeSlowdown,
		putP5: p.health.putLatency.p5, putHedgeDelay: p.health.putLatency.getHedgeDelay(), writeCommittedAt: p.writes.committedAt,
		growthRate: p.growth.bytesPerSecond, meanEntryBytes: p.growth.meanEntryBytes, queueMargin: p.flow.getMargin(), isCongested: p.flow.own.IsCongested(),
		sharedQueueMargin: p.flow.shared.GetMargin(), isGroupSaturated: p.flow.sharedBacklog.IsSaturated(), isStalled: p.isPrefixOverdue(0),
		isConsumerFull: p.isConsumerFull, probedAt: p.flow.store.GetProbeTime(),
	}
}

// isFitToClaim reports whether nothing that this member knows without its peers speaks against its claims.
func (p *protocol) isFitToClaim() bool {
	position := p.frontier + 1
	// A stall fills the window, whose vacant positions still need claims. Only a frontier beyond it shows that this member is behind.
	if p.frontier == p.committed+logformat.ClaimWindow && p.occupiedThrough == p.committed {
		position = p.frontier
	}
	return p.writes.canReachStore() && p.checker.CanClaim(position)
}

// updateCore sends a core member's heartbeats.
func (p *protocol) updateCore() {
	p.group.updateMembers()
	p.updatePlan()
	isThrottledAlone := p.budget.plan.IsThrottledAlone(p.health.slowdown)
	if p.now >= p.group.nextHeartbeatAt {
		// Followers replace a straggler, which would add to a congestion.
		hasFollowers := p.budget.snapshot.FollowerCount > 0
		p.group.updateStragglerStatus(&p.health.roundTrip, p.growth.hasLargeEntries(), p.hasLoad() && (!hasFollowers || !p.flow.shared.IsCongested()), !hasFollowers && p.flow.own.IsCongested())
		if isThrottledAlone {
			// The member sends too few requests to learn from them that throttling has ended.
			p.health.slowdown *= idleSlowdownDecay
		}
	}
	canClaim := !p.group.isStraggler && !p.isSaturatedAlone() && (!p.group.isLate() || !p.group.hasClaimingPeer() || p.flow.shared.IsCongested()) && !isThrottledAlone && p.isFitToClaim()
	if canClaim == p.group.self.canClaim && !p.isDue(p.group.nextHeartbeatAt) {
		return
	}
	p.group.self.canClaim = canClaim
	if p.tree.leaveCoreIfSurplus(); p.tree.isFollower() {
		p.contention = newContention()
		return
	}
	p.updatePlan()
	p.group.sendHeartbeat(p.describeSelf(), linkReport{followerCount: p.tree.getFollowerTotals().memberCount, writeRate: p.sumWriteRates()})
}

func (p *protocol) describeSelf() heartbeat {
	self := &p.group.self
	return heartbeat{
		committed:       p.committed,
		canClaim:        self.canClaim,
		slowdownPercent: uint64(p.health.getSlowdown(p.now) * 100),
		idealRacerCount: uint64(self.idealRacerCount),
		heardIDs:        p.group.listHeardIDs(),
	}
}

func (p *protocol) handleMessage(senderID uint64, received message) {
	sender := p.group.findPeer(senderID)
	if sender == nil || !p.group.acceptsMessage(sender, received, p.committed) {
		return
	}
	switch m := received.(type) {
	case followerReport:
		p.tree.handleFollowerReport(sender, m)
	case parentReport:
		p.tree.handleParentReport(sender, m)
	case submission:
		p.tree.handleSubmission(sender, m)
	case opening:
		if p.tree.handleOpening(sender, m); p.tree.isFollower() {
			p.observeOpening(m.position)
		}
	case update:
		p.handleUpdate(m)
	case linkMark, markAcknowledgement, queueReport, backlogReport:
		p.flow.handleMessage(sender, m)
	case distanceQuery, distanceReport:
		p.tree.handleDistanceMessage(sender, m)
	case checkRequest:
		p.checker.HandleCheckRequest(m.position, m.isConflict)
	case probeOffer, offerReply, proofRequest, proofResponse:
		p.barriers.handleProbeMessage(senderID, m)
	case identityProof:
		p.handleIdentityProof(m)
	case identityRequest:
		p.handleIdentityRequest(m)
	case replayReport:
		p.handleReplayReport(sender, m)
	case bodyLimitReport:
		p.handleBodyLimitReport(sender, m)
	case entryRequest:
		p.relay.handleEntryRequest(sender, m)
	case entryResponse:
		p.handleEntryResponse(m)
	case batchRequest:
		// A member that has left the core still repairs claims. If that kept it in the mesh, it would get further claims to repair.
		p.handleBatchRequest(sender, m)
	case batchResponse:
		p.handleBatchResponse(m)
	default:
		p.handleCoreMessage(sender, m)
	}
}

// handleCoreMessage takes the messages that only a core member sends.
func (p *protocol) handleCoreMessage(sender *peerState, received message) {
	if !sender.hasRecentMessage(p.now) && !p.tree.isFollower() {
		// Answer at once, so that the two members form a group without delay.
		p.group.advanceHeartbeat()
	}
	sender.heardAt = p.now
	switch m := received.(type) {
	case heartbeat:
		p.handleHeartbeat(sender, m)
	case roundTripReport:
		sender.roundTrip, sender.roundTripExpiresAt = m.mean, p.now+silenceTimeout
	case proposal:
		p.handleProposal(sender, m)
	case claimNotice:
		if s := p.getSlot(m.position); s != nil && sender.isBidirectional {
			p.markOpen(s)
			p.frontier = max(p.frontier, m.position)
			p.observeFirstNotice(s, sender.ID)
			p.recordClaim(s, m.batchIDs)
			s.repair.notices = append(s.repair.notices, receivedNotice{sender.ID, m.batchIDs, p.now})
		}
	case linkReport:
		sender.link.report, sender.link.reportedAt = m, p.now
	case announcement:
		p.echoAnnouncement(sender, m)
		p.handleAnnouncement(m)
	case candidate:
		if s := p.getSlot(m.position); s != nil && len(m.batchIDs) > 0 {
			s.candidates = append(s.candidates, m)
			p.matchFingerprint(s)
		}
	}
}

func (p *protocol) handleHeartbeat(sender *peerState, m heartbeat) {
	sender.heardIDs, sender.isBidirectional = m.heardIDs, slices.Contains(m.heardIDs, p.group.self.ID)
	p.tree.referToCore(sender.ID)
	p.tree.addContacts(m.heardIDs)
	sender.canClaim = m.canClaim
	sender.committed = m.committed
	sender.slowdown = min(float64(m.slowdownPercent)/100, maxSlowdown)
	sender.idealRacerCount = int(min(max(m.idealRacerCount, 1), logformat.ClaimWindow))
	if p.tree.reliesOnParent() {
		return // Its updates may lag a little, which is no reason to fetch.
	}
	p.observeOccupied(m.committed)
	if sender.isBidirectional {
		p.relay.requestEntries(sender.ID, m.committed, false)
	}
}

// getAnnouncementDelay returns how long to wait for the announcement of a
// position that a peer has committed.
func (p *protocol) getAnnouncementDelay(s *slot) time.Duration {
	if s.isOpen {
		return announcementDelay
	}
	return 0
}

func (p *protocol) handleProposal(sender *peerState, m proposal) {
	sender.proposedThrough = max(sender.proposedThrough, m.target)
	p.observeProposalDelay(sender, m.target)
	if sender.isBidirectional {
		p.observeOpening(m.target)
	}
	if !p.hasRoomFor(m.target) {
		return
	}
	for _, batch := range m.batches {
		switch pooled := p.pool.byID[batch.ID]; {
		case pooled == nil:
			p.addToPool(&pooledBatch{Batch: batch, target: p.findTarget(batch.ID, m.target), createdAt: p.now, hasOrigin: true, originID: sender.ID})
		case pooled.isPassive:
			pooled.Batch, pooled.target, pooled.isPassive, pooled.hasOrigin, pooled.originID = batch, m.target, false, true, sender.ID
		case p.needsReproposal(pooled):
			pooled.target = m.target
		}
	}
	p.assembleEntries()
}

// findTarget returns the position at which a batch that was proposed for target is expected. Claim notices can overtake it.
func (p *protocol) findTarget(id logformat.BatchID, target uint64) uint64 {
	for position := max(target, p.committed+1); position <= min(p.frontier, p.committed+logformat.ClaimWindow); position++ {
		if s := p.slots[position]; s.willCommit(id) && (s.announcement != nil || len(s.claimedBatchIDs) > 0) {
			return position
		}
	}
	return target
}

func (p *protocol) handleUpdate(m update) {
	p.tree.poolUpdate(m.batches)
	p.assembleEntries()
	for _, a := range m.announcements {
		p.handleAnnouncement(a)
	}
}

// assembleEntries retries the announced entries that lacked a batch.
func (p *protocol) assembleEntries() {
	for position := p.committed + 1; position <= min(p.frontier, p.committed+logformat.ClaimWindow); position++ {
		if s := p.slots[position]; s != nil && s.announcement != nil {
			p.assembleEntry(s)
		}
	}
}

func (p *protocol) announce(entry logformat.Entry) {
	p.group.broadcast(describeEntry(entry))
}

func describeEntry(entry logformat.Entry) announcement {
	return announcement{
		position:    entry.Position,
		timestamp:   entry.Timestamp,
		claimantID:  entry.ClaimantID,
		checksum:    entry.Checksum,
		batchIDs:    logformat.ListBatchIDs(entry.Batches),
		predecessor: entry.Predecessor,
	}
}

func (m announcement) buildEntry(batches []logformat.Batch) logformat.Entry {
	return logformat.Entry{Position: m.position, Timestamp: m.timestamp, ClaimantID: m.claimantID, Batches: batches, Predecessor: m.predecessor}
}

func (p *protocol) handleAnnouncement(m announcement) {
	p.compareAnnouncement(m)
	if s := p.getSlot(m.position); s != nil && s.entry == nil {
		s.announcement = &m
		p.frontier = max(p.frontier, m.position)
		p.markOccupied(s, announcementDelay)
		p.assembleEntry(s)
	}
}

// assembleEntry rebuilds an announced entry from pooled batches. If one stays
// missing or the checksum differs, the entry is fetched instead.
func (p *protocol) assembleEntry(s *slot) {
	m := s.announcement
	batches, isComplete := p.pool.lookUp(m.batchIDs)
	if !isComplete {
		return
	}
	entry := m.buildEntry(batches)
	p.assemblyBuffer = logformat.AppendEntry(p.assemblyBuffer[:0], entry, p.clusterID)
	if entry.Checksum = logformat.ReadChecksum(p.assemblyBuffer); entry.Checksum == m.checksum {
		p.decide(s, entry)
	}
}
