package integrity

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// ReportDelay lets a member that merely lags reach a reported position without a scan.
	ReportDelay = 2 * time.Second
	// GapDelay is how long a starting member waits at a gap that nothing proves to be
	// damage, so that it hears its peers before it fills the gap.
	GapDelay = 1500 * time.Millisecond
	// SuspectEntryCount entries of format 1 above a hole prove little, but a crash seldom leaves as many.
	SuspectEntryCount = 16
	// SuspectGapDelay then replaces GapDelay, so that every running member writes its record again.
	SuspectGapDelay     = 35 * time.Second
	suspectScanInterval = 5 * time.Second
	// A scan that reads more than cheapReadCount entries is not repeated within MinCheckInterval, for the GET budget.
	cheapReadCount = 8
	// More than maxScanLag positions below the proof, a scan would tell nothing new.
	maxScanLag = 256
)

// Witness is an object in the bucket which says that the log is committed up to Position.
type Witness struct {
	Position uint64
	Key      string
	// IsProof is true of log entries and verified checkpoints. It is false of a
	// member record, which is the unconfirmed statement of one member.
	IsProof bool
	// WrittenAt is the store's time in a member record.
	WrittenAt time.Time
}

// ScanRequest asks what the bucket says of the positions above Committed.
type ScanRequest struct {
	Committed uint64
	startedAt time.Duration
}

// ScanResult answers a ScanRequest.
type ScanResult struct {
	ScanRequest
	Witnesses []Witness
	// LastPosition is that of the last entry of this cluster, or 0.
	LastPosition uint64
	// Gap is the lowest vacant position below an entry of this cluster, or 0.
	Gap uint64
	// PlainEntryCount counts the objects above Gap, if the last entry names no predecessor.
	PlainEntryCount int
	// ReadCount entries were read.
	ReadCount int
	// IsRetired means that the segment of the position after Committed is retired.
	IsRetired bool
}

// witnessSet holds the highest witness of each kind.
//
// Invariant: proof has IsProof unless it is zero, and record does not. proof.Position never decreases.
type witnessSet struct {
	proof Witness
	// record is from the last scan before the member served its first read, unless isRecordMissed (see mayHaveMissed).
	record         Witness
	isRecordMissed bool
}

// add returns the position of witness if it is the highest of its kind, and otherwise 0.
func (s *witnessSet) add(witness Witness) (occupiedThrough uint64) {
	highest := &s.record
	if witness.IsProof {
		highest = &s.proof
	}
	if witness.Position <= highest.Position {
		return 0
	}
	*highest = witness
	return witness.Position
}

// scanner schedules the scans of the bucket for witnesses.
//
// Invariant: gap is 0 while the tail is verified.
type scanner struct {
	isInFlight bool
	// dueAt is when the next scan is due, and pacedUntil the earliest time at which it starts.
	dueAt, pacedUntil time.Duration
	// scannedAt is when the last finished scan started.
	scannedAt time.Duration
	// Verification waits until gap is committed, or until gapDeadline.
	gap         uint64
	gapDeadline time.Duration
	// reportedPosition causes a scan unless it is committed by reportDeadline.
	reportedPosition uint64
	reportDeadline   time.Duration
}

func (c *Checker) checkScanInvariants() {
	w := &c.witnesses
	c.assert(w.proof.IsProof == (w.proof.Position > 0) && !w.record.IsProof, "a member record is never taken for a proof")
	c.assert(c.scanner.gap == 0 || !c.tail.isVerified, "the tail is unverified while the member waits at a gap")
}

// HandleReportedPosition has the bucket scanned, unless the member soon commits position.
func (c *Checker) HandleReportedPosition(position uint64) {
	if s := &c.scanner; position > c.committed && s.reportedPosition <= c.committed {
		s.reportedPosition, s.reportDeadline = position, c.config.Now()+ReportDelay
	}
}

