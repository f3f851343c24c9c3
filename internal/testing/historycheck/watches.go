package historycheck

import "slices"

// checkWatches requires the responses of each watch to partition the event log
// from its start revision: in order, whole revisions, no gap and no duplicate.
func checkWatches(r *resolution, report reportFunc) {
	for _, watch := range r.Watches {
		checkWatch(r, r.log, watch, report)
	}
	for _, watch := range r.Locks.Watches {
		checkWatch(r, r.lockLog, watch, report)
	}
}

func checkWatch(r *resolution, log *eventLog, watch Watch, report reportFunc) {
	if watch.Error != "" {
		report("watch %s ended with: %s", watch.Name, watch.Error)
	}
	deliveredRevision := watch.StartRevision - 1
	for _, response := range watch.Responses {
		lastRevision := max(deliveredRevision, response.Revision)
		if count := len(response.Events); count > 0 {
			lastRevision = max(deliveredRevision, response.Events[count-1].ModRevision)
		}
		var expected []Event
		for _, event := range log.events[countUpTo(log.events, deliveredRevision):countUpTo(log.events, lastRevision)] {
			if watch.contains(event.Key) {
				expected = append(expected, event.Event)
			}
		}
		if !slices.EqualFunc(expected, response.Events, r.matchesEvent) {
			report("watch %s after revision %d received %+v, expected %+v", watch.Name, deliveredRevision, response, expected)
			return
		}
		deliveredRevision = lastRevision
	}
}

// matchesEvent tolerates the absence of a previous value that may have been compacted.
func (r *resolution) matchesEvent(expected, actual Event) bool {
	return expected == actual || actual == Event{KeyValue: expected.KeyValue} && actual.ModRevision <= r.CompactedRevision
}
