package historycheck

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// loggedEvent has the Previous that the event log implies, not the one that a watch reported.
type loggedEvent struct {
	Event
	firstDeliveryTime time.Duration
}

// eventLog is the union of the events of all watches. It is not trusted: the
// checks compare it with each watch, each write and each read.
type eventLog struct {
	// events is ordered by revision and key.
	events      []loggedEvent
	eventsByKey map[string][]loggedEvent
	sortedKeys  []string
}

type eventID struct {
	key      string
	revision int64
}

func (e Event) getID() eventID { return eventID{e.Key, e.ModRevision} }

func compareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.ModRevision, b.ModRevision), cmp.Compare(a.Key, b.Key))
}

func buildEventLog(watches []Watch) *eventLog {
	eventsByID := map[eventID]loggedEvent{}
	for _, watch := range watches {
		for _, response := range watch.Responses {
			for _, event := range response.Events {
				if known, found := eventsByID[event.getID()]; !found || response.Time < known.firstDeliveryTime {
					eventsByID[event.getID()] = loggedEvent{event, response.Time}
				}
			}
		}
	}
	log := &eventLog{eventsByKey: map[string][]loggedEvent{}}
	log.events = slices.SortedFunc(maps.Values(eventsByID), func(a, b loggedEvent) int { return compareEvents(a.Event, b.Event) })
	for index := range log.events {
		event := &log.events[index]
		event.Previous = log.getKeyValue(event.Key, event.ModRevision)
		log.eventsByKey[event.Key] = append(log.eventsByKey[event.Key], *event)
	}
	log.sortedKeys = slices.Sorted(maps.Keys(log.eventsByKey))
	return log
}

// countUpTo returns how many of the ordered events are at or below revision.
func countUpTo(events []loggedEvent, revision int64) int {
	return sort.Search(len(events), func(index int) bool { return events[index].ModRevision > revision })
}

// getLastEvent returns the newest event of key at or below revision, or the zero Event.
func (l *eventLog) getLastEvent(key string, revision int64) Event {
	events := l.eventsByKey[key]
	if count := countUpTo(events, revision); count > 0 {
		return events[count-1].Event
	}
	return Event{}
}

// getKeyValue returns the zero KeyValue if key is absent at revision.
func (l *eventLog) getKeyValue(key string, revision int64) KeyValue {
	if event := l.getLastEvent(key, revision); !event.isDeletion() {
		return event.KeyValue
	}
	return KeyValue{}
}

func (l *eventLog) readRange(keyRange KeyRange, revision int64) (keyValues []KeyValue) {
	for _, key := range l.sortedKeys[sort.SearchStrings(l.sortedKeys, keyRange.Key):] {
		if !keyRange.contains(key) {
			break
		}
		if keyValue := l.getKeyValue(key, revision); keyValue.Version != 0 {
			keyValues = append(keyValues, keyValue)
		}
	}
	return keyValues
}

// computeSuccessor returns the version that a put creates on top of previous.
func computeSuccessor(previous KeyValue, put Request, revision int64) KeyValue {
	return KeyValue{
		Key: put.Key, Value: put.Value, Lease: put.Lease,
		CreateRevision: cmp.Or(previous.CreateRevision, revision), ModRevision: revision, Version: previous.Version + 1,
	}
}
