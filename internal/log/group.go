package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/log/topology"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// A peer that is silent for racerTimeout is passed over as a racer. It leaves
	// the group only after silenceTimeout, because mistaking a busy peer for a
	// foreign one adds load.
	racerTimeout   = 250 * time.Millisecond
	silenceTimeout = time.Second
)

type peerState struct {
	Peer
	// heardAt is when the peer last sent a message as a member of a core.
	heardAt time.Duration
	// referredAt is when another peer last named this one as a member of a core.
	referredAt time.Duration
	isInMesh   bool
	// isRefuted means that the store did not confirm the peer's committed position.
	// The peer is ignored until it reports another one that this member has reached.
	isRefuted bool
	// The next six fields come from the peer's last heartbeat, and committed also from a parentReport.
	committed       uint64
	heardIDs        []uint64
	isBidirectional bool
	canClaim        bool
	slowdown        float64
	idealRacerCount int
	// couldClaimAt is the last time at which canClaim was true.
	couldClaimAt time.Duration
	// expectedSince is the first opening of a position that the peer has not answered, if it is after heardAt.
	expectedSince time.Duration
	// isUnresponsive means that this answer is overdue, so racers neither wait for the peer nor count on it.
	isUnresponsive bool
	// proposedThrough is the highest target of the peer's proposals.
	proposedThrough uint64
	delay           pacing.PeerDelay
	// erraticUntil is erraticPeriod after the peer's last very late proposal.
	erraticUntil time.Duration
	link         link
	// roundTrip is from the last roundTripReport.
	roundTrip, roundTripExpiresAt time.Duration

	parent   parentLink
	follower followerLink
	flow     peerFlow
	distance peerDistance
	replay   peerReplay
}

func newPeerState() *peerState {
	return &peerState{
		heardAt: distantPast, expectedSince: distantPast, couldClaimAt: distantPast, referredAt: distantPast, link: link{reportedAt: distantPast, directAt: distantPast},
		parent: parentLink{reportedAt: distantPast, askedAt: distantFuture}, flow: peerFlow{receivedAt: distantPast},
		distance: peerDistance{queriedAt: distantPast, reportedAt: distantPast},
	}
}

func (s *peerState) hasRecentMessage(now time.Duration) bool {
	return now-s.heardAt < silenceTimeout
}

func (s *peerState) isInGroup(now time.Duration) bool {
	return s.isBidirectional && s.hasRecentMessage(now)
}

// lacksLinkReport is true of a peer that has only just been heard.
func (s *peerState) lacksLinkReport(now time.Duration) bool {
	return now-s.link.reportedAt > foreignClaimantTimeout
}

// group is this member's view of its peers. The core members that it exchanges
// messages with in both directions share positions with it; all other claimants
// are foreign. Views may disagree, which costs only requests.
//
// Invariant: members starts with self.
type group struct {
	*stepContext
	self      peerState
	peers     []*peerState
	peersByID map[uint64]*peerState
	// zoneMembers are the peers in this member's zone.
	zoneMembers []topology.Member
	// mesh holds the peers that a core member broadcasts to, in the order of peers.
	// It is replaced on each change, because effects refer to it.
	mesh []*peerState
	// members is the core of the group as of this step, or this member alone if it follows.
	members []*peerState
	// coreSize is Tuning.CoreSize.
	coreSize int
	// nextBeaconIndex is the index in peers at which listBeaconReceivers continues.
	nextBeaconIndex int
	// usualDelay is the median delay of the peers in the group.
	usualDelay time.Duration
	// queueMargin is flowControl.getMargin.
	queueMargin time.Duration
	// A follower's reports to its parent count as heartbeats.
	lastHeartbeatAt, nextHeartbeatAt time.Duration
	isStraggler                      bool
	storeDistance                    topology.StoreDistance
	// hasShortHops belongs to broadcastProposal.
	hasShortHops  bool
	hasRemotePeer bool
	// needsProbe means that this follower joins the core once the store has answered it.
	needsProbe bool
}

