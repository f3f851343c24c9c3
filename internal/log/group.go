package log

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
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
		state := cmp.Or(g.findPeer(peer.ID), &peerState{heardAt: distantPast})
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

// computeRank returns the index of members[0] in the order in which members
// race for position. The order is by rendezvous hash, but takes one member of
// each zone before a second of any, so that racers fail independently, and it
// ends with the members that cannot claim.
func computeRank(members []*peerState, position uint64) int {
	type candidate struct {
		*peerState
		score uint64
		round int
	}
	candidates := make([]candidate, len(members))
	for index, member := range members {
		var input [16]byte
		binary.BigEndian.PutUint64(input[:], member.ID)
		binary.BigEndian.PutUint64(input[8:], position)
		candidates[index] = candidate{peerState: member, score: xxhash.Sum64(input[:])}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	for index := range candidates {
		current := &candidates[index]
		if !current.canClaim {
			current.round = len(candidates)
		}
		for _, earlier := range candidates[:index] {
			if earlier.canClaim && earlier.Zone == current.Zone {
				current.round++
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.round, b.round) })
	return slices.IndexFunc(candidates, func(c candidate) bool { return c.peerState == members[0] })
}
