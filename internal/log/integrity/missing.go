package integrity

import (
	"fmt"
	"time"
)

const (
	// StartingStopDelay lets a starting member, which answers nothing yet, reach
	// its peers before it stops. They can pass on the entry, and repair the bucket.
	StartingStopDelay = 3 * time.Second
	// RefutationDelay is how long a witness has to supply the entry that it claims to know.
	RefutationDelay      = 5 * time.Second
	checkRequestInterval = 500 * time.Millisecond
)

// missingEntry is a position that returned 404 after it was said to be occupied.
// The member neither claims it nor serves reads below it, asks its peers for
// the entry, and scans the bucket. If no peer supplies the entry:
//
//   - With a proof from the bucket, or the statements of two peers, the member stops.
//   - With a member record, a member stops if it is starting, or did not see the tail when the record
//     was written. A ScanResult omits a record that serving members contradict.
//   - Otherwise the one peer is refuted and the position is vacant, so
//     that the fault of one member does not stop the others.
//
// Invariant: the position is undecided, and the proof covers it if isProven.
type missingEntry struct {
	foundAt, checkRequestedAt time.Duration
	// isProven means that a proof preceded one of the GETs.
	isProven bool
}

func (c *Checker) checkMissingInvariants() {
	for position, missing := range c.missing {
		_, isDecided := c.checksums.decided[position]
		c.assert(position > c.committed && !isDecided && (!missing.isProven || position <= c.witnesses.proof.Position),
			"a missing entry is undecided, and proven only by a witness")
	}
}

// MarkMissing takes the 404 to an expected fetch, whose position is undecided and still said to be occupied.
func (c *Checker) MarkMissing(fetch Fetch) {
	missing := c.missing[fetch.Position]
	if missing == nil {
		missing = &missingEntry{foundAt: c.config.Now(), checkRequestedAt: distantPast}
		c.missing[fetch.Position] = missing
	}
	missing.isProven = missing.isProven || fetch.isProven
}

// IsNextEntryMissing reports whether the entry that follows the committed prefix is missing.
func (c *Checker) IsNextEntryMissing() bool { return c.missing[c.committed+1] != nil }

// ResolveMissingEntry applies the rules of missingEntry while IsNextEntryMissing. peerCount running peers say that they
// have committed the entry. If isRefuted, the caller discards every statement that an undecided position is occupied.
func (c *Checker) ResolveMissingEntry(peerCount int) (isRefuted bool) {
	position, now, w := c.committed+1, c.config.Now(), &c.witnesses
	missing := c.missing[position]
	needsScan := c.scanner.scannedAt < missing.foundAt
	if missing.checkRequestedAt == distantPast && needsScan {
		c.scanner.dueAt = now
	}
	if c.config.IsDue(missing.checkRequestedAt + checkRequestInterval) {
		missing.checkRequestedAt = now
		c.config.RequestPeerCheck(position, false)
	}
	switch {
	case missing.isProven:
		if c.isServing || c.config.IsDue(missing.foundAt+StartingStopDelay) {
			c.stopOnMissingEntry(fmt.Sprintf("%s shows that the log was committed up to position %d", w.proof.Key, w.proof.Position))
		}
	case position <= w.proof.Position:
		// The next GET follows the proof, and decides.
	case position <= w.record.Position && (!c.isServing || w.isRecordMissed):
		if c.config.IsDue(missing.foundAt + StartingStopDelay) {
			c.stopOnMissingEntry(fmt.Sprintf("%s says that its member applied position %d (delete that record to accept the loss)", w.record.Key, w.record.Position))
		}
	case needsScan, !c.config.IsDue(missing.foundAt + RefutationDelay):
	case peerCount > 1:
		c.stopOnMissingEntry(fmt.Sprintf("%d running members have committed it", peerCount))
	default:
		clear(c.missing)
		return true
	}
	return false
}

func (c *Checker) stopOnMissingEntry(evidence string) {
	c.config.Stop(Contradiction{Position: c.committed + 1, Evidence: "is missing, but " + evidence})
}
