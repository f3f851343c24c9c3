// Package integrity decides whether a member may claim a position, commit an
// entry or release reads, given what the store has shown it so far.
//
// The log's ordering rules assume a store that keeps its objects and honours
// create-only PUTs. Each file here covers one way in which that fails:
//
//	pins.go          the collector has deleted a segment
//	tail.go, scan.go a 404 comes from a deleted entry, and not from the tail
//	missing.go       an entry that a witness names is gone
//	conflict.go      one position has two winners
//	audit.go         an entry changes after it was read, or the store starts to overwrite
//	confirmation.go  a response comes from a truncated segment or a deleted prefix
//	identity.go      the same deleted prefix, excluded by the check of any member
//	origin.go        the same, where only acknowledgements wait for that check
//
// The package does no I/O. A check adds a request to Requests, takes the result
// in a Handle method, and has its condition in one of the Can methods in this file.
package integrity

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// MinCheckInterval separates two checks of one kind that peers or a damaged log can cause.
	MinCheckInterval = time.Second

	distantPast   = time.Duration(math.MinInt64 / 4)
	distantFuture = time.Duration(math.MaxInt64 / 4)
)

// Config is the environment of a Checker. None of its functions may block.
type Config struct {
	// Position is that of the last entry that the member has applied.
	Position    uint64
	SegmentSize uint64
	// PutBudget bounds how many positions the log can grow by in a second.
	PutBudget int
	Logger    *slog.Logger
	Random    *rand.Rand

	// Now returns the monotonic time of the current step.
	Now func() time.Duration
	// IsDue reports whether deadline has come, and otherwise arranges a step for it.
	IsDue func(deadline time.Duration) bool
	// RequestPeerCheck queues a message that has every peer call HandleCheckRequest.
	RequestPeerCheck func(position uint64, isConflict bool)
	// Stop ends the log before any effect of the current step.
	Stop func(Contradiction)
}

// Contradiction is evidence that the store has lost or replaced the entry at Position.
type Contradiction struct {
	Position uint64
	// Evidence completes a sentence that starts with the entry's key.
	Evidence string
	// IsConflict means that the position has had two entries. Otherwise its entry is missing.
	IsConflict bool
}

// Requests is the I/O that a Checker needs. At most one scan, one audit and one self-test are in flight.
type Requests struct {
	// Each acquired segment needs a HandlePinResult, and so does each held segment if RenewsPins.
	AcquiredSegments, ReleasedSegments []uint64
	RenewsPins                         bool

	Confirmations  []Confirmation
	IdentityChecks []IdentityCheck
	Scan           *ScanRequest
	Audit          *AuditRequest
	StartsSelfTest bool
}

// Checker holds one member's evidence about the store. Only one task uses it.
//
// Its invariants, beside those of its parts:
//   - Each position passes ObserveEntry once, and then Commit, in position order.
//   - checksums.decided and missing hold only positions above committed, and none is in both.
type Checker struct {
	config    Config
	committed uint64
	// isServing means that the member has released a read. It is never reset.
	isServing bool

	pins          pinSet
	tail          tailCheck
	scanner       scanner
	witnesses     witnessSet
	missing       map[uint64]*missingEntry
	checksums     checksumHistory
	suspension    suspension
	auditor       auditor
	selfTester    selfTester
	confirmations confirmationQueue
	proofs        proofSet
	origin        originTracker

	requests Requests
	// violation is the first failed assertion.
	violation error
}

// NewChecker returns a Checker that allows no claim until it has a pin and a scan.
func NewChecker(config Config) *Checker {
	return &Checker{
		config:        config,
		committed:     config.Position,
		pins:          newPinSet((config.Position + 1) / config.SegmentSize),
		tail:          newTailCheck(),
		scanner:       scanner{dueAt: distantPast, pacedUntil: distantPast, scannedAt: distantPast, gapDeadline: distantFuture},
		missing:       map[uint64]*missingEntry{},
		checksums:     checksumHistory{decided: map[uint64]uint32{}},
		suspension:    suspension{startedAt: distantPast},
		auditor:       auditor{startedAt: distantPast, periodStartAt: distantPast, periodStartPosition: config.Position},
		selfTester:    selfTester{dueAt: distantPast, startedAt: distantPast},
		confirmations: confirmationQueue{pacedUntil: distantPast, uncheckedAt: NoWrites, identityRequestedAt: distantPast},
		origin:        originTracker{droppedPosition: config.Position, requestedAt: distantPast},
	}
}

