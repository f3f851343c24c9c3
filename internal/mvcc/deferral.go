package mvcc

import (
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxPendingDeletions bounds the range tombstones that a read checks. It affects
// Stats, so it must never change.
const maxPendingDeletions = 32

// DeferDeleteRange deletes the keys that key and end select, as in Query, with a
// range tombstone, and returns their number. Its cost does not depend on that
// number, except for one update of the count tree for each bucket. Reads see the
// same as after DeleteRange, but Commit returns one range event, and the byte
// figures of Stats change only in AdvanceDeletions.
//
// It does nothing and returns zero if fewer than minCount keys are selected, if
// the open transaction has changed one, or if too many deletions are pending.
// The caller must not modify key or end afterwards.
func (b *Batch) DeferDeleteRange(key, end []byte, minCount int64) (int64, error) {
	if len(end) == 0 || len(b.queue) >= maxPendingDeletions {
		return 0, nil
	}
	keys := newKeyRange(key, end)
	first, _ := b.store.counter.root.findBucket(key)
	if keys.isEmpty() || b.store.counter.root.sumBuckets(keyRange{first.start, keys.end}).count < minCount || b.hasChangedInTransaction(keys) {
		return 0, nil
	}
	// The spill also ends the open chunk, so the deletion's chunks will sort between whole chunks.
	if err := b.spill(); err != nil {
		return 0, b.store.fail(err)
	}
	count, err := b.countKeys(keys, b.stats.Revision)
	if err != nil || count < max(minCount, 1) {
		return 0, b.store.fail(err)
	}
	previousRevision := b.stats.Revision
	added := deletion{keys: keys, eventID: b.allocateEvents(uint32(count)), baseHistoryBytes: b.getBaseHistoryBytes()}
	if err := b.clearCounts(keys, previousRevision); err != nil {
		return 0, b.store.fail(err)
	}
	b.store.counter.eventCount += int(count)
	b.stats.KeyCount -= count
	b.deletions, b.queue = append(slices.Clip(b.deletions), added), append(slices.Clip(b.queue), added)
	b.events = append(b.events, Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: key, ModRevision: added.revision}, RangeEnd: end})
	return count, nil
}

func (b *Batch) hasChangedInTransaction(keys keyRange) bool {
	for index := len(b.events) - 1; b.subrevision > 0 && index >= 0 && b.events[index].Kv.ModRevision == b.stats.Revision; index-- {
		if event := &b.events[index]; !keys.intersect(newKeyRange(event.Kv.Key, event.RangeEnd)).isEmpty() {
			return true
		}
	}
	return b.hasDroppedChange(keys)
}

// clearCounts removes from the count tree the keys that are live at revision.
func (b *Batch) clearCounts(keys keyRange, revision int64) error {
	tree, edges := &b.store.counter.countTree, []keyRange{keys}
	if inner, found := findWholeBuckets(b.counts, keys); found {
		tree.root = tree.clearBuckets(tree.root, inner, b.stats.Revision)
		if edges[0].end = inner.start; keys.end != nil {
			edges = append(edges, keyRange{inner.end, keys.end})
		}
	}
	for _, edge := range edges {
		if err := b.scanLive(edge, revision, func(cursor *indexCursor) (bool, error) {
			tree.addToBucket(decodeKey(cursor.prefix), bucketStats{count: -1, lastChange: b.stats.Revision})
			return true, nil
		}); err != nil {
			return err
		}
	}
	b.counts = tree.shareRoot()
	return nil
}
