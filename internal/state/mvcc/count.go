package mvcc

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// historicTreeCount is the number of old revisions that can be paged through
// at once without deriving a tree again.
const historicTreeCount = 32

// historicTree is the count tree of an old revision.
type historicTree struct {
	revision int64
	root     *countNode
	// lastEdge remembers the partial bucket at the end of the last range. All
	// pages of a listing share it, and keys created later can make it large.
	lastEdge atomic.Pointer[countedRange]
}

type countedRange struct {
	keys  keyRange
	count int64
}

// historicTrees is an LRU cache, most recent first.
type historicTrees struct {
	mutex sync.Mutex
	trees []*historicTree
}

// findNearest returns the tree closest to revision from which a reader with
// the given stats has the events to reach it, or nil if its own is closer.
func (h *historicTrees) findNearest(revision int64, stats Stats) (nearest *historicTree, distance int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	distance = stats.Revision - revision
	for _, tree := range h.trees {
		isReachable := tree.revision >= stats.CompactedRevision && tree.revision <= stats.Revision
		if candidate := max(tree.revision-revision, revision-tree.revision); isReachable && candidate < distance {
			nearest, distance = tree, candidate
		}
	}
	return nearest, distance
}

func (h *historicTrees) markUsed(used *historicTree) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.trees = slices.DeleteFunc(h.trees, func(tree *historicTree) bool { return tree.revision == used.revision })
	h.trees = slices.Insert(h.trees[:min(len(h.trees), historicTreeCount-1)], 0, used)
}

// findWholeBuckets returns the part of keys that whole buckets cover.
func findWholeBuckets(root *countNode, keys keyRange) (inner keyRange, found bool) {
	first, next := root.findBucket(keys.start)
	if inner.start = keys.start; !bytes.Equal(first.start, keys.start) {
		if inner.start = next; next == nil {
			return inner, false
		}
	}
	if keys.end != nil {
		last, _ := root.findBucket(keys.end)
		inner.end = last.start
	}
	return inner, !inner.isEmpty()
}

// countKeys takes whole buckets from a count tree and scans the two partial ones.
func (r *reader) countKeys(keys keyRange, revision int64) (int64, error) {
	inner, found := findWholeBuckets(r.counts, keys)
	if !found {
		return r.countByScan(keys, revision)
	}
	sum := r.counts.sumBuckets(inner)
	if sum.lastChange <= revision || revision == r.stats.Revision {
		return r.countWithTree(&historicTree{root: r.counts}, keys, revision)
	}
	tree, distance := r.store.historicTrees.findNearest(revision, r.stats)
	if distance > sum.weight && sum.weight <= r.store.limits.scanWeight {
		return r.countByScan(keys, revision)
	}
	if distance > 0 {
		if tree == nil {
			tree = &historicTree{revision: r.stats.Revision, root: r.counts}
		}
		var err error
		if tree, err = r.deriveTree(tree, revision); err != nil {
			return 0, err
		}
	}
	r.store.historicTrees.markUsed(tree)
	return r.countWithTree(tree, keys, revision)
}

// deriveTree replays the event log, forward or inverted, from base to revision.
func (r *reader) deriveTree(base *historicTree, revision int64) (*historicTree, error) {
	from, to, direction := base.revision+1, revision, int64(1)
	if revision < base.revision {
		from, to, direction = revision+1, base.revision, -1
	}
	tree := newCountTree(base.root)
	err := r.scanCountChanges(from, to, func(entry *logEntry) {
		if change := entry.getCountChange(); change != 0 {
			tree.addToBucket(entry.key, bucketStats{count: direction * change})
		}
	})
	return &historicTree{revision: revision, root: tree.root}, err
}

// countWithTree requires the whole buckets of keys to be exact at revision.
func (r *reader) countWithTree(tree *historicTree, keys keyRange, revision int64) (int64, error) {
	inner, found := findWholeBuckets(tree.root, keys)
	if !found {
		return r.countByScan(keys, revision)
	}
	count := tree.root.sumBuckets(inner).count
	if !bytes.Equal(keys.start, inner.start) {
		lowerCount, err := r.countByScan(keyRange{keys.start, inner.start}, revision)
		if err != nil {
			return 0, err
		}
		count += lowerCount
	}
	if keys.end == nil {
		return count, nil
	}
	edge := tree.lastEdge.Load()
	if edge == nil || !bytes.Equal(edge.keys.end, keys.end) {
		edge = &countedRange{keys: keyRange{inner.end, bytes.Clone(keys.end)}}
		var err error
		if edge.count, err = r.countByScan(edge.keys, revision); err != nil {
			return 0, err
		}
		tree.lastEdge.Store(edge)
	}
	return count + edge.count, nil
}

func (r *reader) countByScan(keys keyRange, revision int64) (count int64, err error) {
	err = r.scanLive(keys, revision, func(*indexCursor) (bool, error) {
		count++
		return true, nil
	})
	return count, err
}
