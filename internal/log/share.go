package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// announcementDelay is how long a message that another message implies may take to arrive.
const announcementDelay = 10 * time.Millisecond

// broadcast sends m to the mesh, which is empty for a follower.
func (p *protocol) broadcast(m message) {
	if len(p.group.mesh) > 0 {
		p.effects.multicasts = append(p.effects.multicasts, multicast{p.group.mesh, m})
	}
}

// sendToAll is for the rare messages that every member needs.
func (p *protocol) sendToAll(m message) {
	p.effects.multicasts = append(p.effects.multicasts, multicast{p.group.peers, m})
}

func (p *protocol) sendTo(receiverID uint64, m message) {
	p.effects.unicasts = append(p.effects.unicasts, unicast{receiverID, m})
}

// updateGroup refreshes the view of the group and this member's role in it.
func (p *protocol) updateGroup() {
	p.updateFollowers()
	if !p.role.isFollower {
		p.updateCore()
	}
	if p.role.isFollower {
		p.updatePlan()
		if p.updateUpstream(); p.isCoreNeeded() {
			p.joinCore()
			p.updateCore()
		}
	}
}

// isFitToClaim reports whether nothing that this member knows without its peers speaks against its claims.
func (p *protocol) isFitToClaim() bool {
	return p.canReachStore() && p.checker.CanClaim(p.frontier+1)
}

// updateCore sends a core member's heartbeats.
func (p *protocol) updateCore() {
	if p.now >= p.nextHeartbeatAt {
		p.group.updateMesh(p.now)
	}
	p.members = p.group.listMembers(p.members[:0], p.now)
	delays := make([]pacing.PeerDelay, 0, 16)
	for _, peer := range p.members[1:] {
		peer.canClaim = peer.canClaim && p.now-peer.heardAt < racerTimeout
		delays = append(delays, peer.delay)
	}
	for _, member := range p.members {
		if member.canClaim {
			member.couldClaimAt = p.now
		}
	}
	p.group.usualDelay = pacing.ComputeUsualDelay(delays)
	p.updatePlan()
	isThrottledAlone := p.budget.plan.IsThrottledAlone(p.health.slowdown)
	if p.now >= p.nextHeartbeatAt {
		p.updateStragglerStatus()
		if isThrottledAlone {
			// The member sends too few requests to learn from them that throttling has ended.
			p.health.slowdown *= idleSlowdownDecay
		}
	}
	hasClaimingPeer := slices.ContainsFunc(p.members[1:], func(peer *peerState) bool { return peer.canClaim })
	canClaim := !p.isStraggler && (!p.isLate() || !hasClaimingPeer) && !isThrottledAlone && p.isFitToClaim()
	if canClaim == p.group.self.canClaim && !p.isDue(p.nextHeartbeatAt) {
		return
	}
	p.group.self.canClaim = canClaim
	if p.leaveCoreIfSurplus(); p.role.isFollower {
		return
	}
	p.updatePlan()
	report := p.updateRoutes()
	receivers := slices.Concat(p.group.mesh, p.group.listBeaconReceivers(len(p.members) >= p.tuning.CoreSize))
	p.effects.multicasts = append(p.effects.multicasts, multicast{receivers, report}, multicast{receivers, p.describeSelf()})
	p.lastHeartbeatAt, p.nextHeartbeatAt = p.now, p.now+heartbeatInterval
	p.scheduleStep(p.nextHeartbeatAt)
}

func (p *protocol) describeSelf() heartbeat {
	self, slowdown := &p.group.self, p.health.slowdown
	if !self.canClaim {
		// Releases up to 0.1.2 adopt the largest slowdown that they hear of.
		slowdown = min(slowdown, p.budget.plan.Slowdown)
	}
	return heartbeat{
		committed:       p.committed,
		canClaim:        self.canClaim,
		slowdownPercent: uint64(slowdown * 100),
		idealRacerCount: uint64(self.idealRacerCount),
		heardIDs:        p.group.listHeardIDs(p.now),
	}
}

