package integrity

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// NoWrites stands for the time of the last write where there is none that needs an identity check.
	NoWrites = distantPast
	// maxRetirementCheckInterval bounds how long a response waits to share the GET of a retirement record with later responses.
	maxRetirementCheckInterval = 25 * time.Millisecond
)

// Confirmation is a check of the store that must pass before responses decide positions of Segment.
// It is requested after those responses have arrived.
type Confirmation struct {
	Segment uint64
	// ChecksRetirement asks whether Segment is retired. No object is removed before its segment is.
	ChecksRetirement bool
	// The prefix must have belonged to this cluster at or after IdentitySince, unless that is NoWrites.
	// A deleted prefix accepts every claim, so a write may be acknowledged only after a later check of the identity.
	IdentitySince time.Duration
	responses     []heldResponse
}

type heldResponse struct {
	position uint64
	batches  []logformat.Batch
	accept   func()
}

// confirmationQueue holds the confirmations that have not been requested yet.
//
// Invariant: each element of unsent checks the retirement of another segment, so that a replay does not double its GETs.
type confirmationQueue struct {
	unsent     []Confirmation
	pacedUntil time.Duration
	// uncheckedAt is when this member last accepted a write that no later check of the identity covers, or NoWrites.
	// The last check for such writes was requested at identityRequestedAt.
	uncheckedAt, identityRequestedAt time.Duration
}

// findSegment returns the index of the unsent confirmation of segment, or -1.
func (q *confirmationQueue) findSegment(segment uint64) int {
	return slices.IndexFunc(q.unsent, func(queued Confirmation) bool { return queued.Segment == segment })
}

func (q *confirmationQueue) add(request Confirmation) {
	if index := q.findSegment(request.Segment); index >= 0 {
		queued := &q.unsent[index]
		queued.IdentitySince = max(queued.IdentitySince, request.IdentitySince)
		queued.responses = append(queued.responses, request.responses...)
	} else {
		q.unsent = append(q.unsent, request)
	}
}

func (c *Checker) checkConfirmationInvariants() {
	for index, queued := range c.confirmations.unsent {
		c.assert(queued.ChecksRetirement && c.confirmations.findSegment(queued.Segment) == index, "a segment has at most one unsent retirement check")
	}
}

// HoldResponse reports whether a response that shows the entry at position needs a confirmation. If so, accept is called once
// that has passed, if ever. Otherwise the caller uses the response at once. The entry's writes had begun by lastWriteAt, or it is NoWrites.
// Proofs of the entry's batches, which are nil if unknown, replace the confirmation's identity check. So accept may be called twice.
func (c *Checker) HoldResponse(position uint64, batches []logformat.Batch, lastWriteAt time.Duration, accept func()) (isHeld bool) {
	if c.origin.isEnabled || batches != nil && c.proofs.coversWrites(batches) {
		lastWriteAt = NoWrites
	}
	request := Confirmation{Segment: c.getSegment(position), ChecksRetirement: c.mayFollowTruncation(position), IdentitySince: lastWriteAt}
	if !request.ChecksRetirement && lastWriteAt == NoWrites {
		return false
	}
	request.responses = []heldResponse{{position, batches, accept}}
	if request.ChecksRetirement {
		c.confirmations.add(request)
		return true
	}
	c.requests.Confirmations = append(c.requests.Confirmations, request)
	if batches != nil {
		c.proofs.waiting = append(c.proofs.waiting, request.responses...)
	}
	return true
}

// mayFollowTruncation reports whether a response for position may follow the last commit in its segment by more than
// TailTimeout. If the collector has missed this member's pin, the response may then describe an object that
// a late PUT created after the truncation. A verified tail does not exclude that: position may be far below it.
func (c *Checker) mayFollowTruncation(position uint64) bool {
	incompleteAt, isKnown := c.pins.incompleteAt[c.getSegment(position)]
	return !isKnown || c.config.Now()-incompleteAt > TailTimeout || c.tail.hasExpiredSince(incompleteAt)
}

// ObserveUncheckedWrites records that a member without linked peers accepts other members' writes with no new check of the identity.
func (c *Checker) ObserveUncheckedWrites() {
	if !c.origin.isEnabled {
		c.confirmations.uncheckedAt = c.config.Now()
	}
}

// ScheduleConfirmations requests the retirement checks that are due, at a pace that follows the hedgeDelay of GETs.
// Once the member isLinked to a peer again, it also has the identity checked for its unchecked writes.
func (c *Checker) ScheduleConfirmations(hedgeDelay time.Duration, isLinked bool) {
	q, now := &c.confirmations, c.config.Now()
	if len(q.unsent) > 0 && c.config.IsDue(q.pacedUntil) {
		c.requests.Confirmations = append(c.requests.Confirmations, q.unsent...)
		q.unsent, q.pacedUntil = nil, now+min(hedgeDelay/4, maxRetirementCheckInterval)
	}
	if !c.CanRelay() && isLinked && c.config.IsDue(q.identityRequestedAt+MinCheckInterval) {
		q.identityRequestedAt = now
		c.requests.Confirmations = append(c.requests.Confirmations, Confirmation{IdentitySince: q.uncheckedAt})
	}
}

// HandleConfirmation takes a confirmation whose identity check has passed, and accepts its responses unless their segment isRetired.
func (c *Checker) HandleConfirmation(request Confirmation, isRetired bool) {
	if request.IdentitySince >= c.confirmations.uncheckedAt {
		c.confirmations.uncheckedAt = NoWrites
	}
	if isRetired {
		c.pins.setValidity(request.Segment, false)
	}
	for _, response := range request.responses {
		if c.IsPinned(response.position) {
			response.accept()
		}
	}
}
