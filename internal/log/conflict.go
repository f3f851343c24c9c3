package log

import (
	"fmt"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// checksumHistory holds the checksums of the last entries that this Log committed.
type checksumHistory [peerWindow]logformat.Predecessor

func (h *checksumHistory) add(position uint64, checksum uint32) {
	h[position%peerWindow] = logformat.Predecessor{Position: position, Checksum: checksum}
}

// get returns 0 for an unknown checksum. An entry whose checksum is 0 is merely never compared.
func (h *checksumHistory) get(position uint64) uint32 {
	if known := h[position%peerWindow]; known.Position == position {
		return known.Checksum
	}
	return 0
}

// getChecksum returns the checksum of the entry that this member knows at position, or 0.
func (p *protocol) getChecksum(position uint64) uint32 {
	if s := p.slots[position]; s != nil && s.entry != nil {
		return s.entry.Checksum
	}
	return p.checksums.get(position)
}

// compareResponse stops the log if the store's response, which action
// describes, shows another entry at position than the one that this member knows.
func (p *protocol) compareResponse(position uint64, checksum uint32, action string) {
	switch known := p.getChecksum(position); {
	case known == 0 || known == checksum:
	case !p.pins.isPinned(position):
		// Truncation may have made the position writable again. The audit tells whether it has,
		// but sees nothing wrong if the known entry is the one that overwrote the other.
		p.requestAudit(position)
		p.auditor.selfTestAt = p.now
	default:
		p.failOnConflict(position, fmt.Sprintf("has two winners: it held an entry with checksum %08x, and the store %s with checksum %08x", known, action, checksum))
	}
}

// checkPredecessor stops the log, and returns false, if entry continues another history than this member's.
func (p *protocol) checkPredecessor(entry *logformat.Entry) bool {
	named := entry.Predecessor
	known := p.checksums.get(named.Position)
	if known == 0 || named.Checksum == 0 || known == named.Checksum {
		return true
	}
	p.failOnConflict(named.Position, fmt.Sprintf("was written twice: this member read checksum %08x, but %s follows checksum %08x", known, logformat.FormatKey(entry.Position), named.Checksum))
	return false
}

func (p *protocol) failOnConflict(position uint64, evidence string) {
	p.failure = &objectstore.ContradictionError{Key: logformat.FormatKey(position), Evidence: evidence}
	p.finalMessages = []message{checkRequest{position: position, isConflict: true}}
}

// compareAnnouncement notices a peer that knows another winner than this member does.
func (p *protocol) compareAnnouncement(m announcement) {
	known := p.getChecksum(m.position)
	if s := p.slots[m.position]; s != nil && s.announcement != nil {
		known = s.announcement.checksum
	}
	if known != 0 && known != m.checksum {
		p.suspectConflict(m.position)
	}
}

// suspectConflict has the store checked, because the peer may be at fault instead of the store.
func (p *protocol) suspectConflict(position uint64) {
	a := &p.auditor
	if p.now >= a.suspendedAt+suspensionInterval {
		p.logger.Error("members know different entries at one log position; checking the store", "key", logformat.FormatKey(position))
		a.isSuspended, a.suspendedAt = true, p.now
		p.sendToAll(checkRequest{position: position, isConflict: true})
	}
	p.requestAudit(position)
	a.selfTestAt = p.now
}

// isSuspended reports whether commits and reads wait for the checks of suspectConflict.
func (p *protocol) isSuspended() bool {
	a := &p.auditor
	if a.isSuspended {
		isChecking := len(a.queuedPositions) > 0 || a.isAuditing || a.isSelfTesting || a.lastSelfTestAt < a.suspendedAt
		a.isSuspended = isChecking && !p.isDue(a.suspendedAt+maxSuspension)
	}
	return a.isSuspended
}