// addContacts has a heartbeat sent at once to the members of a core that this one has not heard of.
func (p *protocol) addContacts(ids []uint64) {
	if !p.role.isFollower && p.group.addContacts(ids, p.now) {
		p.advanceHeartbeat()
	}
}

// advanceHeartbeat has the next heartbeat sent at once, or soon if the mesh is large. When many
// members start together, one for each new peer would take messages in the cube of their number.
func (p *protocol) advanceHeartbeat() {
	surplusCount := max(len(p.group.mesh)-2*p.tuning.CoreSize, 0)
	p.nextHeartbeatAt = min(p.nextHeartbeatAt, max(p.now, p.lastHeartbeatAt+time.Duration(surplusCount)*time.Millisecond))
}

// acceptsMessage reports whether sender is trusted, and trusts a refuted one again after a plausible position.
func (p *protocol) acceptsMessage(sender *peerState, received message) bool {
	committed := sender.committed
	switch m := received.(type) {
	case heartbeat:
		committed = m.committed
	case parentReport:
		committed = m.committed
	case followerReport:
		committed = m.committed
	}
	sender.isRefuted = sender.isRefuted && (committed > p.committed || committed == sender.committed)
	return !sender.isRefuted
}

func (p *protocol) handleMessage(senderID uint64, received message) {
	sender := p.group.findPeer(senderID)
	if sender == nil || !p.acceptsMessage(sender, received) {
		return
	}
	switch m := received.(type) {
	case followerReport:
		p.handleFollowerReport(sender, m)
	case parentReport:
		p.handleParentReport(sender, m)
	case submission:
		p.handleSubmission(sender, m)
	case opening:
		p.handleOpening(sender, m)
	case update:
		p.handleUpdate(m)
	case checkRequest:
		p.checker.HandleCheckRequest(m.position, m.isConflict)
	case probeOffer, offerReply, proofRequest, proofResponse:
		p.handleProbeMessage(senderID, m)
	case entryRequest:
		p.handleEntryRequest(senderID, m)
	case entryResponse:
		p.handleEntryResponse(m)
	default:
		p.handleCoreMessage(sender, m)
	}
}

// handleCoreMessage takes the messages that only a core member sends.
func (p *protocol) handleCoreMessage(sender *peerState, received message) {
	if !sender.hasRecentMessage(p.now) && !p.role.isFollower {
		// Answer at once, so that the two members form a group without delay.
		p.advanceHeartbeat()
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
			p.recordClaim(s, m.batchIDs)
			s.repair.notices = append(s.repair.notices, receivedNotice{sender.ID, m.batchIDs, p.now})
		}
	case batchRequest:
		p.handleBatchRequest(sender.ID, m)
	case batchResponse:
		p.handleBatchResponse(m)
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
	p.referToCore(sender.ID)
	p.addContacts(m.heardIDs)
	sender.canClaim = m.canClaim
	sender.committed = m.committed
	sender.slowdown = min(float64(m.slowdownPercent)/100, maxSlowdown)
	sender.idealRacerCount = int(min(max(m.idealRacerCount, 1), logformat.ClaimWindow))
	if p.reliesOnParent() {
		return // Its updates may lag a little, which is no reason to fetch.
	}
	p.occupiedThrough = max(p.occupiedThrough, m.committed)
	if sender.isBidirectional {
		p.requestEntries(sender.ID, m.committed)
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
			p.addToPool(&pooledBatch{Batch: batch, target: m.target, createdAt: p.now, hasOrigin: true, originID: sender.ID})
		case pooled.isPassive:
			pooled.Batch, pooled.target, pooled.isPassive, pooled.hasOrigin, pooled.originID = batch, m.target, false, true, sender.ID
		case p.needsReproposal(pooled):
			pooled.target = m.target
		}
	}
	p.assembleEntries()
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
	p.broadcast(describeEntry(entry))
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
