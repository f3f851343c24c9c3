package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// bucketStats describes a set of buckets.
type bucketStats struct {
	// count is the number of live keys.
	count int64
	// weight is an upper bound of the number of keys that have rows, deleted
	// keys included. It measures the cost of a scan.
	weight int64
	// lastChange is an upper bound of the last revision that created or deleted a key.
	lastChange int64
}

func (t *bucketStats) add(other bucketStats) {
	t.count += other.count
	t.weight += other.weight
	t.lastChange = max(t.lastChange, other.lastChange)
}

// mayHaveKeys reports whether any key can be live at revision.
func (t *bucketStats) mayHaveKeys(revision int64) bool { return t.count > 0 || t.lastChange > revision }

// bucket covers the keys from start up to the start of the next bucket.
type bucket struct {
	start []byte
	bucketStats
}

// countNode is a node of a copy-on-write treap of buckets. The first bucket
// starts at the empty key. Boundaries are local to a member; counts are exact.
type countNode struct {
	bucket
	subtree     bucketStats
	left, right *countNode
	keys        *keyListSlot
	priority    uint64
	// generation identifies the only countTree that may modify the node.
	generation uint64
}

func (n *countNode) getSubtree() bucketStats {
	if n == nil {
		return bucketStats{}
	}
	return n.subtree
}

func (n *countNode) updateSubtree() *countNode {
	n.subtree = n.bucketStats
	n.subtree.add(n.left.getSubtree())
	n.subtree.add(n.right.getSubtree())
	return n
}

// findBucket returns the bucket that contains key, and the start of the next
// bucket, which is nil after the last.
func (n *countNode) findBucket(key []byte) (found bucket, end []byte) {
	node, end := n.findNode(key)
	return node.bucket, end
}

// findNode is findBucket, but returns the bucket's node.
func (n *countNode) findNode(key []byte) (found *countNode, end []byte) {
	for n != nil {
		if bytes.Compare(key, n.start) < 0 {
			end, n = n.start, n.left
		} else {
			found, n = n, n.right
		}
	}
	return found, end
}

// sumBuckets sums the buckets that start in keys. A nil start is unbounded.
func (n *countNode) sumBuckets(keys keyRange) bucketStats {
	switch {
	case n == nil || (keys.start == nil && keys.end == nil):
		return n.getSubtree()
	case bytes.Compare(n.start, keys.start) < 0:
		return n.right.sumBuckets(keys)
	case !keys.endsAfter(n.start):
		return n.left.sumBuckets(keys)
	}
	sum := n.bucketStats
	sum.add(n.left.sumBuckets(keyRange{start: keys.start}))
	sum.add(n.right.sumBuckets(keyRange{end: keys.end}))
	return sum
}

// skipEmptyBuckets returns the first key at or after key whose bucket may have
// keys at revision, or false if there is none.
func (n *countNode) skipEmptyBuckets(key []byte, revision int64) ([]byte, bool) {
	if current, _ := n.findBucket(key); current.mayHaveKeys(revision) {
		return key, true
	}
	return n.findOccupiedBucket(key, revision)
}

func (n *countNode) findOccupiedBucket(after []byte, revision int64) ([]byte, bool) {
	if n == nil || !n.subtree.mayHaveKeys(revision) {
		return nil, false
	}
	if bytes.Compare(n.start, after) > 0 {
		if start, found := n.left.findOccupiedBucket(after, revision); found {
			return start, true
		}
		if n.mayHaveKeys(revision) {
			return n.start, true
		}
	}
	return n.right.findOccupiedBucket(after, revision)
}

// appendBuckets appends all buckets in key order.
func (n *countNode) appendBuckets(buckets []bucket) []bucket {
	if n == nil {
		return buckets
	}
	return n.right.appendBuckets(append(n.left.appendBuckets(buckets), n.bucket))
}

// groupBuckets cuts all keys into ranges of groupSize buckets.
func groupBuckets(buckets []bucket, groupSize int) (ranges []keyRange) {
	for index := 0; index < len(buckets); index += groupSize {
		keys := keyRange{start: buckets[index].start}
		if index+groupSize < len(buckets) {
			keys.end = buckets[index+groupSize].start
		}
		ranges = append(ranges, keys)
	}
	return ranges
}

var lastGeneration atomic.Uint64

// countTree modifies a treap without affecting the roots that it has shared.
type countTree struct {
	root       *countNode
	generation uint64
	// lastPath leads from root to the bucket of the last addToBucket, which covers lastKeys. Its nodes are mutable.
	lastPath []*countNode
	lastKeys keyRange
}

func newCountTree(root *countNode) countTree {
	return countTree{root: root, generation: lastGeneration.Add(1)}
}

