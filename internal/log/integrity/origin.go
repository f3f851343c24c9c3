package integrity

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// maxOriginQueueLength bounds both queues of an originTracker. The proof of a later own reference covers what they drop.
	maxOriginQueueLength = 1024
	// maxListedEntryCount keeps the proof of a repeated check small.
	maxListedEntryCount = 4
	// The time between repeated checks grows by the hedge delay for every backoffAttemptCount of them.
	backoffAttemptCount = 4
)

// Coverage names writes that began before a successful read of cluster.json: the records in this
// member's batches up to Sequence, and those of any member in the entries up to Position.
type Coverage struct {
	Sequence, Position uint64
}

func (c Coverage) includes(other Coverage) bool {
	return c.Sequence >= other.Sequence && c.Position >= other.Position
}

// Merge returns the writes that c or other names.
func (c Coverage) Merge(other Coverage) Coverage {
	return Coverage{max(c.Sequence, other.Sequence), max(c.Position, other.Position)}
}

// ownReference was drawn at random after the writes of coverage began, so any proof that names it covers them.
type ownReference struct {
	reference logformat.BatchReference
	coverage  Coverage
	createdAt time.Duration
}

// unprovenEntry is a committed entry with batches that no proof had named.
type unprovenEntry struct {
	position   uint64
	references []logformat.BatchReference
}

// originTracker derives this member's Coverage from proofs, and has checks sent for what they miss.
//
// Invariants:
//   - references and entries ascend, and hold nothing that proven includes.
//   - Each committed entry above max(proven.Position, droppedPosition) with an unproven batch is in entries.
type originTracker struct {
	// isEnabled is set by EnableOriginConfirmation.
	isEnabled bool
	// Callers wait for needed. proven and needed never decrease.
	proven, needed  Coverage
	cutSequence     uint64
	references      []ownReference
	entries         []unprovenEntry
	droppedPosition uint64
	// attemptCount checks were requested since proven last included needed. The last was for requested, at requestedAt.
	attemptCount int
	requested    Coverage
	requestedAt  time.Duration
}

// EnableOriginConfirmation lets responses decide positions without a check of the identity.
// Every member must from then on acknowledge only what its GetCoverage includes.
func (c *Checker) EnableOriginConfirmation() { c.origin.isEnabled = true }

// GetCoverage returns the writes that this member knows to have begun before any deletion of the prefix.
func (c *Checker) GetCoverage() Coverage { return c.origin.proven }

// RequireCoverage has checks sent until the coverage reaches position, which must be committed. Own batches get them without a call.
func (c *Checker) RequireCoverage(position uint64) {
	c.origin.needed.Position = max(c.origin.needed.Position, position)
}

// ObserveOwnBatch takes each batch with a payload that this member cuts. One may overtake
// batches with lower sequences, which must then take no further records, because its proof covers them.
func (c *Checker) ObserveOwnBatch(batch logformat.Batch) {
	reference, hasNonce := batch.GetReference()
	c.assert(hasNonce, "own batches have a nonce")
	c.origin.cutSequence = max(c.origin.cutSequence, batch.ID.Sequence)
	c.addOwnReference(reference)
}

func (c *Checker) addOwnReference(reference logformat.BatchReference) {
	o := &c.origin
	o.references = o.references[max(len(o.references)+1-maxOriginQueueLength, 0):]
	o.references = append(o.references, ownReference{reference, Coverage{o.cutSequence, c.committed}, c.config.Now()})
}

func (c *Checker) observeCommittedBatches(batches []logformat.Batch) {
	o, entry := &c.origin, unprovenEntry{position: c.committed}
	for _, batch := range batches {
		switch reference, hasNonce := batch.GetReference(); {
		case len(batch.Payload) == 0:
			continue
		case !hasNonce:
			o.droppedPosition = c.committed
		case !c.proofs.contains(reference):
			entry.references = append(entry.references, reference)
		}
		if batch.IsOwn {
			o.needed.Sequence = max(o.needed.Sequence, batch.ID.Sequence)
		}
	}
	if len(entry.references) > 0 {
		if len(o.entries) == maxOriginQueueLength {
			o.droppedPosition, o.entries = max(o.droppedPosition, o.entries[0].position), o.entries[1:]
		}
		o.entries = append(o.entries, entry)
	}
	c.advanceProvenPosition()
}

