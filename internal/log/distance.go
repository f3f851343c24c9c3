package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/topology"
)

// The messages that measure distances.
const (
	kindDistanceQuery  = 60
	kindDistanceReport = 61
)

const (
	// distanceQueryInterval separates the queries to a peer whose answer matters now, and staleDistanceInterval those to other remote peers.
	distanceQueryInterval = time.Second
	staleDistanceInterval = 10 * time.Second
	// remoteParentQueryInterval bounds how long a member still counts as distant after its slow link has recovered.
	remoteParentQueryInterval = 2 * heartbeatInterval
	// storeSampleInterval separates the GETs of a member with remote peers, once it has enough samples.
	storeSampleInterval = 5 * time.Second
)

type distanceQuery struct {
	// sentAt is on the sender's clock.
	sentAt time.Duration
}

// distanceReport answers every distanceQuery.
type distanceReport struct {
	querySentAt time.Duration
	// storeLatency is from topology.StoreDistance.
	storeLatency time.Duration
	isDistant    bool
}

func (m distanceQuery) writeTo(w *codec.Writer) {
	w.WriteUint(kindDistanceQuery)
	w.WriteInt(int64(m.sentAt))
}

func (m distanceReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindDistanceReport)
	w.WriteInt(int64(m.querySentAt))
	w.WriteInt(int64(m.storeLatency))
	w.WriteBool(m.isDistant)
}

// readDistanceMessage reads a message of one of the kinds in this file.
func readDistanceMessage(r *codec.Reader, kind uint64) message {
	if kind == kindDistanceQuery {
		return distanceQuery{time.Duration(r.ReadInt())}
	}
	return distanceReport{time.Duration(r.ReadInt()), time.Duration(r.ReadInt()), r.ReadBool()}
}

// peerDistance is what this member knows of a peer's location.
type peerDistance struct {
	topology.PeerDistance
	// isDistant is from the peer's last distanceReport, at reportedAt.
	isDistant             bool
	queriedAt, reportedAt time.Duration
}

// compareDistance is negative if peer is in a region that is nearer to the store than this member's, and positive for a farther one.
func (g *group) compareDistance(peer *peerState) int {
	return peer.distance.Compare(g.storeDistance.GetLatency())
}

func (t *tree) handleDistanceMessage(sender *peerState, received message) {
	switch m := received.(type) {
	case distanceQuery:
		t.sendTo(sender.ID, distanceReport{m.sentAt, t.group.storeDistance.GetLatency(), t.role.isDistant})
	case distanceReport:
		d := &sender.distance
		t.observeDistance(sender, t.now-m.querySentAt, sender == t.upstream.parent)
		d.StoreLatency, d.isDistant, d.reportedAt = m.storeLatency, m.isDistant, t.now
	}
}

// observeDistance takes a round trip to peer. isUpstream means that peer is this member's parent, or a possible one.
func (t *tree) observeDistance(peer *peerState, roundTrip time.Duration, isUpstream bool) {
	if peer.distance.ObserveRoundTrip(roundTrip) && isUpstream && t.role.isDistant {
		// A link that had been slow since the start has recovered, so it was no distance.
		t.group.storeDistance = topology.StoreDistance{}
	}
}

// updateDistances runs with each heartbeat.
func (t *tree) updateDistances() {
	u, gateways := &t.upstream, t.listGateways()
	t.group.hasRemotePeer = false
	for _, peer := range t.group.peers {
		d, interval := &peer.distance, distanceQueryInterval
		t.group.hasRemotePeer = t.group.hasRemotePeer || d.IsRemote()
		isUsed := peer == u.parent || slices.Contains(t.group.members, peer) || slices.Contains(gateways, peer)
		switch {
		case peer == u.parent && (u.vacancyCount > 0 || t.role.isDistant) && d.IsLocal():
		case d.IsLocal() && slices.Contains(t.group.members, peer):
			if t.now-d.reportedAt < staleDistanceInterval {
				continue
			}
		case d.IsLocal(), !isUsed && !d.HasSample():
			continue
		case t.now-d.reportedAt < silenceTimeout && (!d.IsRemote() || d.StoreLatency == 0):
			interval = heartbeatInterval
		case peer == u.parent && t.role.isDistant:
			interval = remoteParentQueryInterval
		case !isUsed && d.IsRemote():
			interval = staleDistanceInterval
		}
		if t.now-d.queriedAt >= interval {
			d.queriedAt = t.now
			t.sendTo(peer.ID, distanceQuery{t.now})
		}
	}
	switch parent := u.parent; {
	case !t.role.isFollower:
		t.role.isDistant = slices.ContainsFunc(t.group.members[1:], func(peer *peerState) bool { return peer.canClaim && t.group.compareDistance(peer) < 0 })
	case parent == nil || t.now-parent.distance.reportedAt > 2*distanceQueryInterval:
	case parent.distance.IsLocal():
		t.role.isDistant = parent.distance.isDistant
	case parent.distance.IsRemote():
		t.role.isDistant = t.group.compareDistance(parent) < 0
	}
}

// listGateways returns to a distant follower the first member of each other zone that may be in its
// region and has a lower ID. The region's first member thus receives the log for all its zones.
func (t *tree) listGateways() (gateways []*peerState) {
	if !t.role.isFollower || !t.role.isDistant {
		return nil
	}
	for _, peer := range t.group.peers {
		if peer.ID > t.group.self.ID || peer.Zone == t.group.self.Zone || peer.distance.IsRemote() || slices.Contains(t.upstream.view.coreIDs, peer.ID) {
			continue
		}
		if index := slices.IndexFunc(gateways, func(other *peerState) bool { return other.Zone == peer.Zone }); index < 0 {
			gateways = append(gateways, peer)
		} else if peer.ID < gateways[index].ID {
			gateways[index] = peer
		}
	}
	return gateways
}

// describeSurroundings returns the input of topology.ListParents. Two regions may use the same names for their zones.
func (t *tree) describeSurroundings(core []topology.Member) (s topology.Surroundings) {
	isInOtherRegion := func(member topology.Member) bool { return t.group.compareDistance(t.group.findPeer(member.ID)) != 0 }
	for _, member := range core {
		if member.Zone == t.group.self.Zone && !isInOtherRegion(member) {
			s.RootIDs = append(s.RootIDs, member.ID)
		} else {
			s.OtherCoreIDs = append(s.OtherCoreIDs, member.ID)
		}
	}
	for _, member := range t.group.zoneMembers {
		if member.ID < t.group.self.ID && !isInOtherRegion(member) && !slices.Contains(s.RootIDs, member.ID) {
			s.LowerIDs = append(s.LowerIDs, member.ID)
		}
	}
	for _, peer := range t.listGateways() {
		if peer.distance.IsLocal() {
			s.GatewayIDs = append(s.GatewayIDs, peer.ID)
		}
	}
	return s
}

// getStoreSampleInterval returns the longest time between two GETs that keeps the comparison with remote peers current, or lets a follower join the core.
func (g *group) getStoreSampleInterval() time.Duration {
	switch {
	case g.needsProbe:
		return heartbeatInterval
	case !g.hasRemotePeer:
		return distantFuture - distantPast
	case g.storeDistance.IsSettled():
		return storeSampleInterval
	}
	return heartbeatInterval
}
