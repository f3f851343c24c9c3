package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// counter is the writer's count tree and its maintenance. The tree is saved whole
// now and then, and Open replays the event log from the saved revision, so a
// creation or deletion writes no row for it.
type counter struct {
	countTree
	limits   *limits
	keyLists *keyListCache
	leases   leaseCounter
	// oversized holds the starts of the buckets to split at the next Commit.
	oversized [][]byte
	// earlyScans has some of those buckets, by their slots.
	earlyScans map[*keyListSlot]*earlyScan
	// unspilled holds the changes to the tree whose rows are not in Pebble yet.
	unspilled []countChange
	// eventCount is the number of events recorded since the tree was loaded.
	eventCount int
	// mergeCursor is the key from which advanceMerge continues, or nil between two passes.
	mergeCursor []byte

	// savedRevision and savedEventCount describe the saved tree. They belong to
	// the collector.
	savedRevision   int64
	savedEventCount int
	// needsMerge is the collector's request that the writer merge buckets.
	needsMerge atomic.Bool
	// removedRevision is the revision below which the collector has removed the rows of deleted keys.
	removedRevision atomic.Int64
}

// countChange is the creation or the deletion of a key.
type countChange struct {
	key   []byte
	added bucketStats
	// slot identifies the bucket.
	slot *keyListSlot
}

// readSavedBuckets returns one empty bucket at revision 0 if no tree was saved.
func readSavedBuckets(source rowSource) (revision int64, buckets []bucket, err error) {
	data, found, err := readRow(source, []byte{tableBuckets})
	if !found {
		return 0, []bucket{{start: []byte{}}}, err
	}
	return decodeBuckets(data)
}

// loadCounter returns the counter as of state.
func loadCounter(source rowSource, state committedState, limits *limits, keyLists *keyListCache) (*counter, error) {
	c := &counter{countTree: newCountTree(nil), limits: limits, keyLists: keyLists}
	savedRevision, buckets, err := readSavedBuckets(source)
	if err != nil {
		return nil, err
	}
	c.savedRevision = savedRevision
	c.replaceBuckets(keyRange{}, buckets)
	// The tree is not exact yet, so the scans get one bucket that they never skip.
	replay := reader{source: source, metadataSource: source, committedState: state, counts: (&countNode{bucket: bucket{bucketStats: bucketStats{count: 1}}}).updateSubtree()}
	if err := replay.scanCountChanges(c.savedRevision+1, state.stats.Revision, func(entry *logEntry) {
		c.recordEvent(entry, false)
		c.clearUnspilled()
	}); err != nil {
		return nil, err
	}
	return c, c.splitOversized(&replay)
}

// recordEvent applies one event. isInWeight is set if the weight of its bucket is known to include the key.
func (c *counter) recordEvent(entry *logEntry, isInWeight bool) {
	c.eventCount++
	if len(c.leases.tracked) > 0 && entry.previous.getLease() != entry.current.getLease() {
		c.leases.recordRow(c.root, entry.key, entry.previous, -1)
		c.leases.recordRow(c.root, entry.key, entry.current, 1)
	}
	change := entry.getCountChange()
	if change == 0 {
		return
	}
	added := bucketStats{count: change, lastChange: entry.current.revision()}
	if change > 0 && !isInWeight {
		added.weight = 1
	}
	c.applyChange(entry.key, added)
}

func (c *counter) applyChange(key []byte, added bucketStats) {
	changed := c.addToBucket(key, added)
	c.unspilled = append(c.unspilled, countChange{key, added, changed.keys})
	if added.count > 0 {
		c.keyLists.recordCreation(changed.keys, key, added.lastChange)
	}
	if added.weight > 0 && changed.weight == 2*c.limits.bucketWeight {
		c.oversized = append(c.oversized, changed.start)
	}
}

func (c *counter) clearUnspilled() {
	c.cancelEarlyScans()
	clear(c.unspilled)
	c.unspilled = c.unspilled[:0]
}

// getSeparator returns the shortest prefix of upper that is above lower.
func getSeparator(lower, upper []byte) []byte {
	return bytes.Clone(upper[:getCommonLength(lower, upper)+1])
}

// advanceMerge continues a pass over the tree that the collector has requested. A whole pass
// takes time in proportion to the data, so each Commit does a bounded part of it (invariant I9).
func (c *counter) advanceMerge() {
	if c.mergeCursor == nil && !c.needsMerge.Swap(false) {
		return
	}
	// Each bucket costs a map lookup for each tracked lease.
	const lookupsPerBucket = 32
	maxCount := max(c.limits.mergeStepBuckets/(1+len(c.leases.tracked)/lookupsPerBucket), 2)
	first, end := c.root.findBucket(c.mergeCursor)
	buckets := []bucket{first}
	for end != nil && len(buckets) < maxCount {
		var next bucket
		next, end = c.root.findBucket(end)
		buckets = append(buckets, next)
	}
	merged, _ := mergeBuckets(slices.Clone(buckets), c.removedRevision.Load(), c.limits)
	if len(merged) < len(buckets) {
		c.replaceBuckets(keyRange{first.start, end}, merged)
		c.leases.mergeBuckets(c.root, buckets)
	}
	if c.mergeCursor = nil; end != nil {
		// The last bucket may also take in its successors.
		c.mergeCursor = append([]byte{}, merged[len(merged)-1].start...)
	}
}

// mergeBuckets merges adjacent small buckets in place, so that the tree shrinks with the
// data, and reports whether it shrank enough to be worth rebuilding. A bucket
// unchanged since removedRevision has no deleted keys left.
func mergeBuckets(buckets []bucket, removedRevision int64, limits *limits) (merged []bucket, hasShrunk bool) {
	merged = buckets[:0]
	for _, b := range buckets {
		if b.lastChange < removedRevision {
			b.weight = b.count
		}
		if last := len(merged) - 1; last >= 0 && merged[last].weight+b.weight <= limits.bucketWeight/2 {
			merged[last].add(b.bucketStats)
		} else {
			merged = append(merged, b)
		}
	}
	return merged, len(merged) < len(buckets)-len(buckets)/8
}

// noteRemoval follows the removal of all obsolete rows below revision. It runs on the collector.
func (c *counter) noteRemoval(root *countNode, revision int64) {
	c.removedRevision.Store(revision)
	_, hasShrunk := mergeBuckets(root.appendBuckets(nil), revision, c.limits)
	c.needsMerge.Store(hasShrunk)
}

// saveCounts saves the tree of a committed snapshot if Open would replay too
// many events or the collector needs to remove them. It runs on the collector.
func (s *Store) saveCounts(current *snapshot) error {
	c, stats := s.counter, current.stats
	if current.eventCount-c.savedEventCount < s.limits.maxUnsavedEvents && stats.CompactedRevision <= c.savedRevision+1 {
		return nil
	}
	buckets, hasShrunk := mergeBuckets(current.counts.appendBuckets(nil), c.removedRevision.Load(), s.limits)
	c.needsMerge.Store(hasShrunk)
	row := s.database.NewBatch()
	defer row.Close()
	if err := row.Set([]byte{tableBuckets}, encodeBuckets(stats.Revision, buckets), nil); err != nil {
		return err
	}
	c.savedRevision, c.savedEventCount = stats.Revision, current.eventCount
	return s.applyRows(row)
}
