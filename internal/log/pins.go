package log

import (
	"maps"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// pinSet tracks the segments in which store responses can be trusted.
//
// Deletion makes a position vacant again, so a 200 to a PUT is a commit, and a
// 404 is the tail, only if the position's segment was pinned from before the
// request until the response. The protocol sends a request only if isPinned,
// and ignores the response unless isPinned still holds. Segments are pinned
// and released in ascending order and never pinned again, so the two checks
// cover the whole interval.
type pinSet struct {
	segmentSize uint64
	// Segments in [first, next) have been requested, and those in isValid granted (true) or found retired (false).
	first, next uint64
	isValid     map[uint64]bool
	// incompleteAt holds the latest time at which a requested segment was seen not to be wholly committed.
	incompleteAt map[uint64]time.Duration
	// A pin counts only if it was requested after the latest of dateJumpCount jumps.
	dateJumpCount uint64
}

func newPinSet(segmentSize, firstPosition uint64) pinSet {
	segment := firstPosition / segmentSize
	return pinSet{segmentSize: segmentSize, first: segment, next: segment, isValid: map[uint64]bool{}, incompleteAt: map[uint64]time.Duration{}}
}

func (s *pinSet) isPinned(position uint64) bool {
	return s.isValid[position/s.segmentSize]
}

// updateSegments returns the segments to acquire and to release, so that the pins
// run one segment ahead of the committed prefix and stay off the request path.
func (s *pinSet) updateSegments(committed uint64) (acquired, released []uint64) {
	// Peers can take the prefix past a segment whose pin is still pending.
	for ; s.first < (committed+1)/s.segmentSize; s.first++ {
		delete(s.isValid, s.first)
		delete(s.incompleteAt, s.first)
		if s.first < s.next {
			released = append(released, s.first)
		}
	}
	for s.next = max(s.next, s.first); s.next <= (committed+max(s.segmentSize, logformat.ClaimWindow))/s.segmentSize; s.next++ {
		acquired = append(acquired, s.next)
	}
	return acquired, released
}

// markIncomplete records that position, and so every later one, was uncommitted at seenAt.
func (s *pinSet) markIncomplete(position uint64, seenAt time.Duration) {
	for segment := max(position/s.segmentSize, s.first); segment < s.next; segment++ {
		if previous, isKnown := s.incompleteAt[segment]; !isKnown || seenAt > previous {
			s.incompleteAt[segment] = seenAt
		}
	}
}

// isNeeded reports whether the committed prefix has yet to pass segment.
func (s *pinSet) isNeeded(segment uint64) bool {
	return segment >= s.first
}

// observeDateJumps runs before the inputs of a step. A process that was restored from a
// memory snapshot believes in pins that the original has released since. Its own clock
// may show no gap, but the date of the first response does. It then pins its segments
// again: one that is not retired yet would otherwise be deleted later.
func (p *protocol) observeDateJumps(count uint64) {
	if count != p.pins.dateJumpCount {
		p.pins.dateJumpCount, p.effects.renewsPins = count, true
		maps.DeleteFunc(p.pins.isValid, func(_ uint64, isValid bool) bool { return isValid })
		p.tail.expire(p.now)
	}
}
