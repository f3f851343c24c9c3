package log

import (
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// startingStopDelay lets a starting member, which answers nothing yet, reach
	// its peers before it stops. They can pass on the entry, and repair the bucket.
	startingStopDelay = 3 * time.Second
	// refutationDelay is how long a witness has to supply the entry that it claims to know.
	refutationDelay      = 5 * time.Second
	checkRequestInterval = 500 * time.Millisecond
)

// missingEntry is a position that returned 404 after it was said to be occupied.
// The member neither claims it nor serves reads below it, asks its peers for
// the entry, and surveys the bucket. If no peer supplies the entry:
//
//   - With a proof from the bucket, or the statements of two peers, the member stops.
//   - With a member record, a member stops if it is starting, or did not see the tail when the record
//     was written. Config.ListWitnesses omits a record that serving members contradict.
//   - Otherwise the one peer is refuted and the position is vacant, so
//     that the fault of one member does not stop the others.
type missingEntry struct {
	foundAt, checkRequestedAt time.Duration
	// isProven means that a proof preceded one of the GETs.
	isProven bool
}

func (p *protocol) markMissing(s *slot, request fetchRequest) {
	if !s.isOccupied && s.position > p.occupiedThrough {
		return // The witness has been refuted since the request.
	}
	if s.missing == nil {
		s.missing = &missingEntry{foundAt: p.now, checkRequestedAt: distantPast}
	}
	s.missing.isProven = s.missing.isProven || request.isProven
}

// getMissingSlot returns the slot that follows the committed prefix, if its entry is missing.
func (p *protocol) getMissingSlot() *slot {
	if s := p.slots[p.committed+1]; s != nil && s.entry == nil && s.missing != nil {
		return s
	}
	return nil
}

func (p *protocol) resolveMissingEntry() {
	s := p.getMissingSlot()
	if s == nil {
		return
	}
	missing, t := s.missing, &p.tail
	if missing.checkRequestedAt == distantPast && t.surveyedAt < missing.foundAt {
		t.surveyAt = p.now
	}
	if p.isDue(missing.checkRequestedAt + checkRequestInterval) {
		missing.checkRequestedAt = p.now
		p.sendToAll(checkRequest{position: s.position})
	}
	witnessCount := 0
	for _, peer := range p.group.peers {
		if peer.committed >= s.position && (peer.isInGroup(p.now) || p.now-peer.parent.reportedAt < silenceTimeout && !peer.isRefuted) {
			witnessCount++
		}
	}
	switch {
	case missing.isProven:
		if !p.isStarting() || p.isDue(missing.foundAt+startingStopDelay) {
			p.failOnMissingEntry(s, fmt.Sprintf("%s shows that the log was committed up to position %d", t.proof.Key, t.proof.Position))
		}
	case s.position <= t.proof.Position:
		// The next GET follows the proof, and decides.
	case s.position <= t.record.Position && (p.isStarting() || t.isRecordMissed):
		if p.isDue(missing.foundAt + startingStopDelay) {
			p.failOnMissingEntry(s, fmt.Sprintf("%s says that its member applied position %d (delete that record to accept the loss)", t.record.Key, t.record.Position))
		}
	case t.surveyedAt < missing.foundAt:
	case !p.isDue(missing.foundAt + refutationDelay):
	case witnessCount > 1:
		p.failOnMissingEntry(s, fmt.Sprintf("%d running members have committed it", witnessCount))
	default:
		p.refuteWitnesses(s)
	}
}

func (p *protocol) failOnMissingEntry(s *slot, evidence string) {
	p.failure = &objectstore.ContradictionError{Key: logformat.FormatKey(s.position), Evidence: "is missing, but " + evidence, IsUnreadable: true}
	p.finalMessages = []message{checkRequest{position: s.position}}
}

// refuteWitnesses discards every statement that the vacant slot s, or a later
// position whose entry is unknown, is occupied. A true one costs a 412 to learn again.
func (p *protocol) refuteWitnesses(s *slot) {
	p.logger.Error("ignoring a report of a committed log position, because nothing in the store confirms it",
		"key", logformat.FormatKey(s.position), "reported_position", p.occupiedThrough)
	for _, peer := range p.group.peers {
		if peer.committed >= s.position {
			peer.isRefuted, peer.heardAt = true, distantPast
		}
	}
	p.occupiedThrough, p.frontier = p.committed, p.committed
	for position, other := range p.slots {
		if other.entry == nil {
			other.isOccupied, other.announcement, other.hasObjectPrefix, other.missing = false, nil, false, nil
		}
		if other.isOpen {
			p.frontier = max(p.frontier, position)
		}
	}
	p.opener.highestOpen = min(p.opener.highestOpen, p.frontier)
	p.barriers.lastEvidenceAt = distantPast
}
