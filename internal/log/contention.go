package log

import (
	"maps"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	foreignClaimantTimeout = 3 * time.Second
	maxClaimOffset         = logformat.ClaimWindow * 3 / 4
	// cloneTimeout is long, because one of many clones seldom wins.
	cloneTimeout = time.Minute
	// Each of more than crowdedClaimantCount claimants opens positions so seldom that larger
	// offsets than crowdedClaimOffset mostly leave holes, which all later entries wait for.
	crowdedClaimantCount = 16
	crowdedClaimOffset   = 10
)

// contention adapts a group to foreign claimants, which it sees only through the store.
//
// It applies until a pacing.Schedule starts, and to groups that cannot follow one.
// What a member knows of foreign claims is one GET old, so if it always claimed
// the position after the last one it knows, it would lose every race against a
// busy group. It claims further ahead by a claim offset that grows with each loss, and
// shrinks with each win and with each hole that the claim offset has left.
type contention struct {
	claimOffset float64
	// seenAt is when each foreign claimant's last entry was learnt.
	seenAt     map[uint64]time.Duration
	lastSeenAt time.Duration
	// cloneIncarnations is the same for the processes that share this member's element of seenAt.
	cloneIncarnations map[uint64]time.Duration
	cloneSeenAt       time.Duration
	// groupSeenAt is the same for the groups that hints name.
	groupSeenAt map[uint64]time.Duration
}

func newContention() contention {
	return contention{
		seenAt: map[uint64]time.Duration{}, groupSeenAt: map[uint64]time.Duration{}, lastSeenAt: distantPast,
		cloneIncarnations: map[uint64]time.Duration{},
	}
}

// isForeign is false for a follower, which leaves foreign claimants to the core. It stays so
// until a new core member knows the others: its parent's view omits those that briefly could not claim.
func (p *protocol) isForeign(claimantID uint64) bool {
	return !p.tree.isFollower() && p.now >= p.tree.role.introducedAt && p.group.isForeign(claimantID)
}

// isWonByClone reports whether another process with this member's ID has won s. It spends the same share of the budget.
// The entries of an earlier run precede the first read.
func (p *protocol) isWonByClone(s *slot) bool {
	return s.entry.ClaimantID == p.group.self.ID && !slices.Contains(s.ownChecksums, s.entry.Checksum) && (s.isOpen || !p.barriers.isStarting()) && !p.tree.isFollower()
}

func (c *contention) observeForeignEntry(claimantID uint64, now time.Duration) {
	c.seenAt[claimantID], c.lastSeenAt = now, now
}

// observeCloneEntry identifies a clone by the first batch of its entry, which is its own unless it has peers.
func (c *contention) observeCloneEntry(entry *logformat.Entry, now time.Duration) {
	c.cloneSeenAt = now
	if len(entry.Batches) > 0 && !isScheduleHintID(entry.Batches[0].ID) {
		c.cloneIncarnations[entry.Batches[0].ID.Incarnation] = now
	}
}

func (c *contention) countForeignClaimants(now time.Duration) int {
	if now-c.cloneSeenAt > foreignClaimantTimeout {
		clear(c.cloneIncarnations)
	}
	maps.DeleteFunc(c.cloneIncarnations, func(_ uint64, seenAt time.Duration) bool { return now-seenAt > cloneTimeout })
	return countRecent(c.seenAt, now) + max(len(c.cloneIncarnations)-1, 0)
}

func (c *contention) countForeignGroups(now time.Duration) int {
	return countRecent(c.groupSeenAt, now)
}

// countRecent also removes the elements of seenAt that it does not count.
func countRecent(seenAt map[uint64]time.Duration, now time.Duration) int {
	maps.DeleteFunc(seenAt, func(_ uint64, seenAt time.Duration) bool { return now-seenAt > foreignClaimantTimeout })
	return len(seenAt)
}

// observeLoss starts from the claim offset of the lost claim, so that several
// pipelined losses count as one.
func (c *contention) observeLoss(usedClaimOffset float64) {
	c.claimOffset = min(max(c.claimOffset, usedClaimOffset*1.2+1), maxClaimOffset)
	if len(c.seenAt) > crowdedClaimantCount {
		c.claimOffset = min(c.claimOffset, crowdedClaimOffset)
	}
}

func (c *contention) observeWin() {
	c.claimOffset *= 0.9
}

func (c *contention) observeHole() {
	c.claimOffset *= 0.5
}

// hasForeignClaimants turns aiming and sharing off. Positions then fill unseen,
// and each member needs its own probes to find those entries.
func (p *protocol) hasForeignClaimants() bool {
	return p.contention.countForeignClaimants(p.now) > 0
}
