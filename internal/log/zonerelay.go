package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// kindRelayRequest goes only to members that answer a distanceQuery.
const kindRelayRequest = 62

const (
	// minRelayedGrowth is the log's growth in bytes per second from which the transfer between zones costs more than a further hop.
	minRelayedGrowth = 1e6
	// A further hop costs about as much latency as the usual delay of a proposal.
	// Relaying ends above maxRelayDelay, and resumes below resumeRelayDelay.
	maxRelayDelay, resumeRelayDelay = 4 * time.Millisecond, 2 * time.Millisecond
)

// relayRequest holds an encoded proposal for its receiver, and for receiverIDs in the same zone.
type relayRequest struct {
	receiverIDs []uint64
	data        []byte
}

func (m relayRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindRelayRequest)
	codec.WriteList(w, m.receiverIDs, (*codec.Writer).WriteUint)
	w.WriteBytes(m.data)
}

// canRelay reports whether peer is known to pass a relayRequest on promptly.
func (g *group) canRelay(peer *peerState) bool {
	return peer.Zone != g.self.Zone && peer.canClaim && peer.link.via == nil && g.isReachable(peer) && !peer.flow.isFull &&
		g.now-peer.heardAt < heartbeatInterval && g.now >= peer.erraticUntil && g.now-peer.distance.reportedAt < 2*staleDistanceInterval
}

// broadcastProposal takes the log's growthRate in bytes per second. See journal/log-distribution.md.
func (g *group) broadcastProposal(m proposal, growthRate float64) {
	g.hasShortHops = g.usualDelay < resumeRelayDelay || g.hasShortHops && g.usualDelay <= maxRelayDelay
	if g.hasShortHops && growthRate >= minRelayedGrowth && logformat.EstimateEncodedBytes(m.batches) > maxControlBytes {
		g.broadcastOncePerZone(m)
	} else {
		g.broadcast(m)
	}
}

// broadcastOncePerZone sends m to one member of each other zone, which passes it to the rest. Those members take turns.
func (g *group) broadcastOncePerZone(m proposal) {
	var direct []*peerState
	var data []byte
	for remaining := slices.Clone(g.mesh); len(remaining) > 0; {
		var zone []*peerState
		name := remaining[0].Zone
		remaining = slices.DeleteFunc(remaining, func(peer *peerState) bool {
			if peer.Zone == name && g.canRelay(peer) {
				zone = append(zone, peer)
			} else if peer.Zone == name {
				direct = append(direct, peer)
			}
			return peer.Zone == name
		})
		if len(zone) == 0 {
			continue
		}
		relay, request := zone[(m.target+g.self.ID)%uint64(len(zone))], relayRequest{}
		for _, peer := range zone {
			if peer != relay && !slices.Contains(relay.link.report.unreachableIDs, peer.ID) && slices.Contains(relay.heardIDs, peer.ID) {
				request.receiverIDs = append(request.receiverIDs, peer.ID)
			} else if peer != relay {
				direct = append(direct, peer)
			}
		}
		if len(request.receiverIDs) == 0 {
			direct = append(direct, relay)
			continue
		}
		if data == nil {
			data = encodeMessage(m)
		}
		request.data = data
		g.sendTo(relay.ID, request)
	}
	g.sendToEach(direct, m)
}

func (p *protocol) handleRelayRequest(senderID uint64, m relayRequest) {
	var receivers []*peerState
	for _, id := range m.receiverIDs[:min(len(m.receiverIDs), len(p.group.peers))] {
		if peer := p.group.findPeer(id); peer != nil {
			receivers = append(receivers, peer)
		}
	}
	p.sendToEach(receivers, forwarded{senderID, m.data})
	p.handleForwarded(forwarded{senderID, m.data})
}
