package historycheck

import (
	"cmp"
	"slices"
)

// writeID identifies a put or a swap.
type writeID struct{ key, value string }

// attemptID is common to the attempts of one request.
type attemptID struct{ requestID, key string }

// resolution is a history in which the outcome of each write is decided.
type resolution struct {
	*History
	log, lockLog *eventLog
	owners       ownerLog
	// requests has one Operation for all attempts with one request ID. An
	// unacknowledged write that applied is Succeeded, and ends never.
	requests []Operation
	// unexplainedEvents were caused by no request and no lease expiry.
	unexplainedEvents []loggedEvent
}

func resolveHistory(h *History) *resolution {
	r := &resolution{History: h, log: buildEventLog(h.Watches), requests: mergeAttempts(h.Operations)}
	r.lockLog = buildEventLog(h.Locks.Watches)
	r.owners = buildOwnerLog(r.lockLog)
	explainedEvents := map[eventID]bool{}
	unknownPuts, unknownDeletes := map[writeID]*Operation{}, map[string][]*Operation{}
	for index := range r.requests {
		switch request := &r.requests[index]; {
		case request.changesKey():
			explainedEvents[eventID{request.Key, request.Revision}] = true
		case request.Outcome == Unknown && request.Kind == Delete:
			unknownDeletes[request.Key] = append(unknownDeletes[request.Key], request)
		case request.Outcome == Unknown && request.Kind != Get:
			unknownPuts[writeID{request.Key, request.Value}] = request
		}
	}
	for _, event := range r.log.events {
		isExpiry := event.isDeletion() && event.Previous.Lease != 0
		if explainedEvents[event.getID()] || isExpiry {
			continue
		}
		cause := unknownPuts[writeID{event.Key, event.Value}]
		if candidates := unknownDeletes[event.Key]; event.isDeletion() && len(candidates) > 0 {
			// A deletion does not name its request. The earliest call fits whenever any does.
			cause, unknownDeletes[event.Key] = candidates[0], candidates[1:]
		}
		if cause == nil || cause.Outcome != Unknown {
			r.unexplainedEvents = append(r.unexplainedEvents, event)
			continue
		}
		cause.Outcome, cause.End = Succeeded, never
		cause.Response = Response{
			Revision: event.ModRevision, KeyValues: r.log.readRange(cause.KeyRange, event.ModRevision-1), IsSwapped: cause.Kind == CompareAndSwap,
		}
	}
	return r
}

// mergeAttempts returns the requests in the order of their calls. A request
// lasts from its first call to its first success.
func mergeAttempts(operations []Operation) (requests []Operation) {
	indexes := map[attemptID]int{}
	for _, attempt := range slices.SortedStableFunc(slices.Values(operations), func(a, b Operation) int { return cmp.Compare(a.Start, b.Start) }) {
		id := attemptID{attempt.RequestID, attempt.Key}
		index, isRepeat := indexes[id]
		if attempt.RequestID == "" || !isRepeat {
			indexes[id] = len(requests)
			requests = append(requests, attempt)
			continue
		}
		merged := &requests[index]
		isFirstSuccess := attempt.Outcome == Succeeded && (merged.Outcome != Succeeded || attempt.End < merged.End)
		if isFirstSuccess || merged.Outcome == Refused {
			attempt.Start = merged.Start
			*merged = attempt
		}
	}
	return requests
}
