package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxPendingDeletions is the number of tombstones from which DeleteRangeDeferredV2
// declines. It affects Stats, so it must never change.
const maxPendingDeletions = 32

// DeleteRangeDeferredV2 is DeleteRangeDeferred under the rules of feature version 2. It also
// does nothing if the open transaction has changed a selected key, or if too many
// deletions are pending.
func (b *Batch) DeleteRangeDeferredV2(key, end []byte, minCount int64) (int64, error) {
	if len(end) == 0 || len(b.queue) >= maxPendingDeletions || !b.mayHaveKeys(newKeyRange(key, end), minCount) ||
		b.hasChangedInTransaction(newKeyRange(key, end)) {
		return 0, nil
	}
	return b.DeleteRangeDeferred(key, end, minCount)
}

// mayHaveKeys is true if keys has at least minCount live keys, and false for most ranges that have far fewer.
func (b *Batch) mayHaveKeys(keys keyRange, minCount int64) bool {
	first, _ := b.store.counter.root.findBucket(keys.start)
	return !keys.isEmpty() && b.store.counter.root.sumBuckets(keyRange{first.start, keys.end}).count >= minCount
}

// DeleteRangeDeferred deletes the keys that key and end select, as in Query, with a
// range tombstone, and returns their number. Its cost does not depend on that
// number, except for one update of the count tree for each bucket. Reads see the
// same as after DeleteRange, but Commit returns one range event, and the byte
// figures of Stats change only in AdvanceDeletions.
//
// It does nothing and returns zero if end is empty, or fewer than minCount keys are
// selected.
func (b *Batch) DeleteRangeDeferred(key, end []byte, minCount int64) (int64, error) {
	keys := newKeyRange(key, end)
	if len(end) == 0 || !b.mayHaveKeys(keys, minCount) {
		return 0, nil
	}
	// The spill also ends the open chunk, so the deletion's chunks will sort between whole chunks.
	if err := b.prepareScan(); err != nil {
		return 0, b.store.fail(err)
	}
	count, err := b.countKeys(keys, b.stats.Revision)
	if err != nil || count < max(minCount, 1) {
		return 0, b.store.fail(err)
	}
	previousRevision := b.stats.Revision
	added := deletion{keys: newKeyRange(bytes.Clone(key), bytes.Clone(end)), eventID: b.allocateEvents(uint32(count))}
	if err := b.clearCounts(keys, previousRevision); err != nil {
		return 0, b.store.fail(err)
	}
	b.addDeletion(added, count, key, end)
	return count, nil
}

// DeleteLeaseDeferred is DeleteRangeDeferred for the keys that have lease, which need
// not be adjacent. It must be the only change of its transaction.
func (b *Batch) DeleteLeaseDeferred(lease int64) (int64, error) {
	counter := b.store.counter
	if err := errors.Join(b.prepareScan(), counter.leases.track(&b.reader, lease)); err != nil {
		return 0, b.store.fail(err)
	}
	var count int64
	for start, bucketCount := range counter.leases.tracked[lease] {
		counter.addToBucket([]byte(start), bucketStats{count: -bucketCount, lastChange: b.stats.Revision + 1})
		count += bucketCount
	}
	if clear(counter.leases.tracked[lease]); count == 0 {
		return 0, nil
	}
	b.counts = counter.shareRoot()
	keys, err := b.findAttachedRange(lease)
	if err != nil {
		return 0, b.store.fail(err)
	}
	b.addDeletion(deletion{keys: keys, lease: lease, eventID: b.allocateEvents(uint32(count))}, count, keys.start, keys.end)
	return count, nil
}

// findAttachedRange returns the smallest range with all attachments of lease, which must have one.
func (b *Batch) findAttachedRange(lease int64) (keys keyRange, err error) {
	records := getAttachmentRange(lease, keyRange{})
	bounds := pebble.IterOptions{LowerBound: formatMetadataKey(records.start), UpperBound: formatMetadataKey(records.end)}
	bounds.UpperBound = b.gaps.skipBackward(bounds.UpperBound, bounds.LowerBound)
	iterator, err := b.metadataSource.NewIter(&bounds)
	if err != nil {
		return keys, err
	}
	defer closeIterator(iterator, &err)
	if !iterator.Last() {
		return keys, fmt.Errorf("lease %x has keys, but no attachment", lease)
	}
	keys.end = getSuccessor(iterator.Key()[1+attachmentKeyOffset:])
	err = b.scanAttachments(lease, keyRange{}, func(key []byte) (bool, error) {
		keys.start = bytes.Clone(key)
		return false, nil
	})
	// This scan finds nothing, but records the removed attachments that the backward step passed as a gap.
	return keys, errors.Join(err, b.scanAttachments(lease, keyRange{start: keys.end}, func([]byte) (bool, error) { return false, nil }))
}

// addDeletion queues a tombstone for count keys, and emits its range event from key to end.
func (b *Batch) addDeletion(added deletion, count int64, key, end []byte) {
	added.baseHistoryBytes = b.getBaseHistoryBytes()
	b.store.counter.eventCount += int(count)
	b.stats.KeyCount -= count
	b.deletions, b.queue = append(slices.Clip(b.deletions), added), append(slices.Clip(b.queue), added)
	b.appendEvent(Event{
		Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: key, ModRevision: added.revision}, RangeEnd: end,
		previous: version{subrevision: added.subrevision, lease: added.lease},
	})
}

func (b *Batch) hasChangedInTransaction(keys keyRange) bool {
	b.finishEventCopies()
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
		b.store.counter.leases.clearBuckets(tree.root, inner)
		tree.root = tree.clearBuckets(tree.root, inner, b.stats.Revision)
		if edges[0].end = inner.start; keys.end != nil {
			edges = append(edges, keyRange{inner.end, keys.end})
		}
	}
	for _, edge := range edges {
		if err := b.scanLive(edge, revision, func(cursor *indexCursor) (bool, error) {
			key := decodeKey(cursor.prefix)
			tree.addToBucket(key, bucketStats{count: -1, lastChange: b.stats.Revision})
			b.store.counter.leases.recordRow(tree.root, key, cursor.header, -1)
			return true, nil
		}); err != nil {
			return err
		}
	}
	b.counts = tree.shareRoot()
	return nil
}
