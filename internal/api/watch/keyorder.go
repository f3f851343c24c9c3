package watch

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"strings"
)

// keyedEvent is an element of a segment's key order.
type keyedEvent struct {
	key string
	// abbreviation holds the first bytes in which the segment's keys differ, and decides most comparisons of the sort.
	abbreviation uint64
	// index is that of the event in the segment.
	index int32
}

// sortByKey returns the events that are no range events, sorted by key and then by index.
func sortByKey(events []entry) []keyedEvent {
	order, prefix := make([]keyedEvent, 0, len(events)), events[0].key
	for index := range events {
		if key := events[index].key; !events[index].isRange {
			order = append(order, keyedEvent{key: key, index: int32(index)})
			if !strings.HasPrefix(key, prefix) {
				length := 0
				for length < len(key) && key[length] == prefix[length] {
					length++
				}
				prefix = prefix[:length]
			}
		}
	}
	for index := range order {
		var bytes [8]byte
		copy(bytes[:], order[index].key[len(prefix):])
		order[index].abbreviation = binary.BigEndian.Uint64(bytes[:])
	}
	slices.SortFunc(order, func(left, right keyedEvent) int {
		if left.abbreviation != right.abbreviation {
			return cmp.Compare(left.abbreviation, right.abbreviation)
		}
		return cmp.Or(strings.Compare(left.key, right.key), cmp.Compare(left.index, right.index))
	})
	return order
}

// countBelow returns the number of events, which are in key order, below key.
func countBelow(events []keyedEvent, key string) int {
	return sort.Search(len(events), func(index int) bool { return events[index].key >= key })
}

// selectBeforeEnd returns the events, which are in key order, before a range end.
func selectBeforeEnd(events []keyedEvent, end string) []keyedEvent {
	if len(events) == 0 || isBeforeEnd(events[len(events)-1].key, end) {
		return events
	}
	return events[:countBelow(events, end)]
}
