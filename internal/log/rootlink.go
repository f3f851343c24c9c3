package log

import (
	"cmp"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// A follower below the first level also has a root: a core member of its zone that takes its submissions and requests for
// proofs, and sends it openings, announcements and identity proofs. Only the batches then descend the tree, which they
// do while the claims are in flight, so a level adds no latency. Without a root, the parent does all of that.

// Release 0.4 ignores these messages, and so is no root.
const (
	kindRootRequest = 35
	kindRootReply   = 36
)

// maxDirectFollowerCount bounds the messages of a root. A core of seven serves 119 members.
const maxDirectFollowerCount = 16

// rootRequest asks a core member to be the sender's root for linkTimeout. sentAt is on the sender's clock.
type rootRequest struct{ sentAt time.Duration }

// rootReply answers every rootRequest.
type rootReply struct {
	requestSentAt time.Duration
	isAccepted    bool
}

func (m rootRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindRootRequest)
	w.WriteInt(int64(m.sentAt))
}

func (m rootReply) writeTo(w *codec.Writer) {
	w.WriteUint(kindRootReply)
	w.WriteInt(int64(m.requestSentAt))
	w.WriteBool(m.isAccepted)
}

// rootLink is what a follower knows of a peer as its root.
type rootLink struct {
	replyTimer
	// requestedAt is the time of the last rootRequest, and acceptedAt that of the last reply, or distantPast if it was a refusal.
	requestedAt, acceptedAt time.Duration
}

// getUplink returns the peer that takes this follower's submissions, and the round trip to it. There must be a parent.
func (u *upstream) getUplink() (*peerState, *replyTimer) {
	if u.root != nil {
		return u.root, &u.root.root.replyTimer
	}
	return u.parent, &u.parent.parent.replyTimer
}

// updateRoot selects the first of the candidates that has accepted this member, and asks the preferable ones again from time to time.
func (t *tree) updateRoot() {
	u, queueDelay := &t.upstream, t.getQueueDelay()
	isUsable := func(peer *peerState) bool {
		return t.now-peer.root.acceptedAt < linkTimeout+queueDelay && !peer.isRefuted && !t.isReplyOverdue(&peer.root.replyTimer, queueDelay)
	}
	var root *peerState
	if u.parent != nil && !u.parent.parent.report.isInCore && !t.role.isDistant {
		for _, candidate := range u.rootCandidates {
			l, interval := &candidate.root, preferredQueryInterval
			if isUsable(candidate) {
				root, interval = candidate, heartbeatInterval
			}
			if t.isDue(l.requestedAt + interval) {
				l.requestedAt, l.askedAt = t.now, min(l.askedAt, t.now)
				t.scheduleStep(t.now + minReplyTimeout)
				t.sendTo(candidate.ID, rootRequest{t.now})
			}
			if root != nil {
				break
			}
		}
	}
	if root != u.root {
		if u.root != nil && !isUsable(u.root) {
			t.expediteOwnBatches()
		}
		u.root, u.submitAt = root, t.now
		t.updateProber()
	}
}

// updateProber follows each change of the parent or the root.
func (t *tree) updateProber() {
	t.reads.setProber(cmp.Or(t.upstream.root, t.upstream.parent, &t.group.self).ID)
}

func (t *tree) handleRootRequest(sender *peerState, m rootRequest) {
	d := &t.downstream
	isKnown := slices.Contains(d.directFollowers, sender)
	isAccepted := !t.role.isFollower && (isKnown || len(d.directFollowers) < maxDirectFollowerCount)
	if isAccepted && !isKnown {
		d.directFollowers = append(slices.Clip(d.directFollowers), sender)
	}
	sender.follower.rootRequestedAt = t.now
	t.sendTo(sender.ID, rootReply{m.sentAt, isAccepted})
}

func (t *tree) handleRootReply(sender *peerState, m rootReply) {
	l := &sender.root
	if l.askedAt == distantFuture {
		return // A duplicate.
	}
	l.observeRoundTrip(min(max(t.now-m.requestSentAt, 1), maxRoundTripSample))
	if l.askedAt, l.acceptedAt = distantFuture, distantPast; m.isAccepted {
		l.acceptedAt = t.now
	}
}

// updateDirectFollowers drops those that have another root, or have attached to this member.
func (t *tree) updateDirectFollowers() {
	d := &t.downstream
	hasLeft := func(peer *peerState) bool {
		return t.role.isFollower || t.now-peer.follower.rootRequestedAt >= linkTimeout+t.getQueueDelay() || slices.Contains(d.followers, peer)
	}
	if slices.ContainsFunc(d.directFollowers, hasLeft) {
		d.directFollowers = slices.DeleteFunc(slices.Clone(d.directFollowers), hasLeft)
	}
}

// getBatchDelay returns how long the batches of an announcement from sender may take to follow it.
// Those of a root's announcement descend the tree, and the store replaces an ancestor that stalls.
func (t *tree) getBatchDelay(sender *peerState) time.Duration {
	parent := t.upstream.parent
	if parent == nil || sender == parent || sender.root.requestedAt == distantPast {
		return announcementDelay
	}
	return announcementDelay + 2*parent.parent.roundTrip + 2*estimateTransferTime(int(t.host.describePace().meanEntryBytes))
}
