package integrity

import (
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// MaxSuspension bounds how long commits and reads wait for the check of the store.
	MaxSuspension = 2 * time.Second
	// suspensionInterval separates two suspensions, which bounds what a faulty peer can cost.
	suspensionInterval = 30 * time.Second
	// historyLength committed entries have a known checksum.
	historyLength = 1024
)

// checksumHistory holds the checksums of the entries that this member has decided or recently committed.
type checksumHistory struct {
	decided map[uint64]uint32
	// committed is a ring, indexed by position.
	committed [historyLength]logformat.Predecessor
}

func (h *checksumHistory) commit(position uint64) {
	h.committed[position%historyLength] = logformat.Predecessor{Position: position, Checksum: h.decided[position]}
	delete(h.decided, position)
}

// get returns 0 for an unknown checksum. An entry whose checksum is 0 is merely never compared.
func (h *checksumHistory) get(position uint64) uint32 {
	if known := h.committed[position%historyLength]; known.Position == position {
		return known.Checksum
	}
	return h.decided[position]
}

// suspension holds back commits and reads after a peer has announced a second winner, until an
// audit and a self-test have finished. The peer may be at fault, so its message alone stops nothing.
type suspension struct {
	isActive  bool
	startedAt time.Duration
}

// GetPredecessor returns what a claim names as the last committed entry.
func (c *Checker) GetPredecessor() logformat.Predecessor {
	return logformat.Predecessor{Position: c.committed, Checksum: c.checksums.get(c.committed)}
}

// CompareResponse stops the log if the store's response, which action
// describes, shows another entry at position than the one that this member knows.
func (c *Checker) CompareResponse(position uint64, checksum uint32, action string) {
	switch known := c.checksums.get(position); {
	case known == 0 || known == checksum:
	case !c.IsPinned(position):
		// Truncation may have made the position writable again. The audit tells whether it has,
		// but sees nothing wrong if the known entry is the one that overwrote the other.
		c.RequestAudit(position)
		c.RequestSelfTest()
	default:
		c.stopOnConflict(position, fmt.Sprintf("has two winners: it held an entry with checksum %08x, and the store %s with checksum %08x", known, action, checksum))
	}
}

// CompareAnnouncement notices a peer that announces another entry at position than this member has decided.
func (c *Checker) CompareAnnouncement(position uint64, checksum uint32) {
	if known := c.checksums.get(position); known != 0 && known != checksum {
		c.SuspectConflict(position)
	}
}

// SuspectConflict has the store checked, because members know different entries at position.
func (c *Checker) SuspectConflict(position uint64) {
	if now := c.config.Now(); now >= c.suspension.startedAt+suspensionInterval {
		c.config.Logger.Error("members know different entries at one log position; checking the store", "key", logformat.FormatName(position))
		c.suspension = suspension{isActive: true, startedAt: now}
		c.config.RequestPeerCheck(position, true)
	}
	c.RequestAudit(position)
	c.RequestSelfTest()
}

// isSuspended also ends a suspension whose checks have finished or timed out.
func (c *Checker) isSuspended() bool {
	s := &c.suspension
	if s.isActive {
		isChecking := len(c.auditor.queuedPositions) > 0 || c.auditor.isInFlight || c.selfTester.isInFlight || c.selfTester.startedAt < s.startedAt
		s.isActive = isChecking && !c.config.IsDue(s.startedAt+MaxSuspension)
	}
	return s.isActive
}

// checkPredecessor stops the log, and returns false, if entry continues another history than this member's.
func (c *Checker) checkPredecessor(entry *logformat.Entry) bool {
	named := entry.Predecessor
	known := c.checksums.get(named.Position)
	if known == 0 || named.Checksum == 0 || known == named.Checksum {
		return true
	}
	c.stopOnConflict(named.Position, fmt.Sprintf("was written twice: this member read checksum %08x, but %s follows checksum %08x", known, logformat.FormatName(entry.Position), named.Checksum))
	return false
}

func (c *Checker) stopOnConflict(position uint64, evidence string) {
	c.config.Stop(Contradiction{Position: position, Evidence: evidence, IsConflict: true})
}
