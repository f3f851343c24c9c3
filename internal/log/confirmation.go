package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// maxMarkerCheckInterval bounds how long a response waits to share the GET of a marker with later responses.
const maxMarkerCheckInterval = 25 * time.Millisecond

// confirmation is a check of the store that must pass before responses decide positions of segment.
type confirmation struct {
	segment          uint64
	checksRetirement bool
	// The prefix must have belonged to this cluster at or after identitySince, unless that is distantPast.
	identitySince time.Duration
	responses     []unconfirmedResponse
}

type unconfirmedResponse struct {
	position uint64
	// accept uses the response. Its slot is undecided and pinned.
	accept func(s *slot)
}

// markerCheckQueue holds at most one unsent confirmation for each segment, so that a replay does not double its GETs.
type markerCheckQueue struct {
	confirmations []confirmation
	pacedUntil    time.Duration
}

func (q *markerCheckQueue) addConfirmation(request confirmation) {
	for index := range q.confirmations {
		if queued := &q.confirmations[index]; queued.segment == request.segment {
			queued.identitySince = max(queued.identitySince, request.identitySince)
			queued.responses = append(queued.responses, request.responses...)
			return
		}
	}
	q.confirmations = append(q.confirmations, request)
}

func (p *protocol) sendMarkerChecks() {
	if q := &p.markerChecks; len(q.confirmations) > 0 && p.isDue(q.pacedUntil) {
		p.effects.confirmations = append(p.effects.confirmations, q.confirmations...)
		q.confirmations, q.pacedUntil = nil, p.now+min(p.health.getLatency.getHedgeDelay()/4, maxMarkerCheckInterval)
	}
}

// observeTailPosition records that position appeared uncommitted at sentAt or later.
func (p *protocol) observeTailPosition(position uint64, sentAt time.Duration) {
	p.tail.observeApparentTail(sentAt, p.now)
	if p.tail.isVerified {
		p.pins.markIncomplete(position, sentAt)
	}
}

// mayFollowTruncation reports whether a response for s may follow the last commit in its segment by more than
// tailTimeout. If the collector has missed this member's pin, the response may then describe an object that
// a late PUT created after the truncation. A verified tail does not exclude that: s may be far below it.
func (p *protocol) mayFollowTruncation(s *slot) bool {
	incompleteAt, isKnown := p.pins.incompleteAt[s.position/p.pins.segmentSize]
	return !isKnown || p.now-incompleteAt > tailTimeout || p.tail.hasExpiredSince(incompleteAt)
}

// findLastWriteTime returns a time by which the writes of this group in batches had begun, or distantPast if there are none.
// A deleted prefix accepts every claim, so they may be acknowledged only after a later check of the identity.
func (p *protocol) findLastWriteTime(batches []logformat.Batch) time.Duration {
	lastTime := distantPast
	for _, batch := range batches {
		switch pooled := p.pool.byID[batch.ID]; {
		case len(batch.Payload) == 0:
		case pooled == nil && p.countGroupMembers() > 1:
			// The proposal may have been lost. Its sender acknowledges the batch once this member passes the entry on.
			return p.now
		case pooled != nil && !pooled.isDecided:
			lastTime = max(lastTime, pooled.createdAt, pooled.cutAt)
		}
	}
	return lastTime
}

// acceptResponse calls accept, after a confirmation if the store's response for s needs one.
// It leaves s occupied meanwhile, so that it is fetched again if the confirmation gets no answer.
func (p *protocol) acceptResponse(s *slot, identitySince time.Duration, accept func(s *slot)) {
	if !p.checksIdentity {
		identitySince = distantPast
	}
	request := confirmation{segment: s.position / p.pins.segmentSize, checksRetirement: p.mayFollowTruncation(s), identitySince: identitySince}
	if !request.checksRetirement && identitySince == distantPast {
		accept(s)
		return
	}
	s.isOccupied, s.fetchAt = true, p.now+2*pacing.ComputeBackoff(p.health.getLatency.getHedgeDelay(), max(s.fetches.count, 1))
	s.isConfirming = true
	request.responses = []unconfirmedResponse{{s.position, accept}}
	if request.checksRetirement {
		p.markerChecks.addConfirmation(request)
	} else {
		p.effects.confirmations = append(p.effects.confirmations, request)
	}
}
