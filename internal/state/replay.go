package state

// This file serves tools that replay the log into a private copy of the state. Members use none of it.

// SetRevisionLimit makes Apply skip every command after the one that creates revision, even within
// an entry. The state then differs from the members' at its position. It must not run concurrently with Apply.
func (m *Machine) SetRevisionLimit(revision int64) { m.applier.revisionLimit = revision }

// RetainHistoryFrom lets Store.ScanDeletedKeys read the events from revision on, even if the entry
// that creates one also compacts it. It must not run concurrently with Apply.
func (m *Machine) RetainHistoryFrom(revision int64) { m.applier.holds.replayRevision = revision }

func (a *applier) isAtRevisionLimit(revision int64) bool {
	return a.revisionLimit != 0 && revision >= a.revisionLimit
}
