package integrity

import (
	"maps"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// pinSet tracks the segments in which store responses can be trusted.
//
// Deletion makes a position vacant again, so a 200 to a PUT is a commit, and a
// 404 is the tail, only if the position's segment was pinned from before the
// request until the response. The protocol sends a request only if IsPinned,
// and ignores the response unless IsPinned still holds. Segments are pinned
// and released in ascending order and never pinned again, so the two checks
// cover the whole interval.
//
// Invariant: first <= next, and no segment with an uncommitted position lies below first.
type pinSet struct {
	// Segments in [first, next) have been requested, and those in isValid granted (true) or found retired (false).
	first, next uint64
	isValid     map[uint64]bool
	// incompleteAt holds the latest time at which a requested segment was seen not to be wholly committed.
	incompleteAt map[uint64]time.Duration
	// A pin counts only if it was requested after the latest of dateJumpCount jumps.
	dateJumpCount uint64
}

func newPinSet(firstSegment uint64) pinSet {
	return pinSet{first: firstSegment, next: firstSegment, isValid: map[uint64]bool{}, incompleteAt: map[uint64]time.Duration{}}
}

func (c *Checker) checkPinInvariants() {
	c.assert(c.pins.first <= c.pins.next && c.pins.first <= c.getSegment(c.committed+1), "a segment is released only once it is committed")
}

func (c *Checker) getSegment(position uint64) uint64 { return position / c.config.SegmentSize }

// IsPinned reports whether a request for position may be sent, and whether its response counts.
func (c *Checker) IsPinned(position uint64) bool { return c.pins.isValid[c.getSegment(position)] }

// IsTruncated reports whether the committed prefix has reached a retired segment. One further ahead does not
// count: if a lifecycle rule has removed the retirement records of earlier ones, the member must get as
// far as the missing entry, or it would start again at the same position forever.
func (c *Checker) IsTruncated() bool {
	isValid, isKnown := c.pins.isValid[c.pins.first]
	return isKnown && !isValid
}

// UpdatePins acquires and releases segments, so that the pins run one
// segment ahead of the committed prefix and stay off the request path.
func (c *Checker) UpdatePins() {
	s := &c.pins
	// Peers can take the prefix past a segment whose pin is still pending.
	for ; s.first < c.getSegment(c.committed+1); s.first++ {
		delete(s.isValid, s.first)
		delete(s.incompleteAt, s.first)
		if s.first < s.next {
			c.requests.ReleasedSegments = append(c.requests.ReleasedSegments, s.first)
		}
	}
	for s.next = max(s.next, s.first); s.next <= c.getSegment(c.committed+max(c.config.SegmentSize, logformat.ClaimWindow)); s.next++ {
		c.requests.AcquiredSegments = append(c.requests.AcquiredSegments, s.next)
	}
}

// HandlePinResult takes the result of a pin that was requested after dateJumpCount jumps of the store's date.
func (c *Checker) HandlePinResult(segment uint64, isValid bool, dateJumpCount uint64) {
	if dateJumpCount == c.pins.dateJumpCount {
		c.pins.setValidity(segment, isValid)
	}
}

// setValidity keeps a retirement final, also if an earlier check that found none arrives later.
func (s *pinSet) setValidity(segment uint64, isValid bool) {
	if wasValid, isKnown := s.isValid[segment]; segment >= s.first && (wasValid || !isKnown) {
		s.isValid[segment] = isValid
	}
}

// markIncomplete records that firstSegment, and so every later one, had an uncommitted position at seenAt.
func (s *pinSet) markIncomplete(firstSegment uint64, seenAt time.Duration) {
	for segment := max(firstSegment, s.first); segment < s.next; segment++ {
		if previous, isKnown := s.incompleteAt[segment]; !isKnown || seenAt > previous {
			s.incompleteAt[segment] = seenAt
		}
	}
}

// observeDateJumps notices a process that was restored from a memory snapshot, and so
// counts on pins that the original has released since. Its own clock may show no gap,
// but the date of the first response does. It then pins its segments
// again: one that is not retired yet would otherwise be deleted later.
func (c *Checker) observeDateJumps(count uint64) {
	hasJumped := count != c.pins.dateJumpCount
	c.pins.dateJumpCount = count
	// Before the first step there is no pin to renew.
	if hasJumped && c.pins.first < c.pins.next {
		c.requests.RenewsPins = true
		maps.DeleteFunc(c.pins.isValid, func(_ uint64, isValid bool) bool { return isValid })
		c.expireTail()
	}
}
