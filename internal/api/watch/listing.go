package watch

import (
	"net/netip"
	"slices"
)

// listingStep is the number of watchers after which a listing lets the dispatcher run.
const listingStep = 1024

// Owner is the client of a stream.
type Owner struct {
	User string
	Host netip.Addr
}

// Listed is one watch. End is in etcd's notation.
type Listed struct {
	Key, End string
	Owner
}

// VisitWatchers visits, in no order, each watch that overlaps [key, rangeEnd). It holds no lock during visit.
// It may omit the watches that start or end meanwhile.
func (h *Hub) VisitWatchers(key, rangeEnd []byte, visit func(Listed)) {
	type entry struct {
		group *group
		owner *Owner
	}
	selected := newKeyRange(key, rangeEnd)
	var entries []entry
	examinedCount := 0
	flush := func() {
		h.indexMutex.Unlock()
		for _, listed := range entries {
			visit(Listed{Key: listed.group.keys.start, End: listed.group.keys.end, Owner: *listed.owner})
		}
		entries, examinedCount = entries[:0], 0
		h.indexMutex.Lock()
	}
	addGroup := func(g *group) {
		if examinedCount++; g.keys.overlaps(selected) {
			entries, examinedCount = slices.Grow(entries, len(g.watchers)), examinedCount+len(g.watchers)
			for _, w := range g.watchers {
				if w.stream.owner != nil {
					entries = append(entries, entry{g, w.stream.owner})
				}
			}
		}
		if examinedCount >= listingStep {
			flush()
		}
	}
	h.indexMutex.Lock()
	defer h.indexMutex.Unlock()
	// A map may change during its iteration, but the tree may not.
	var intervalGroups []*group
	h.index.intervals.visitAll(func(g *group) { intervalGroups = append(intervalGroups, g) })
	for _, g := range intervalGroups {
		addGroup(g)
	}
	for _, g := range h.index.singleKeys {
		addGroup(g)
	}
	flush()
}