func newGroup(step *stepContext, self Peer, coreSize int) *group {
	g := &group{stepContext: step, self: peerState{Peer: self, couldClaimAt: distantPast}, coreSize: coreSize, nextHeartbeatAt: distantPast}
	g.members = []*peerState{&g.self}
	return g
}

func (g *group) findPeer(id uint64) *peerState { return g.peersByID[id] }

func (g *group) setPeers(peers []Peer) {
	previous := g.peersByID
	g.peers, g.peersByID, g.zoneMembers = nil, make(map[uint64]*peerState, len(peers)), nil
	for _, peer := range peers {
		if peer.ID == g.self.ID {
			continue
		}
		state := previous[peer.ID]
		if state == nil {
			state = newPeerState()
		}
		state.Peer, g.peersByID[peer.ID] = peer, state
		g.peers = append(g.peers, state)
		if peer.Zone == g.self.Zone {
			g.zoneMembers = append(g.zoneMembers, topology.Member{ID: peer.ID, Zone: peer.Zone})
		}
	}
}

// updateMesh selects the peers that are known to be in a core, and all others of this region if they fit into one.
func (g *group) updateMesh() {
	g.mesh = make([]*peerState, 0, len(g.mesh)+1)
	for _, peer := range g.peers {
		isPresumed := len(g.peers) < g.coreSize && g.compareDistance(peer) == 0
		if peer.isInMesh = isPresumed || peer.hasRecentMessage(g.now) || g.now-peer.referredAt < silenceTimeout; peer.isInMesh {
			g.mesh = append(g.mesh, peer)
		} else {
			peer.link.via = nil
		}
	}
}

func (g *group) clearMesh() {
	for _, peer := range g.mesh {
		peer.isInMesh, peer.link.via = false, nil
	}
	g.mesh, g.members = nil, g.members[:1]
}

// addContacts adds the members of a core to the mesh, and reports whether one was missing.
func (g *group) addContacts(ids []uint64) (isChanged bool) {
	for _, id := range ids {
		if peer := g.findPeer(id); peer != nil {
			peer.referredAt, isChanged = g.now, isChanged || !peer.isInMesh
		}
	}
	if isChanged {
		g.updateMesh()
	}
	return isChanged
}

// listBeaconReceivers returns the next peers outside the mesh that get a heartbeat, so
// that cores find each other. Any one of another group answers, so a full core needs few.
func (g *group) listBeaconReceivers(isCoreFull bool) (receivers []*peerState) {
	maxCount := g.coreSize
	if isCoreFull {
		maxCount = 1
	}
	for count := 0; count < len(g.peers) && len(receivers) < maxCount; count++ {
		g.nextBeaconIndex = (g.nextBeaconIndex + 1) % len(g.peers)
		if peer := g.peers[g.nextBeaconIndex]; !peer.isInMesh {
			receivers = append(receivers, peer)
		}
	}
	return receivers
}

func (g *group) isForeign(id uint64) bool {
	peer := g.findPeer(id)
	return id != g.self.ID && (peer == nil || !peer.isInGroup(g.now))
}

