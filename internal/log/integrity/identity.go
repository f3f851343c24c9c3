package integrity

import (
	"slices"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// proofGenerationSize is the number of proven batches after which the oldest are forgotten. It covers two seconds of 35 busy members.
const proofGenerationSize = 4096

// IdentityCheck is one read of cluster.json. This member holds Batches before the read is sent, so their writes
// have begun. Its success thus proves to any member, without a clock, that they began before any deletion of the prefix.
type IdentityCheck struct {
	Batches []logformat.BatchReference
}

// proofSet holds the batches that an IdentityCheck of any member has proven. A lost or forgotten proof costs only time.
//
// Invariant: each waiting response is for a position above the committed prefix, and needs no retirement check.
type proofSet struct {
	current, previous map[logformat.BatchReference]bool
	waiting           []heldResponse
}

func (s *proofSet) contains(reference logformat.BatchReference) bool {
	return s.current[reference] || s.previous[reference]
}

func (s *proofSet) add(reference logformat.BatchReference) {
	if s.current == nil || len(s.current) >= proofGenerationSize {
		s.current, s.previous = map[logformat.BatchReference]bool{}, s.current
	}
	s.current[reference] = true
}

// coversWrites reports whether every batch with a payload is proven.
func (s *proofSet) coversWrites(batches []logformat.Batch) bool {
	return !slices.ContainsFunc(batches, func(batch logformat.Batch) bool {
		reference, hasNonce := batch.GetReference()
		return len(batch.Payload) > 0 && (!hasNonce || !s.contains(reference))
	})
}

func (s *proofSet) dropResponses(position uint64) {
	s.waiting = slices.DeleteFunc(s.waiting, func(response heldResponse) bool { return response.position == position })
}

func (c *Checker) checkProofInvariants() {
	for _, response := range c.proofs.waiting {
		c.assert(response.position > c.committed, "no response for a committed position waits for a proof")
	}
}

// RequestIdentityChecks requests checkCount concurrent checks of batches, unless all are proven.
func (c *Checker) RequestIdentityChecks(batches []logformat.Batch, checkCount int) {
	var check IdentityCheck
	for _, batch := range batches {
		if reference, hasNonce := batch.GetReference(); hasNonce && !c.proofs.contains(reference) {
			check.Batches = append(check.Batches, reference)
		}
	}
	if len(check.Batches) > 0 {
		c.requests.IdentityChecks = append(c.requests.IdentityChecks, slices.Repeat([]IdentityCheck{check}, checkCount)...)
	}
}

// HandleIdentityProof takes a check that has passed on this member or a peer, and accepts the responses that waited for it.
// It reports whether check has proven a further batch.
func (c *Checker) HandleIdentityProof(check IdentityCheck) (isNew bool) {
	for _, reference := range check.Batches {
		if !c.proofs.contains(reference) {
			c.proofs.add(reference)
			isNew = true
		}
	}
	if !isNew {
		return false
	}
	c.updateCoverage()
	responses := c.proofs.waiting
	c.proofs.waiting = nil
	for _, response := range responses {
		if !c.proofs.coversWrites(response.batches) {
			c.proofs.waiting = append(c.proofs.waiting, response)
		} else if c.IsPinned(response.position) {
			response.accept()
		}
	}
	return true
}
