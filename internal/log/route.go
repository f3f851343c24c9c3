package log

import (
	"slices"
	"time"
)

// linkTimeout is how long a linkReport counts. It is well below silenceTimeout,
// so that a route replaces a failed link before the group splits.
const linkTimeout = 350 * time.Millisecond

// maxLinkMargin extends it on congested links, and still leaves time for a route.
const maxLinkMargin = 400 * time.Millisecond

// maxControlBytes is the size above which a message with batches is bulk data.
const maxControlBytes = 2 << 10

// link is the state of the connection with one peer. A member that a peer does
// not hear sends to it through a third member, so that the two stay in one group.
type link struct {
	// report arrived at reportedAt by any route. One last arrived over the direct link at directAt.
	report               linkReport
	reportedAt, directAt time.Duration
	// via forwards this member's messages to the peer, unless it is nil.
	via *peerState
}

// getLinkTimeout allows for the queue in the network, which control messages share with bulk data.
func (g *group) getLinkTimeout() time.Duration {
	return linkTimeout + min(g.queueMargin, maxLinkMargin)
}

// isReachable reports whether peer is known to hear this member directly.
// A peer that has never heard it may not have it in its mesh, and then does not list it as unheard.
func (g *group) isReachable(peer *peerState) bool {
	return g.now-peer.link.reportedAt < g.getLinkTimeout() && peer.isBidirectional && !slices.Contains(peer.link.report.unheardIDs, g.self.ID)
}

// updateRoutes runs with each heartbeat, and fills in the lists of the report that accompanies it.
func (g *group) updateRoutes(report *linkReport) {
	var forwarders []*peerState
	for _, peer := range g.mesh {
		if g.now-peer.link.directAt >= g.getLinkTimeout() {
			report.unheardIDs = append(report.unheardIDs, peer.ID)
		}
		if peer.delay.IsLate(g.usualDelay) {
			report.lateIDs = append(report.lateIDs, peer.ID)
		}
		if g.isReachable(peer) {
			forwarders = append(forwarders, peer)
		} else {
			report.unreachableIDs = append(report.unreachableIDs, peer.ID)
		}
	}
	for _, peer := range g.mesh {
		peer.link.via = nil
		if !slices.Contains(report.unreachableIDs, peer.ID) {
			continue
		}
		for index := range forwarders {
			// Starting at an offset spreads the routes over the members.
			forwarder := forwarders[((g.self.ID^peer.ID)+uint64(index))%uint64(len(forwarders))]
			if slices.Contains(forwarder.heardIDs, peer.ID) && !slices.Contains(forwarder.link.report.unreachableIDs, peer.ID) {
				peer.link.via = forwarder
				break
			}
		}
	}
}

// isLate reports whether most peers find this member late. It then leaves the
// races to them, because they would also hear late of its wins. A region that is farther from the store has no vote.
func (g *group) isLate() bool {
	reportCount := 0
	for _, peer := range g.members[1:] {
		if slices.Contains(peer.link.report.lateIDs, g.self.ID) && g.compareDistance(peer) <= 0 {
			reportCount++
		}
	}
	return 2*reportCount > len(g.members)
}

// receive takes a message that arrived over the direct link from senderID.
func (p *protocol) receive(senderID uint64, received message) {
	sender := p.group.findPeer(senderID)
	if sender == nil {
		return
	}
	if p.now-sender.flow.receivedAt > p.group.getLinkTimeout() {
		sender.flow.DiscardMarks()
	}
	sender.flow.receivedAt = p.now
	if sender.isInMesh {
		// A follower has one link, and must not take its failure for a queue.
		sender.flow.ObserveMessage(p.now)
	}
	switch m := received.(type) {
	case forwardRequest:
		if p.group.findPeer(m.receiverID) != nil {
			p.sendTo(m.receiverID, forwarded{senderID, m.data})
		}
	case forwarded:
		p.handleForwarded(m)
	case relayRequest:
		p.handleRelayRequest(senderID, m)
	case linkReport:
		sender.link.directAt = p.now
		p.handleMessage(senderID, m)
	default:
		p.handleMessage(senderID, m)
	}
}

// handleForwarded relies on handleMessage ignoring a nested request, so a message is forwarded at most once.
func (p *protocol) handleForwarded(m forwarded) {
	if decoded, err := decodeMessage(m.data); err == nil {
		p.handleMessage(m.originID, decoded)
	}
}

// sendMessage sends m, which is encoded as data, by the route to receiver.
func (l *Log) sendMessage(receiver *peerState, m message, data []byte) {
	isRouted, isDirect := receiver.link.via != nil, receiver.link.via == nil
	isBulk := len(data) > maxControlBytes
	switch m := m.(type) {
	case linkReport:
		isDirect, isBulk = true, false // Reports take both paths, to show when the direct link works again.
	case forwarded, relayRequest:
		isRouted, isDirect = false, true
	case linkMark:
		isRouted, isDirect, isBulk = false, true, !m.isPing
	case update:
		isBulk = true // Its announcements are of no use before the batches of earlier updates.
	case claimNotice, candidate, announcement:
		isBulk = false
	}
	if isRouted {
		l.transmit(receiver.link.via, encodeMessage(forwardRequest{receiver.ID, data}), isBulk)
	}
	if isDirect {
		l.transmit(receiver, data, isBulk)
	}
}

// transmit drops bulk data for a full link. The receiver reads those entries from the store, at its own pace.
func (l *Log) transmit(receiver *peerState, data []byte, isBulk bool) {
	switch {
	case !isBulk:
		l.config.Transport.Send(receiver.ID, data)
	case len(data) <= maxControlBytes || !receiver.flow.isFull:
		l.config.Transport.SendBulk(receiver.ID, data)
	default:
		return
	}
	receiver.flow.ObserveSend(len(data))
}
