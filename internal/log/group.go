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
}

func newPeerState() *peerState {
	return &peerState{
		heardAt: distantPast, couldClaimAt: distantPast, referredAt: distantPast, link: link{reportedAt: distantPast, directAt: distantPast},
		parent: parentLink{reportedAt: distantPast, askedAt: distantFuture},
	}
}

func (s *peerState) hasRecentMessage(now time.Duration) bool {
	return now-s.heardAt < silenceTimeout
}

func (s *peerState) isInGroup(now time.Duration) bool {
	return s.isBidirectional && s.hasRecentMessage(now)
}

// isOldRelease is also true of a peer that has only just been heard.
func (s *peerState) isOldRelease(now time.Duration) bool {
	return now-s.link.reportedAt > foreignClaimantTimeout
}

// group is this member's view of its peers. The core members that it exchanges
// messages with in both directions share positions with it; all other claimants
// are foreign. Views may disagree, which costs only requests.
type group struct {
	self      peerState
	peers     []*peerState
	peersByID map[uint64]*peerState
	// zoneMembers are the peers in this member's zone.
	zoneMembers []topology.Member
	// mesh holds the peers that a core member broadcasts to, in the order of peers.
	// It is replaced on each change, because effects refer to it.
	mesh []*peerState
	// coreSize is Tuning.CoreSize.
	coreSize int
	// nextBeaconIndex is the index in peers at which listBeaconReceivers continues.
	nextBeaconIndex int
	// usualDelay is the median delay of the peers in the group.
	usualDelay time.Duration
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

// updateMesh selects all peers if they fit into one core, and otherwise those that are known to be in a core.
func (g *group) updateMesh(now time.Duration) {
	g.mesh = make([]*peerState, 0, len(g.mesh)+1)
	for _, peer := range g.peers {
		if peer.isInMesh = len(g.peers) < g.coreSize || peer.hasRecentMessage(now) || now-peer.referredAt < silenceTimeout; peer.isInMesh {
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
	g.mesh = nil
}

// addContacts adds the members of a core to the mesh, and reports whether one was missing.
func (g *group) addContacts(ids []uint64, now time.Duration) (isChanged bool) {
	for _, id := range ids {
		if peer := g.findPeer(id); peer != nil {
			peer.referredAt, isChanged = now, isChanged || !peer.isInMesh
		}
	}
	if isChanged {
		g.updateMesh(now)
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

func (g *group) isForeign(id uint64, now time.Duration) bool {
	peer := g.findPeer(id)
	return id != g.self.ID && (peer == nil || !peer.isInGroup(now))
}

// listMembers appends the core members of the group, this one first, to buffer.
func (g *group) listMembers(buffer []*peerState, now time.Duration) []*peerState {
	buffer = append(buffer, &g.self)
	for _, peer := range g.mesh {
		if peer.isInGroup(now) {
			buffer = append(buffer, peer)
		}
	}
	return buffer
}

func (g *group) listHeardIDs(now time.Duration) []uint64 {
	var ids []uint64
	for _, peer := range g.mesh {
		if peer.hasRecentMessage(now) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// countWitnesses counts the running peers that say that they have committed position.
func (g *group) countWitnesses(position uint64, now time.Duration) (count int) {
	for _, peer := range g.peers {
		if peer.committed >= position && (peer.isInGroup(now) || now-peer.parent.reportedAt < silenceTimeout && !peer.isRefuted) {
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

// setPeers also forgets every use of a peer that is no longer one.
func (p *protocol) setPeers(peers []Peer) {
	p.group.setPeers(peers)
	if !p.role.isFollower {
		p.group.updateMesh(p.now)
	}
	isRemoved := func(peer *peerState) bool { return p.group.findPeer(peer.ID) != peer }
	p.downstream.followers = slices.DeleteFunc(slices.Clone(p.downstream.followers), isRemoved)
	if p.upstream.candidates = nil; p.upstream.parent != nil && isRemoved(p.upstream.parent) {
		p.setParent(nil)
	}
}
