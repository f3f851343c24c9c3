package log

import (
	"cmp"
	"fmt"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// assert stops the log unless isTrue. Only a defect of this package makes it
// false, so the effects of the current step are dropped.
func (c *stepContext) assert(isTrue bool, invariant string, position uint64) {
	if !isTrue && c.failure == nil {
		c.failure = fmt.Errorf("internal error at log position %d: expected that %s", position, invariant)
	}
}

// checkInvariants runs after each step, on the state and on the work that is about to start.
func (p *protocol) checkInvariants() {
	p.failure = cmp.Or(p.failure, p.checker.CheckInvariants())
	p.assert(p.committed <= p.occupiedThrough && p.occupiedThrough <= p.frontier, "committed <= occupiedThrough <= frontier", p.committed)
	p.tree.checkInvariants()
	p.assert(p.group.members[0] == &p.group.self, "this member is the first of its group", p.committed)
	b := &p.barriers
	p.assert(b.releasedEpoch <= b.provenEpoch && b.provenEpoch <= b.sealedEpoch, "releasedEpoch <= provenEpoch <= sealedEpoch", p.committed)
	entries := p.effects.delivery.Entries
	for index := range entries {
		expected := p.committed - uint64(len(entries)-1-index)
		p.assert(entries[index].Position == expected, "entries are delivered in order, with no gap", expected)
	}
	for index := range p.effects.claims {
		position := p.effects.claims[index].entry.Position
		// Entry.GetProvenPosition relies on the window.
		p.assert(position > p.committed && position <= p.committed+logformat.ClaimWindow, "a claim lies within claimWindow of committed", position)
		p.assert(p.checker.IsPinned(position), "a claimed position is pinned", position)
	}
}
