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
	// abbreviation holds the first bytes in which the segment's keys differ, and decides most comparisons without a cache miss.
	abbreviation uint64
	// index is that of the event in the segment, all of whose keys share prefixLength bytes.
	index, prefixLength int32
}

func abbreviateSuffix(suffix string) uint64 {
	var bytes [8]byte
	copy(bytes[:], suffix)
	return binary.BigEndian.Uint64(bytes[:])
}

// sortByKey returns the events that are no range events, sorted by key and then by index.
func sortByKey(events []entry) []keyedEvent {
	order, prefix := make([]keyedEvent, 0, len(events)), ""
	for index := range events {
		if key := events[index].key; !events[index].isRange {
			if order = append(order, keyedEvent{key: key, index: int32(index)}); len(order) == 1 {
				prefix = key
			}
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
		order[index].abbreviation, order[index].prefixLength = abbreviateSuffix(order[index].key[len(prefix):]), int32(len(prefix))
	}
	slices.SortFunc(order, func(left, right keyedEvent) int {
		if left.abbreviation != right.abbreviation {
			return cmp.Compare(left.abbreviation, right.abbreviation)
		}
		return cmp.Or(strings.Compare(left.key, right.key), cmp.Compare(left.index, right.index))
	})
	return order
}

// countBelow returns the number of events, which are a part of one result of sortByKey, below key.
func countBelow(events []keyedEvent, key string) int {
	if len(events) == 0 {
		return 0
	}
	prefix := events[0].key[:events[0].prefixLength]
	suffix, hasPrefix := strings.CutPrefix(key, prefix)
	if !hasPrefix && key < prefix {
		return 0
	} else if !hasPrefix {
		return len(events)
	}
	abbreviation := abbreviateSuffix(suffix)
	return sort.Search(len(events), func(index int) bool {
		event := &events[index]
		return event.abbreviation > abbreviation || event.abbreviation == abbreviation && event.key >= key
	})
}

// selectBeforeEnd returns the events, which are in key order, before a range end.
func selectBeforeEnd(events []keyedEvent, end string) []keyedEvent {
	if len(events) == 0 || isBeforeEnd(events[len(events)-1].key, end) {
		return events
	}
	return events[:countBelow(events, end)]
}