// shareRoot returns a root that later changes leave intact.
func (t *countTree) shareRoot() *countNode {
	*t = newCountTree(t.root)
	return t.root
}

func (t *countTree) makeMutable(n *countNode) *countNode {
	if n.generation == t.generation {
		return n
	}
	clone := *n
	clone.generation = t.generation
	return &clone
}

// addToBucket adds change to the bucket that contains key, and returns its node.
func (t *countTree) addToBucket(key []byte, change bucketStats) *countNode {
	if len(t.lastPath) == 0 || !t.lastKeys.contains(key) {
		t.selectPath(key)
	}
	for _, n := range t.lastPath {
		n.subtree.add(change)
	}
	target := t.lastPath[len(t.lastPath)-1]
	target.add(change)
	return target
}

// selectPath sets lastPath and lastKeys for the bucket that contains key.
func (t *countTree) selectPath(key []byte) {
	path, depth, keys := t.lastPath[:0], 0, keyRange{}
	for n := t.root; n != nil; {
		if path = append(path, n); bytes.Compare(key, n.start) < 0 {
			keys.end, n = n.start, n.left
		} else {
			keys.start, depth, n = n.start, len(path), n.right
		}
	}
	link := &t.root
	for index, n := range path[:depth] {
		*link = t.makeMutable(n)
		if path[index] = *link; index+1 < depth && path[index+1] == n.left {
			link = &path[index].left
		} else {
			link = &path[index].right
		}
	}
	t.lastPath, t.lastKeys = path[:depth], keys
}

// clearBuckets records that revision deleted every key in the buckets of n that start in keys.
func (t *countTree) clearBuckets(n *countNode, keys keyRange, revision int64) *countNode {
	if n == nil || n.subtree.count == 0 {
		return n
	}
	n = t.makeMutable(n)
	if bytes.Compare(keys.start, n.start) < 0 {
		n.left = t.clearBuckets(n.left, keys, revision)
	}
	if keys.endsAfter(n.start) {
		n.right = t.clearBuckets(n.right, keys, revision)
	}
	if n.count > 0 && keys.contains(n.start) {
		n.count, n.lastChange = 0, revision
	}
	return n.updateSubtree()
}

// replaceBuckets replaces the buckets that start in keys.
func (t *countTree) replaceBuckets(keys keyRange, buckets []bucket) {
	t.lastPath = t.lastPath[:0]
	left, rest := t.split(t.root, keys.start)
	var right *countNode
	if keys.end != nil {
		_, right = t.split(rest, keys.end)
	}
	for _, b := range buckets {
		//nolint:forbidigo // The priority shapes the tree but affects no result, so it need not be seeded.
		n := &countNode{bucket: b, subtree: b.bucketStats, keys: new(keyListSlot), priority: rand.Uint64(), generation: t.generation}
		left = t.join(left, n)
	}
	t.root = t.join(left, right)
}

// split separates the buckets that start below key from the others.
func (t *countTree) split(n *countNode, key []byte) (below, rest *countNode) {
	if n == nil {
		return nil, nil
	}
	n = t.makeMutable(n)
	if bytes.Compare(n.start, key) < 0 {
		n.right, rest = t.split(n.right, key)
		return n.updateSubtree(), rest
	}
	below, n.left = t.split(n.left, key)
	return below, n.updateSubtree()
}

func (t *countTree) join(left, right *countNode) *countNode {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		left = t.makeMutable(left)
		left.right = t.join(left.right, right)
		return left.updateSubtree()
	default:
		right = t.makeMutable(right)
		right.left = t.join(left, right.left)
		return right.updateSubtree()
	}
}

// encodeBuckets encodes the buckets as of revision.
func encodeBuckets(revision int64, buckets []bucket) []byte {
	data := appendInteger(make([]byte, 0, 48*len(buckets)), revision)
	for _, b := range buckets {
		data = appendInteger(appendInteger(appendInteger(appendBytes(data, b.start), b.count), b.weight), b.lastChange)
	}
	return data
}

// decodeBuckets returns buckets that alias data.
func decodeBuckets(data []byte) (revision int64, buckets []bucket, err error) {
	fields := decoder{data: data}
	revision = fields.readInteger()
	for len(fields.data) > 0 {
		buckets = append(buckets, bucket{fields.readBytes(), bucketStats{fields.readInteger(), fields.readInteger(), fields.readInteger()}})
	}
	isSorted := slices.IsSortedFunc(buckets, func(a, b bucket) int { return bytes.Compare(a.start, b.start) })
	if fields.err != nil || len(buckets) == 0 || len(buckets[0].start) > 0 || !isSorted {
		return 0, nil, errMalformedRow
	}
	return revision, buckets, nil
}