// updateCoverage follows a new proof.
func (c *Checker) updateCoverage() {
	o := &c.origin
	for index, own := range slices.Backward(o.references) {
		if c.proofs.contains(own.reference) {
			o.proven, o.references = o.proven.Merge(own.coverage), o.references[index+1:]
			break
		}
	}
	c.advanceProvenPosition()
}

func (c *Checker) advanceProvenPosition() {
	o := &c.origin
	isUnproven := func(reference logformat.BatchReference) bool { return !c.proofs.contains(reference) }
	for len(o.entries) > 0 && (o.entries[0].position <= o.proven.Position || !slices.ContainsFunc(o.entries[0].references, isUnproven)) {
		o.entries = o.entries[1:]
	}
	switch {
	case o.proven.Position < o.droppedPosition:
	case len(o.entries) > 0:
		o.proven.Position = o.entries[0].position - 1
	default:
		o.proven.Position = c.committed
	}
}

// ScheduleOriginCheck requests a check for the needed coverage if one is due, at a pace that follows the
// hedgeDelay of GETs. The caller also asks a peer to prove the check's reference, because this member may lack the store.
func (c *Checker) ScheduleOriginCheck(hedgeDelay time.Duration) (reference logformat.BatchReference, isRequested bool) {
	o := &c.origin
	if !o.isEnabled || o.proven.includes(o.needed) {
		o.attemptCount = 0
		return reference, false
	}
	if o.proven.includes(o.requested) {
		o.attemptCount = 0
	}
	dueAt := o.requestedAt + hedgeDelay/4
	switch {
	case o.attemptCount > 0 && o.requested.includes(o.needed):
		dueAt = o.requestedAt + max(hedgeDelay, min(time.Duration(o.attemptCount)*hedgeDelay/backoffAttemptCount, MinCheckInterval))
	case o.needed.Position <= max(o.proven.Position, o.requested.Position):
		// The racers of the oldest batch that no check covers have sent checks of their own.
		covered := max(o.proven.Sequence, o.requested.Sequence)
		if index := slices.IndexFunc(o.references, func(own ownReference) bool { return own.coverage.Sequence > covered }); index >= 0 {
			dueAt = max(dueAt, o.references[index].createdAt+hedgeDelay)
		}
	}
	if !c.config.IsDue(dueAt) {
		return reference, false
	}
	now := c.config.Now()
	o.attemptCount, o.requested, o.requestedAt = o.attemptCount+1, Coverage{o.cutSequence, c.committed}, now
	c.config.IsDue(now + hedgeDelay) // The check may fail without any input.
	reference = logformat.BatchReference{ID: logformat.BatchID{Incarnation: c.config.Random.Uint64()}, Nonce: c.config.Random.Uint64()}
	c.addOwnReference(reference)
	c.RequestReferenceCheck(reference)
	return reference, true
}

// RequestReferenceCheck requests one check for a reference that this member or a peer has drawn. It also lists
// the last unproven entries: if their racers' checks have failed, every origin in them waits, and one success serves all.
func (c *Checker) RequestReferenceCheck(reference logformat.BatchReference) {
	check, entries := IdentityCheck{Batches: []logformat.BatchReference{reference}}, c.origin.entries
	for _, entry := range entries[max(len(entries)-maxListedEntryCount, 0):] {
		check.Batches = append(check.Batches, entry.references...)
	}
	c.requests.IdentityChecks = append(c.requests.IdentityChecks, check)
}

func (c *Checker) checkOriginInvariants() {
	o := &c.origin
	c.assert(Coverage{o.cutSequence, c.committed}.includes(o.proven.Merge(o.needed)), "only cut batches and committed positions are proven or needed")
	c.assert(len(o.entries) == 0 || o.entries[0].position > o.proven.Position, "no entry with an unproven batch is covered")
}