func (g *group) listHeardIDs() []uint64 {
	var ids []uint64
	for _, peer := range g.mesh {
		if peer.hasRecentMessage(g.now) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// countWitnesses counts the running peers that say that they have committed position.
func (g *group) countWitnesses(position uint64) (count int) {
	for _, peer := range g.peers {
		if peer.committed >= position && (peer.isInGroup(g.now) || g.now-peer.parent.reportedAt < silenceTimeout && !peer.isRefuted) {
			count++
		}
	}
	return count
}

// refuteWitnesses has the peers ignored that say that they have committed the vacant position.
func (g *group) refuteWitnesses(position uint64) {
	for _, peer := range g.peers {
		if peer.committed >= position {
			peer.isRefuted, peer.heardAt = true, distantPast
		}
	}
}

// updateMembers runs in each step of a core member.
func (g *group) updateMembers() {
	if g.now >= g.nextHeartbeatAt {
		g.updateMesh()
	}
	g.members = g.members[:1]
	for _, peer := range g.mesh {
		if peer.isInGroup(g.now) {
			g.members = append(g.members, peer)
		}
	}
	delays := make([]pacing.PeerDelay, 0, 16)
	for _, peer := range g.members[1:] {
		peer.canClaim = peer.canClaim && g.now-peer.heardAt < racerTimeout
		peer.isUnresponsive = peer.expectedSince > peer.heardAt && g.now-peer.expectedSince > pacing.ComputeResponseTimeout(g.usualDelay)
		delays = append(delays, peer.delay)
	}
	for _, member := range g.members {
		if member.canClaim {
			member.couldClaimAt = g.now
		}
	}
	g.usualDelay = pacing.ComputeUsualDelay(delays)
}

// expectProposals follows the opening of a position, which each running peer answers at once.
func (g *group) expectProposals() {
	for _, peer := range g.members[1:] {
		if peer.expectedSince <= peer.heardAt {
			peer.expectedSince = g.now
		}
	}
}

func (s *peerState) canRace() bool { return s.canClaim && !s.isUnresponsive }

func (g *group) hasClaimingPeer() bool {
	return slices.ContainsFunc(g.members[1:], func(peer *peerState) bool { return peer.canClaim })
}

// broadcast sends m to the mesh, which is empty for a follower.
func (g *group) broadcast(m message) { g.sendToEach(g.mesh, m) }

// sendToAll is for the rare messages that every member needs.
func (g *group) sendToAll(m message) { g.sendToEach(g.peers, m) }

// sendHeartbeat completes report with the state of the links, and sends it with m.
func (g *group) sendHeartbeat(m heartbeat, report linkReport) {
	g.updateRoutes(&report)
	receivers := slices.Concat(g.mesh, g.listBeaconReceivers(len(g.members) >= g.coreSize))
	g.sendToEach(receivers, report)
	g.sendToEach(receivers, m)
	g.lastHeartbeatAt = g.now
	g.scheduleHeartbeat()
}

func (g *group) scheduleHeartbeat() {
	g.nextHeartbeatAt = g.now + heartbeatInterval
	g.scheduleStep(g.nextHeartbeatAt)
}

// advanceHeartbeat has the next heartbeat sent at once, or soon if the mesh is large. When many
// members start together, one for each new peer would take messages in the cube of their number.
func (g *group) advanceHeartbeat() {
	surplusCount := max(len(g.mesh)-2*g.coreSize, 0)
	g.nextHeartbeatAt = min(g.nextHeartbeatAt, max(g.now, g.lastHeartbeatAt+time.Duration(surplusCount)*time.Millisecond))
}

// acceptsMessage reports whether sender is trusted, and trusts a refuted one again after a plausible position.
func (g *group) acceptsMessage(sender *peerState, received message, ownCommitted uint64) bool {
	committed := sender.committed
	switch m := received.(type) {
	case heartbeat:
		committed = m.committed
	case parentReport:
		committed = m.committed
	case followerReport:
		committed = m.committed
	}
	sender.isRefuted = sender.isRefuted && (committed > ownCommitted || committed == sender.committed)
	return !sender.isRefuted
}

// hasGathered reports whether every member that keeps up has proposed for position.
func (g *group) hasGathered(position uint64) bool {
	for _, member := range g.members {
		if member.canRace() && !member.delay.IsLate(g.usualDelay) && member.proposedThrough < position {
			return false
		}
	}
	return true
}

func (g *group) getGroupID() uint64 {
	id := g.self.ID
	for _, member := range g.members {
		id = min(id, member.ID)
	}
	return id
}
