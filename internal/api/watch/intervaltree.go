package watch

import (
	"math/rand/v2"

	"github.com/nilvane/tailrace/internal/base/cacheline"
)

// intervalNode is a node of a treap that is ordered by key range and augmented with the greatest
// range end of each subtree. Random priorities balance it whatever ranges the clients choose.
// The nil pointer is the empty tree.
type intervalNode struct {
	group
	left, right *intervalNode
	subtreeEnd  string
	priority    uint64
}

func newIntervalNode(keys keyRange) *intervalNode {
	return &intervalNode{group: group{keys: keys}, subtreeEnd: keys.end, priority: rand.Uint64()}
}

func (n *intervalNode) find(keys keyRange) *intervalNode {
	for n != nil && n.keys != keys {
		if keys.compare(n.keys) < 0 {
			n = n.left
		} else {
			n = n.right
		}
	}
	return n
}

// insert adds a node whose range is not in the tree, and returns the new root.
func (n *intervalNode) insert(added *intervalNode) *intervalNode {
	switch {
	case n == nil || added.priority > n.priority:
		added.left, added.right = n.split(added.keys)
		return added.updateSubtreeEnd()
	case added.keys.compare(n.keys) < 0:
		n.left = n.left.insert(added)
	default:
		n.right = n.right.insert(added)
	}
	return n.updateSubtreeEnd()
}

// remove deletes a range that is in the tree, and returns the new root.
func (n *intervalNode) remove(keys keyRange) *intervalNode {
	switch order := keys.compare(n.keys); {
	case order == 0:
		return joinIntervalTrees(n.left, n.right)
	case order < 0:
		n.left = n.left.remove(keys)
	default:
		n.right = n.right.remove(keys)
	}
	return n.updateSubtreeEnd()
}

// split divides the tree into the ranges ordered before keys and the others.
func (n *intervalNode) split(keys keyRange) (before, after *intervalNode) {
	if n == nil {
		return nil, nil
	}
	if n.keys.compare(keys) < 0 {
		n.right, after = n.right.split(keys)
		return n.updateSubtreeEnd(), after
	}
	before, n.left = n.left.split(keys)
	return before, n.updateSubtreeEnd()
}

func joinIntervalTrees(before, after *intervalNode) *intervalNode {
	switch {
	case before == nil:
		return after
	case after == nil:
		return before
	case before.priority > after.priority:
		before.right = joinIntervalTrees(before.right, after)
		return before.updateSubtreeEnd()
	default:
		after.left = joinIntervalTrees(before, after.left)
		return after.updateSubtreeEnd()
	}
}

func (n *intervalNode) updateSubtreeEnd() *intervalNode {
	n.subtreeEnd = n.keys.end
	if n.left != nil {
		n.subtreeEnd = maxEnd(n.subtreeEnd, n.left.subtreeEnd)
	}
	if n.right != nil {
		n.subtreeEnd = maxEnd(n.subtreeEnd, n.right.subtreeEnd)
	}
	return n
}

// visitMatching is as in index. It descends with all events at once, so it visits no node twice.
func (n *intervalNode) visitMatching(events []keyedEvent, visit func(*group, []keyedEvent)) {
	for ; n != nil; n = n.right {
		if events = selectBeforeEnd(events, n.subtreeEnd); len(events) == 0 {
			return
		}
		cacheline.PrefetchObject(n.right)
		n.left.visitMatching(events, visit)
		events = events[countBelow(events, n.keys.start):]
		if len(events) > 0 && isBeforeEnd(events[0].key, n.keys.end) {
			visit(&n.group, selectBeforeEnd(events, n.keys.end))
		}
	}
}

func (n *intervalNode) visitAll(visit func(*group)) {
	for ; n != nil; n = n.right {
		n.left.visitAll(visit)
		visit(&n.group)
	}
}
