package historycheck

import (
	"cmp"
	"slices"
)

// checkResponses compares each response with the event log at the revision that it reports.
func checkResponses(r *resolution, report reportFunc) {
	for _, operation := range r.Operations {
		if operation.Outcome != Succeeded {
			continue
		}
		revision := cmp.Or(operation.ReadRevision, operation.Revision)
		if operation.changesKey() {
			revision--
		}
		if expected := r.log.readRange(operation.KeyRange, revision); !slices.Equal(expected, operation.KeyValues) {
			report("expected %+v in %v", expected, operation)
		}
	}
}

// checkDurability finds each acknowledged write in the event log. With
// checkResponses, that makes it visible to every later read until it is overwritten.
func checkDurability(r *resolution, report reportFunc) {
	for _, write := range r.requests {
		if !write.changesKey() {
			continue
		}
		event := r.log.getLastEvent(write.Key, write.Revision)
		expected := KeyValue{Key: write.Key, ModRevision: write.Revision}
		if write.Kind != Delete {
			expected = computeSuccessor(event.Previous, write.Request, write.Revision)
		}
		if event.KeyValue != expected {
			report("the last event is %+v after %v", event, write)
		}
	}
}

// checkEventCauses also catches a refused write or a lost swap that applied.
func checkEventCauses(r *resolution, report reportFunc) {
	for _, event := range r.unexplainedEvents {
		report("no request explains %+v", event)
	}
}

// checkAtomicity requires one revision for each transaction, and one transaction for each revision.
func checkAtomicity(r *resolution, report reportFunc) {
	firstByValue, firstByRevision := map[string]Operation{}, map[int64]Operation{}
	for _, write := range r.requests {
		if write.Value != "" {
			if first, found := firstByValue[write.Value]; found && first.Revision != write.Revision {
				report("one transaction has the parts %v and %v", first, write)
			}
			firstByValue[write.Value] = write
		}
		if write.changesKey() {
			if first, found := firstByRevision[write.Revision]; found && (first.Value != write.Value || write.Kind == Delete) {
				report("one revision has the writes %v and %v", first, write)
			}
			firstByRevision[write.Revision] = write
		}
	}
}

// checkConflicts requires that a swap wins exactly if its key had the expected
// revision. Its own write replaces that revision, so every conflicting one fails.
func checkConflicts(r *resolution, report reportFunc) {
	for _, swap := range r.requests {
		if swap.Kind != CompareAndSwap || swap.Outcome != Succeeded {
			continue
		}
		compared := r.log.getKeyValue(swap.Key, swap.Revision)
		if swap.IsSwapped {
			compared = r.log.getKeyValue(swap.Key, swap.Revision-1)
		}
		if swap.IsSwapped != (compared.ModRevision == swap.ExpectedRevision) {
			report("the key was %+v before %v", compared, swap)
		}
	}
}

func checkAtMostOnce(r *resolution, report reportFunc) {
	revisions := map[writeID]int64{}
	for _, event := range r.log.events {
		id := writeID{event.Key, event.Value}
		if revision, found := revisions[id]; found && !event.isDeletion() {
			report("%+v applied at revisions %d and %d", id, revision, event.ModRevision)
		}
		revisions[id] = event.ModRevision
	}
	firstAttempts := map[attemptID]Operation{}
	for _, attempt := range r.Operations {
		if attempt.RequestID == "" || attempt.Outcome != Succeeded {
			continue
		}
		id := attemptID{attempt.RequestID, attempt.Key}
		first, found := firstAttempts[id]
		if !found {
			firstAttempts[id] = attempt
		} else if first.Revision != attempt.Revision || first.IsSwapped != attempt.IsSwapped || !slices.Equal(first.KeyValues, attempt.KeyValues) {
			report("one request ID has the responses %v and %v", first, attempt)
		}
	}
}
