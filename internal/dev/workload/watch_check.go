package workload

import (
	"cmp"
	"slices"
	"sync"
)

const retainedChangeCount = 64

// watchTarget is a key group with the newest changes known in it, from
// acknowledged writes and from the events of any watch. A watch that moves
// from one revision to another asserts that nothing changed between them, so a
// gap shows whether the skipped change becomes known before or after that.
type watchTarget struct {
	group   keyGroup
	mutex   sync.Mutex
	changes []change // ascending by revision
}

// change is a revision; no other change lies between previous and it. previous
// equals revision until a watch has asserted more.
type change struct{ revision, previous int64 }

func (t *watchTarget) findChange(revision int64) (int, bool) {
	return slices.BinarySearchFunc(t.changes, revision, func(c change, revision int64) int { return cmp.Compare(c.revision, revision) })
}

// recordChange adds a change and returns a revision that some watch skipped, or 0.
func (t *watchTarget) recordChange(previous, revision int64) (skipped int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, isKnown := t.findChange(revision)
	if index > 0 && t.changes[index-1].revision > previous {
		skipped = t.changes[index-1].revision
	}
	if isKnown {
		t.changes[index].previous = min(t.changes[index].previous, previous)
		return skipped
	}
	if index < len(t.changes) && t.changes[index].previous < revision {
		skipped = revision
	}
	t.changes = slices.Insert(t.changes, index, change{revision, previous})
	if len(t.changes) >= 2*retainedChangeCount {
		t.changes = slices.Delete(t.changes, 0, retainedChangeCount)
	}
	return skipped
}

// getNewestChange returns the newest known change up to limit, or 0.
func (t *watchTarget) getNewestChange(limit int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, _ := t.findChange(limit + 1); index > 0 {
		return t.changes[index-1].revision
	}
	return 0
}

// watch is the position of one watch. It outlives connections, so the checks
// span failover. Only its client's current stream modifies it.
type watch struct {
	target *watchTarget
	// delivered is the last event's revision, or the revision at creation.
	delivered int64
	// position is the revision that every later event must exceed. It is 0 on a
	// new watch, because etcd may send an event at or below the creation revision.
	position int64
}

// getStartRevision returns the revision to resume from, or 0 for a new watch.
func (w *watch) getStartRevision() int64 {
	if w.delivered == 0 {
		return 0
	}
	return max(w.delivered, w.position) + 1
}

func (c *checker) checkWatchEvent(w *watch, revision int64) {
	if revision <= w.position {
		key, _ := c.keys.formatRange(w.target.group)
		c.reportViolation(violationWatchOrder, "watch on %q received revision %d after revision %d", key, revision, w.position)
		return
	}
	c.checkChange(w.target, min(w.delivered, revision), revision)
	w.delivered, w.position = max(w.delivered, revision), revision
}

// checkWatchProgress checks the server's claim that w has received every event up to revision.
func (c *checker) checkWatchProgress(w *watch, revision int64) {
	if newest := w.target.getNewestChange(revision); newest > w.delivered {
		c.reportGap(w.target, newest)
		w.delivered = newest
	}
	w.position = max(w.position, revision)
}

func (c *checker) checkChange(target *watchTarget, previous, revision int64) {
	if skipped := target.recordChange(previous, revision); skipped != 0 {
		c.reportGap(target, skipped)
	}
}

func (c *checker) reportGap(target *watchTarget, revision int64) {
	key, _ := c.keys.formatRange(target.group)
	c.reportViolation(violationWatchGap, "a watch on %q skipped revision %d", key, revision)
}
