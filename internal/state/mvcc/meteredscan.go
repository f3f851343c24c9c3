package mvcc

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// These are apply rules: changing one needs a new feature version.
const (
	// maxCountedRun is the length from which a run of deleted keys is no longer counted key by key.
	maxCountedRun = 64
	// LongRunCost is the cost of such a run. Its scan skips empty buckets, so it reads at most the two at its ends.
	LongRunCost = 256
	// deletedKeysPerStepKey is the cost of deleted keys that takes the room of one key in a step of a deferred deletion.
	deletedKeysPerStepKey = 8
)

// ScanMetered is Scan at the current revision, and also passes the cost of each run of deleted
// keys to charge: before it visits the key that ends the run, or before it returns.
//
// The cost depends on the log alone, although the count tree and the collector
// do not. It counts the deleted keys whose rows no member may have removed.
func (b *Batch) ScanMetered(query Query, charge func(cost int64), visit func(*mvccpb.KeyValue) bool) error {
	if len(query.End) == 0 {
		return b.Scan(query, visit)
	}
	if err := b.prepareScan(); err != nil {
		return b.store.fail(err)
	}
	visitRow := b.newVersionVisitor(query.KeysOnly, func(key []byte, v version) (bool, error) {
		return visit(v.toKeyValue(key, query.KeysOnly)), nil
	})
	return b.store.fail(b.scanLiveMetered(newKeyRange(query.Key, query.End), getLastEventID(b.stats.Revision), charge, nil, visitRow))
}

// scanLiveMetered is scanLiveAfter with the charge of ScanMetered. visitDeleted may be nil. It gets
// the deleted keys that the scan does not skip, which differ between members, and ends the scan as visit does.
func (b *Batch) scanLiveMetered(
	keys keyRange, through eventID, charge func(cost int64),
	visitDeleted func(cursor *indexCursor, deletedRevision int64) (bool, error), visit func(*indexCursor) (bool, error),
) error {
	// The count tree knows only whole revisions.
	wholeRevision := through.revision
	if through != getLastEventID(wholeRevision) {
		wholeRevision--
	}
	deletions := b.deletions.selectOverlapping(keys, 0, through.revision)
	keptRevision := b.getKeptRevision()
	var runLength, deletedRowCount int64
	skipEmptyBuckets := func(key []byte) ([]byte, bool) {
		if runLength < maxCountedRun {
			// A bucket with a key that counts must be read.
			return b.counts.skipEmptyBuckets(key, min(wholeRevision, keptRevision-1))
		}
		return b.counts.skipEmptyBuckets(key, wholeRevision)
	}
	finishRun := func() {
		if runLength >= maxCountedRun {
			charge(LongRunCost)
		} else if runLength > 0 {
			charge(runLength)
		}
		runLength, deletedRowCount = 0, 0
	}
	var err error
	for start, proceed := skipEmptyBuckets(keys.start); proceed && err == nil; {
		proceed = false
		err = scanHeadsAfter(b.source, keyRange{start, keys.end}, through, func(cursor *indexCursor) (bool, error) {
			b.countWork(1, len(cursor.prefix))
			deletedRevision := deletions.findDeletedRevision(cursor, through)
			if deletedRevision == 0 {
				finishRun()
				return visit(cursor)
			}
			if visitDeleted != nil {
				if continues, err := visitDeleted(cursor, deletedRevision); !continues || err != nil {
					return false, err
				}
			}
			if deletedRevision >= keptRevision {
				runLength++
			}
			if deletedRowCount++; deletedRowCount%maxDeletedRun != 0 {
				return true, nil
			}
			key := decodeKey(cursor.prefix)
			next, found := skipEmptyBuckets(key)
			if found && bytes.Equal(next, key) {
				return true, nil
			}
			start, proceed = next, found
			return false, nil
		})
	}
	finishRun()
	return err
}

// getKeptRevision is getRetainedRevision without what differs between members. It never falls.
func (b *Batch) getKeptRevision() int64 {
	revision := min(b.stats.CompactedRevision, b.retention.durable)
	if len(b.queue) > 0 {
		return min(revision, b.queue[0].revision)
	}
	return revision
}

// findDeletedRevision returns the revision that deleted the key at cursor, or 0 if it is live after event through.
func (l deletionList) findDeletedRevision(cursor *indexCursor, through eventID) int64 {
	if !cursor.header.isLive() {
		return cursor.header.revision()
	}
	if len(l) == 0 {
		return 0
	}
	cursor.keyBuffer = appendKey(cursor.keyBuffer[:0], cursor.prefix)
	if d := l.findCovering(cursor.keyBuffer, cursor.header.getLease(), cursor.header.getEventID(), through); d != nil {
		return d.revision
	}
	return 0
}

// AdvanceDeletionsMetered is AdvanceDeletions, except that the deleted keys between those
// of a range count toward keyLimit too. It returns the part of keyLimit that they used.
func (b *Batch) AdvanceDeletionsMetered(keyLimit int, visit func(*mvccpb.KeyValue) error) (usedCount int, err error) {
	if len(b.queue) == 0 || b.queue[0].lease != 0 {
		return 0, b.AdvanceDeletions(keyLimit, visit)
	}
	var deletedCost int64
	var sameRevisionCount int
	getKeyLimit := func() int { return keyLimit - int(deletedCost/deletedKeysPerStepKey) }
	err = b.advanceDeletions(getKeyLimit, func(d deletion, visitKey func([]byte, *indexCursor) (bool, error)) error {
		// The count tree cannot skip what earlier operations of d's transaction have deleted. So every
		// member reads all of those keys, and the step may end among them.
		visitDeleted := func(cursor *indexCursor, deletedRevision int64) (bool, error) {
			if deletedRevision == d.revision {
				if sameRevisionCount++; sameRevisionCount%deletedKeysPerStepKey == 0 {
					return visitKey(decodeKey(cursor.prefix), nil)
				}
			}
			return true, nil
		}
		return b.scanLiveMetered(d.keys, b.findEventBefore(d), func(cost int64) { deletedCost += cost }, visitDeleted, func(cursor *indexCursor) (bool, error) {
			return visitKey(decodeKey(cursor.prefix), cursor)
		})
	}, visit)
	return keyLimit - getKeyLimit() + sameRevisionCount/deletedKeysPerStepKey, err
}
