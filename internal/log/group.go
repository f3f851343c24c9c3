package log

import (
	"cmp"
	"time"

	"github.com/nilvane/tailrace/internal/log/pacing"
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
	heardAt time.Duration
	// isRefuted means that the store did not confirm the peer's committed position.
	// The peer is ignored until it reports another one that this member has reached.
	isRefuted bool
	// The next five fields come from the peer's last heartbeat.
	committed       uint64
	hearsUs         bool
	canClaim        bool
	slowdown        float64
	idealRacerCount int
	// proposedThrough is the highest target of the peer's proposals.
	proposedThrough uint64
	delay           pacing.PeerDelay
	// erraticUntil is erraticPeriod after the peer's last very late proposal.
	erraticUntil time.Duration
	link         link
	// roundTrip is from the last roundTripReport.
	roundTrip, roundTripExpiresAt time.Duration
}

func (s *peerState) isHeard(now time.Duration) bool {
	return now-s.heardAt < silenceTimeout
}

func (s *peerState) isInGroup(now time.Duration) bool {
	return s.hearsUs && s.isHeard(now)
}

// group is this member's view of its peers. The members that it exchanges
// messages with in both directions share positions with it; all others are
// foreign. Views may disagree, which costs only requests.
type group struct {
	self  peerState
	peers []*peerState
	// usualDelay is the median delay of the peers in the group.
	usualDelay time.Duration
}

func (g *group) findPeer(id uint64) *peerState {
	for _, peer := range g.peers {
		if peer.ID == id {
			return peer
		}
	}
	return nil
}

func (g *group) setPeers(peers []Peer) {
	var states []*peerState
	for _, peer := range peers {
		if peer.ID == g.self.ID {
			continue
		}
		state := cmp.Or(g.findPeer(peer.ID), &peerState{heardAt: distantPast, link: link{reportedAt: distantPast, directAt: distantPast}})
		state.Peer = peer
		states = append(states, state)
	}
	g.peers = states
}

func (g *group) isForeign(id uint64, now time.Duration) bool {
	peer := g.findPeer(id)
	return id != g.self.ID && (peer == nil || !peer.isInGroup(now))
}

// listMembers appends the members of the group, this one first, to buffer.
func (g *group) listMembers(buffer []*peerState, now time.Duration) []*peerState {
	buffer = append(buffer, &g.self)
	for _, peer := range g.peers {
		if peer.isInGroup(now) {
			buffer = append(buffer, peer)
		}
	}
	return buffer
}

func (g *group) listHeardIDs(now time.Duration) []uint64 {
	var ids []uint64
	for _, peer := range g.peers {
		if peer.isHeard(now) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}