// CanClaim reports whether a create-only PUT of position, which is not known to be occupied, is safe.
// Without a verified tail and a pin, it could replace a deleted entry. Entry.GetProvenPosition relies on the window.
func (c *Checker) CanClaim(position uint64) bool {
	return c.tail.isVerified && c.IsPinned(position) && position > c.committed && position <= c.committed+logformat.ClaimWindow
}

// CanCommit reports whether entry, which follows the committed prefix, may be applied and acknowledged.
// It stops the log if entry continues another history than this member's.
func (c *Checker) CanCommit(entry *logformat.Entry) bool {
	return !c.isSuspended() && c.checkPredecessor(entry)
}

// CanReleaseReads reports whether proofs may release this member's reads, or be sent to peers.
// ObserveNotFound and CanAcceptPeerProof decide what counts as a proof.
func (c *Checker) CanReleaseReads() bool { return !c.isSuspended() }

// CanAcceptPeerProof reports whether a peer's statement that position+1 was vacant counts. This member knew the positions up
// to occupiedThrough to be occupied when it asked. The peer may know less of the log, and take a deleted entry for the tail.
func (c *Checker) CanAcceptPeerProof(position, occupiedThrough uint64) bool {
	return c.tail.isVerified && position >= occupiedThrough
}

// CanRelay reports whether this member may pass on entries other than its own wins.
// Otherwise one may come from a deleted prefix, and the receiver would acknowledge its writes in it.
func (c *Checker) CanRelay() bool { return c.confirmations.uncheckedAt == NoWrites }

// BeginStep runs before the inputs of a step, which may predate a pause of the process.
// dateJumpCount counts the jumps of the store's date so far.
func (c *Checker) BeginStep(dateJumpCount uint64) {
	c.observeDateJumps(dateJumpCount)
	c.expireUnseenTail()
}

// TakeRequests returns the requests that have accumulated since the last call.
func (c *Checker) TakeRequests() Requests {
	requests := c.requests
	c.requests = Requests{}
	return requests
}

// ObserveEntry takes an entry that the member has just decided. The positions up to
// occupiedThrough, which is 0 if the entry proves nothing new, must never be claimed.
func (c *Checker) ObserveEntry(entry *logformat.Entry) (occupiedThrough uint64) {
	_, isDecided := c.checksums.decided[entry.Position]
	c.assert(entry.Position > c.committed && !isDecided, "a position is decided once")
	c.checksums.decided[entry.Position] = entry.Checksum
	if c.missing[entry.Position] != nil {
		// A peer may have supplied what the store has lost.
		delete(c.missing, entry.Position)
		c.RequestAudit(entry.Position)
	}
	if position := entry.GetProvenPosition(); position > max(c.committed, c.witnesses.proof.Position) {
		return c.witnesses.add(Witness{Position: position, Key: logformat.FormatName(entry.Position), IsProof: true})
	}
	return 0
}

// Commit extends the committed prefix by entry, which has passed CanCommit.
func (c *Checker) Commit(entry *logformat.Entry) {
	position := entry.Position
	_, isDecided := c.checksums.decided[position]
	c.assert(position == c.committed+1 && isDecided, "decided positions are committed in order")
	c.assert(!c.suspension.isActive, "nothing is committed during a suspension")
	c.committed = position
	c.checksums.commit(position)
	c.proofs.dropResponses(position)
	c.observeCommittedBatches(entry.Batches)
}

// MarkServing records that the member has released a read. From then on a member record alone seldom stops it.
func (c *Checker) MarkServing() { c.isServing = true }

func (c *Checker) assert(isTrue bool, invariant string) {
	if !isTrue && c.violation == nil {
		c.violation = fmt.Errorf("internal error at log position %d: expected that %s", c.committed, invariant)
	}
}

// CheckInvariants returns the first violation so far. Only a defect of this package or its caller causes one.
func (c *Checker) CheckInvariants() error {
	c.checkPinInvariants()
	c.checkTailInvariants()
	c.checkScanInvariants()
	c.checkMissingInvariants()
	c.checkAuditInvariants()
	c.checkConfirmationInvariants()
	c.checkProofInvariants()
	c.checkOriginInvariants()
	return c.violation
}
