package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/topology"
)

// tree is this member's place in the follower trees: its role, its link toward the core (upstream), and
// its own followers (downstream). It moves batches and announcements, and never decides a position.
//
// Invariants:
//   - Only a follower has a parent, and a follower has no mesh.
//   - A parent is a current peer.
type tree struct {
	*stepContext
	host    treeHost
	reads   probeDelegator
	window  *window
	checker *integrity.Checker
	group   *group
	pool    *batchPool
	relay   *relay
	// fixedFanOut, unless zero, replaces that of downstream.width.
	fixedFanOut topology.FanOut

	role       role
	upstream   upstream
	downstream downstream
}

// treeHost is what tree needs of the protocol.
type treeHost interface {
	describePace() pace
	describeSelf() heartbeat
	isFitToClaim() bool
	sumWriteRates() uint64
	hasRoomFor(position uint64) bool
	addToPool(batch *pooledBatch)
	cutWaitingBatches(target uint64) []logformat.Batch
}

// probeDelegator lets a follower leave its probes, and its share of the GET budget, to its parent.
type probeDelegator interface {
	setProber(proberID uint64)
	computeDonatedPercent() uint64
}

// pace is how quickly the log advances, from which the tree derives its timeouts and its width.
type pace struct {
	// highestOpen is the last position that the group has opened. The next may open at nextOpenAt.
	highestOpen uint64
	nextOpenAt  time.Duration
	// interval and probeSlowdown are from the pacing.Plan.
	interval             time.Duration
	probeSlowdown        float64
	putP5, putHedgeDelay time.Duration
	writeCommittedAt     time.Duration
	// probedAt is when the newest GET was sent that has shown the store to answer this member.
	probedAt time.Duration
	// growthRate is in bytes per second.
	growthRate, meanEntryBytes float64
	// queueMargin is from flowControl.getMargin. sharedQueueMargin leaves out this member's own links.
	queueMargin, sharedQueueMargin time.Duration
	isCongested, isGroupSaturated  bool
	// isStalled means that no claim succeeds. Members that have not yet tried then only look healthier than the others.
	isStalled bool
	// isConsumerFull means that apply holds back the committed prefix.
	isConsumerFull bool
}

func (t *tree) checkInvariants() {
	parent, position := t.upstream.parent, t.window.committed
	t.assert(parent == nil || t.role.isFollower && t.group.findPeer(parent.ID) == parent, "only a follower has a parent, which is a current peer", position)
	t.assert(!t.role.isFollower || len(t.group.mesh) == 0, "a follower has no mesh", position)
}

func (t *tree) isFollower() bool { return t.role.isFollower }

// getParent returns nil to a core member, and to a follower that no parent answers.
func (t *tree) getParent() *peerState { return t.upstream.parent }

func (t *tree) sendToFollowers(m message) { t.sendToEach(t.downstream.followers, m) }

// countFollowers counts the members that have this one as their parent.
func (t *tree) countFollowers() int { return len(t.downstream.followers) }

func (t *tree) getFollowerTotals() followerTotals { return t.downstream.totals }

// getCoreProbeSlowdown returns the core's Plan.ProbeSlowdown to a follower, and 0 to a core member.
func (t *tree) getCoreProbeSlowdown() float64 {
	return float64(t.upstream.view.probeSlowdownPercent) / 100
}

// observePeerChange follows group.setPeers, and forgets every use of a peer that is no longer one.
func (t *tree) observePeerChange() {
	if !t.role.isFollower {
		t.group.updateMesh()
	}
	isRemoved := func(peer *peerState) bool { return t.group.findPeer(peer.ID) != peer }
	t.downstream.followers = slices.DeleteFunc(slices.Clone(t.downstream.followers), isRemoved)
	if t.upstream.candidates = nil; t.upstream.parent != nil && isRemoved(t.upstream.parent) {
		t.setParent(nil)
	}
}
