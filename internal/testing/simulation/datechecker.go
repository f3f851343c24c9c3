package simulation

const propertyDates = "I13 (a date only refuses)"

// checkAges checks the state of g, which has just applied position.
func (c *checker) checkAges(g *generation, position uint64) {
	w, machine := c.simulatedCluster, g.State()
	reference := w.oracle.reference
	if actual, expected := machine.AgeClock(), reference.ages[position-1]; actual != expected {
		w.failf(propertyDates, "%s has age clock %+v at position %d, expected %+v", g.process.name, actual, position, expected)
	}
	if revision := machine.Store().CompactedRevision(); reference.hasAgeClock && revision > reference.compactedRevision {
		w.failf(propertyDates, "%s has compacted to revision %d within %v, and clients only to %d", g.process.name, revision, w.Now(), reference.compactedRevision)
	}
}
