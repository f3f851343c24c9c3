package log

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// maxFingerprintBytes covers an entry's header, batch count and first batch ID.
const maxFingerprintBytes = logformat.MaxEntryHeaderBytes + 3*binary.MaxVarintLen64

// candidate describes the entry in a PUT that the sender is starting, so that a
// GET of the object's first bytes, its fingerprint, shows whether that PUT won.
//
// No other PUT has the same fingerprint. Those of other members have another
// claimant ID. Those of another process with this member's ID, even a copy of this
// one, have another first batch, because a candidate starts with a token whose random
// ID its process proposes only to other member IDs. Retries of this process have
// another timestamp.
type candidate announcement

// prepareCandidate gives entry a unique fingerprint, and reports whether it is a candidate.
func (p *protocol) prepareCandidate(s *slot, entry *logformat.Entry) bool {
	if s.claims.count > 0 {
		if entry.Timestamp == s.firstClaimTimestamp {
			entry.Timestamp++
		}
		return false
	}
	s.firstClaimTimestamp = entry.Timestamp
	index := slices.IndexFunc(entry.Batches, func(batch logformat.Batch) bool {
		return batch.ID.Incarnation == p.incarnation && len(batch.Payload) == 0
	})
	if index < 0 {
		return false
	}
	own := entry.Batches[index]
	copy(entry.Batches[1:], entry.Batches[:index])
	entry.Batches[0] = own
	return true
}

// prefersFingerprints reports whether entries are large and likely to be candidates.
func (p *protocol) prefersFingerprints() bool {
	return p.growth.hasLargeEntries() && p.contention.countForeignClaimants(p.now) == 0
}

// handleObjectPrefix has the whole object fetched unless a candidate matches in time.
func (p *protocol) handleObjectPrefix(s *slot, prefix []byte) {
	if s.isUnidentified() {
		s.hasObjectPrefix, s.objectPrefix = true, prefix
		s.isOccupied, s.fetchAt, s.awaitsMessages = true, p.now+announcementDelay, s.isOpen || !p.hasForeignClaimants()
		p.matchFingerprint(s)
	}
}

// matchFingerprint announces the candidate that occupies s, once both it and the fingerprint are known.
func (p *protocol) matchFingerprint(s *slot) {
	if !s.hasObjectPrefix || s.announcement != nil || s.entry != nil {
		return
	}
	for _, c := range s.candidates {
		fingerprint := logformat.AppendEntryHeader(nil, announcement(c).buildEntry(nil), p.clusterID)
		fingerprint.WriteCount(len(c.batchIDs))
		logformat.WriteBatchID(&fingerprint, c.batchIDs[0])
		if bytes.HasPrefix(s.objectPrefix, fingerprint) {
			identitySince := p.now
			batches, isComplete := p.pool.lookUp(c.batchIDs)
			if isComplete {
				identitySince = p.findLastWriteTime(batches)
			}
			p.acceptResponse(s, batches, identitySince, func(*slot) {
				p.handleAnnouncement(announcement(c))
				p.group.broadcast(announcement(c))
			})
			return
		}
	}
}
