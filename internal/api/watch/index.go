package watch

// group holds the watchers of one key range, so that an event is matched once for all of them.
type group struct {
	keys     keyRange
	watchers []*watcher
	// matched covers the group's events in the batch that is being dispatched.
	matched revisionSpan
	// lastRevision bounds the revisions of the group's dispatched events. A watcher that resumes
	// after it reads nothing, however wide its range and however old its start.
	lastRevision int64
}

// index finds the groups that contain a key.
type index struct {
	singleKeys map[string]*group
	intervals  *intervalNode
}

func newIndex() index {
	return index{singleKeys: make(map[string]*group)}
}

func (x *index) add(w *watcher, keys keyRange) {
	w.group = x.findOrCreateGroup(keys)
	w.indexInGroup = len(w.group.watchers)
	w.group.watchers = append(w.group.watchers, w)
}

func (x *index) findOrCreateGroup(keys keyRange) *group {
	if keys.isSingleKey() {
		found := x.singleKeys[keys.start]
		if found == nil {
			found = &group{keys: keys}
			x.singleKeys[keys.start] = found
		}
		return found
	}
	node := x.intervals.find(keys)
	if node == nil {
		node = newIntervalNode(keys)
		x.intervals = x.intervals.insert(node)
	}
	return &node.group
}

func (x *index) remove(w *watcher) {
	g := w.group
	lastIndex := len(g.watchers) - 1
	moved := g.watchers[lastIndex]
	moved.indexInGroup = w.indexInGroup
	g.watchers[w.indexInGroup] = moved
	g.watchers[lastIndex] = nil
	g.watchers = g.watchers[:lastIndex]
	switch {
	case lastIndex > 0:
	case g.keys.isSingleKey():
		delete(x.singleKeys, g.keys.start)
	default:
		x.intervals = x.intervals.remove(g.keys)
	}
}

// visitMatching calls visit for each group that contains keys of events, which is in key order, with those events.
func (x *index) visitMatching(events []keyedEvent, visit func(*group, []keyedEvent)) {
	for rest := events; len(rest) > 0 && len(x.singleKeys) > 0; {
		count := 1
		for count < len(rest) && rest[count].key == rest[0].key {
			count++
		}
		if found := x.singleKeys[rest[0].key]; found != nil {
			visit(found, rest[:count])
		}
		rest = rest[count:]
	}
	x.intervals.visitMatching(events, visit)
}

// visitOverlapping takes linear time, which only a deletion of very many keys costs.
func (x *index) visitOverlapping(keys keyRange, visit func(*group)) {
	x.visitAll(func(g *group) {
		if g.keys.overlaps(keys) {
			visit(g)
		}
	})
}

func (x *index) visitAll(visit func(*group)) {
	for _, g := range x.singleKeys {
		visit(g)
	}
	x.intervals.visitAll(visit)
}
