package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// The members of a distant region share one link to the store and the core, so they fall behind together. If each then
// downloaded the backlog and followed the core itself, the copies would exceed that link, and the backlog would only grow.
// They therefore stay in one tree, whose root downloads each entry (journal/bugs/10.40-distant-region-never-catches-up.md).

const (
	// regionCatchUpPeriod outlasts the end of a backlog, until the link's queue no longer makes the root look late.
	regionCatchUpPeriod = 5 * time.Second
	// caughtUpPositionCount exceeds the number of positions that are open at once on a healthy log.
	caughtUpPositionCount = logformat.ClaimWindow / 4
	// parentProgressTimeout exceeds the time of one download in a replay, which is about targetReplayLatency.
	parentProgressTimeout = 2 * targetReplayLatency
	// relayTimeout is how long a follower waits for an entry that its parent has committed.
	relayTimeout = 2 * time.Second
)

func (t *tree) isBehind() bool { return t.window.frontier >= t.window.committed+logformat.ClaimWindow }

func (t *tree) isRegionCatchingUp() bool { return t.now < t.upstream.catchUpUntil }

// updateRegionCatchUp runs in each step of a follower.
func (t *tree) updateRegionCatchUp() {
	u := &t.upstream
	// The writes that the region has held back follow the backlog, and fill the link again.
	isUnfinished := t.isRegionCatchingUp() && (t.window.frontier >= t.window.committed+caughtUpPositionCount || t.host.describePace().isCongested)
	if t.role.isDistant && t.isBehind() || isUnfinished {
		u.catchUpUntil = t.now + regionCatchUpPeriod
	}
}

// sharesBacklogWith reports whether this member catches up through peer, which is then a good parent although it lags too.
func (t *tree) sharesBacklogWith(peer *peerState) bool {
	return t.isRegionCatchingUp() && peer != nil && peer.distance.IsLocal()
}

// awaitsEntryFromParent reports whether the GET of s is postponed, because the parent will pass the entry on.
func (t *tree) awaitsEntryFromParent(s *slot) bool {
	parent := t.upstream.parent
	if !t.sharesBacklogWith(parent) {
		return false
	}
	if s.position > parent.committed {
		return !t.isDue(max(parent.parent.advancedAt, t.upstream.changedAt) + parentProgressTimeout)
	}
	if age := parent.committed - s.position; age >= fetchWindow || float64(age)*t.host.describePace().meanEntryBytes >= maxRelayBytes {
		return false
	}
	if !s.awaitsRelay {
		s.awaitsRelay, s.relayDueAt = true, t.now+relayTimeout
	}
	return !t.isDue(s.relayDueAt)
}