// CheckTail starts the scans that are due, and reports whether the last one has just verified the tail.
// None starts while isPostponed, as in an outage: it would be too old at its end, and delay the next one.
func (c *Checker) CheckTail(isPostponed bool) (isNewlyVerified bool) {
	s, now := &c.scanner, c.config.Now()
	if s.reportedPosition > c.committed && c.config.IsDue(s.reportDeadline) {
		s.reportedPosition, s.dueAt = 0, now
	}
	if !c.tail.isVerified && s.scannedAt >= c.tail.expiredAt && (c.isWitnessed(s.gap) || c.config.IsDue(s.gapDeadline)) {
		isNewlyVerified = c.verifyTail()
	}
	if !s.isInFlight && c.witnesses.proof.Position <= c.committed+maxScanLag && !isPostponed && c.config.IsDue(max(s.dueAt, s.pacedUntil)) {
		s.isInFlight, s.dueAt = true, distantFuture
		c.requests.Scan = &ScanRequest{Committed: c.committed, startedAt: now}
	}
	return isNewlyVerified
}

// isWitnessed reports whether this member or a witness has committed position.
func (c *Checker) isWitnessed(position uint64) bool {
	return position <= max(c.committed, c.witnesses.proof.Position, c.witnesses.record.Position)
}

// HandleScanResult takes the result of a scan, at the store's time storeTime. The positions
// up to occupiedThrough, which is 0 if the scan shows nothing new, must not be claimed.
func (c *Checker) HandleScanResult(result ScanResult, storeTime time.Time) (occupiedThrough uint64) {
	s, w := &c.scanner, &c.witnesses
	c.assert(s.isInFlight && result.startedAt >= s.scannedAt, "a scan result answers the scan in flight")
	if result.IsRetired {
		c.pins.setValidity(c.getSegment(result.Committed+1), false)
	}
	s.isInFlight, s.scannedAt, s.gap = false, result.startedAt, 0
	if result.ReadCount > cheapReadCount {
		s.pacedUntil = c.config.Now() + MinCheckInterval
	}
	if !c.isServing {
		// Serving members may have contradicted the record since the last scan.
		w.record = Witness{}
	}
	for _, witness := range result.Witnesses {
		if witness.IsProof || !c.isServing {
			occupiedThrough = max(occupiedThrough, w.add(witness))
		} else if c.mayHaveMissed(witness, storeTime) {
			w.record, w.isRecordMissed = Witness{}, true
			occupiedThrough = max(occupiedThrough, w.add(witness))
		}
	}
	if result.Gap == 0 {
		// Otherwise every probe would download one of the last entries again.
		return max(occupiedThrough, result.LastPosition)
	}
	if !c.tail.isVerified && !c.isServing {
		c.waitAtGap(result.Gap, result.PlainEntryCount)
	}
	return occupiedThrough
}

func (c *Checker) waitAtGap(gap uint64, plainEntryCount int) {
	s, now, delay := &c.scanner, c.config.Now(), GapDelay
	if plainEntryCount >= SuspectEntryCount && !c.isWitnessed(gap) {
		c.config.Logger.Warn("waiting for other members to report whether a missing log object was committed",
			"key", logformat.FormatName(gap), "later_entry_count", plainEntryCount)
		delay, s.dueAt = SuspectGapDelay, min(s.dueAt, now+suspectScanInterval)
	}
	s.gap, s.gapDeadline = gap, min(s.gapDeadline, now+delay)
}

// mayHaveMissed reports whether record can be true of a time in which this member did not see the tail.
// The member's own last observation of it refutes an earlier record, and one that is further ahead than
// the PUT budget allows. So a wrong record stops no member that is serving.
func (c *Checker) mayHaveMissed(record Witness, storeTime time.Time) bool {
	vacancyTime := storeTime.Add(c.tail.vacantAt - c.config.Now())
	// The store's dates have a resolution of a second.
	growthTime := record.WrittenAt.Add(time.Second).Sub(vacancyTime)
	return !c.tail.isVerified && growthTime > 0 &&
		record.Position < c.tail.vacantPosition+logformat.ClaimWindow+uint64(growthTime.Seconds()*float64(c.config.PutBudget))
}
