package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxDeletedRun is the number of consecutive deleted keys after which a scan
// asks the count tree whether it can skip ahead.
const maxDeletedRun = 64

// maxCachedScanKeys is the number of keys after which a scan bypasses the
// cache, so that it does not evict the values of point reads.
const maxCachedScanKeys = 128

// reader implements Reader. Rows above stats.Revision may exist in source,
// and every read ignores them.
type reader struct {
	store          *Store
	source         rowSource
	metadataSource rowSource
	committedState
	counts *countNode
	// batch is set if the reader belongs to the writer.
	batch *Batch
}

// Stats implements Reader.
func (r *reader) Stats() Stats { return r.stats }

// CheckRevision implements Reader.
func (r *reader) CheckRevision(revision int64) error {
	_, err := r.resolveRevision(revision)
	return err
}

func (r *reader) resolveRevision(revision int64) (int64, error) {
	switch {
	case revision <= 0:
		return r.stats.Revision, nil
	case revision > r.stats.Revision:
		return 0, ErrFutureRevision
	case revision < r.stats.CompactedRevision:
		return 0, ErrCompacted
	default:
		return revision, nil
	}
}

// prepareScan makes the writer's pending rows visible in source and counts.
func (r *reader) prepareScan() error {
	if r.batch == nil {
		return nil
	}
	if err := r.batch.spill(); err != nil || len(r.store.counter.oversized) == 0 {
		return err
	}
	// A count scans two buckets, so they must not have grown with the batch.
	err := r.store.counter.splitOversized(r)
	r.counts = r.store.counter.shareRoot()
	return err
}

// getVersion returns the version of key at revision, which may not be live.
// valueBuffer is as in Store.loadHead.
func (r *reader) getVersion(key []byte, revision int64, keysOnly bool, valueBuffer []byte) (version, error) {
	if r.batch != nil {
		r.countWork(1, len(key))
		if pending, found := r.batch.findPending(key); found && pending.revision <= revision {
			return pending, nil
		} else if found {
			if err := r.batch.spill(); err != nil {
				return version{}, err
			}
		}
	}
	// Only a read of the latest revision is likely to need the head's value.
	newest, err := r.store.loadHead(key, keysOnly || revision < r.stats.Revision, valueBuffer)
	stored := newest.version
	if err == nil && (newest.validFrom > revision || (!keysOnly && !newest.hasValue())) {
		if newest.validFrom <= revision {
			err = r.store.fetchAtLocation(&stored, r.source)
		}
		if err == nil && (newest.validFrom > revision || !stored.hasValue()) {
			stored, err = r.store.findVersion(r.source, key, revision, keysOnly)
		}
		if err == nil && newest.validFrom <= revision && revision == r.stats.Revision {
			// loadHead of a partial store leaves the value to this reader. Uncached, a hot key would cost a lookup for each read.
			r.store.heads.complete(r.store.heads.computeFingerprint(key), &stored)
		}
	}
	r.countWork(0, len(stored.value))
	return r.deletions.resolveVersion(key, stored, revision), err
}

// Get implements Reader.
func (r *reader) Get(key []byte, keysOnly bool) (*mvccpb.KeyValue, error) {
	return r.GetInto(nil, key, keysOnly)
}

// GetInto implements Reader.
func (r *reader) GetInto(buffer *ReadBuffer, key []byte, keysOnly bool) (*mvccpb.KeyValue, error) {
	found, err := r.getVersion(key, r.stats.Revision, keysOnly, buffer.getValueBuffer())
	if err != nil {
		return nil, r.store.fail(err)
	}
	return buffer.convertVersion(key, &found, keysOnly), nil
}

// scanLive visits the rows that are live at revision until visit returns false.
func (r *reader) scanLive(keys keyRange, revision int64, visit func(*indexCursor) (bool, error)) error {
	return r.scanLiveAfter(keys, getLastEventID(revision), visit)
}

// scanLiveAfter is scanLive for the state after event through.
func (r *reader) scanLiveAfter(keys keyRange, through eventID, visit func(*indexCursor) (bool, error)) error {
	// The count tree knows only whole revisions.
	revision := through.revision
	if through != getLastEventID(revision) {
		revision--
	}
	deletions := r.deletions.selectOverlapping(keys, 0, through.revision)
	start, proceed := r.counts.skipEmptyBuckets(keys.start, revision)
	for proceed {
		proceed = false
		deletedRun := 0
		err := scanHeadsAfter(r.source, keyRange{start, keys.end}, through, func(cursor *indexCursor) (bool, error) {
			r.countWork(1, len(cursor.prefix))
			if deletions.isRowLiveAfter(cursor, through) {
				deletedRun = 0
				return visit(cursor)
			}
			if deletedRun++; deletedRun%maxDeletedRun != 0 {
				return true, nil
			}
			key := decodeKey(cursor.prefix)
			next, found := r.counts.skipEmptyBuckets(key, revision)
			if found && bytes.Equal(next, key) {
				return true, nil
			}
			start, proceed = next, found
			return false, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// scanVersions is scanLive with decoded keys and versions.
func (r *reader) scanVersions(key, end []byte, revision int64, keysOnly bool, visit func(key []byte, v version) (bool, error)) error {
	if len(end) == 0 {
		found, err := r.getVersion(key, revision, keysOnly, nil)
		if err == nil && found.isLive() {
			_, err = visit(key, found)
		}
		return err
	}
	if err := r.prepareScan(); err != nil {
		return err
	}
	return r.scanRange(newKeyRange(key, end), revision, keysOnly, visit)
}

func (r *reader) scanRange(keys keyRange, revision int64, keysOnly bool, visit func(key []byte, v version) (bool, error)) error {
	if live, isListed, err := r.listLiveKeys(keys, revision); err != nil {
		return err
	} else if isListed {
		return r.visitListedKeys(live, keysOnly, visit)
	}
	return r.scanLive(keys, revision, r.newVersionVisitor(keysOnly, visit))
}

// newVersionVisitor returns a visitor for one scanLive that decodes each row for visit.
func (r *reader) newVersionVisitor(keysOnly bool, visit func(key []byte, v version) (bool, error)) func(*indexCursor) (bool, error) {
	visitedCount := 0
	return func(cursor *indexCursor) (bool, error) {
		key := decodeKey(cursor.prefix)
		found, err := cursor.readVersion()
		switch visitedCount++; {
		case err != nil || keysOnly:
		case visitedCount <= maxCachedScanKeys:
			err = r.store.loadValueThroughCache(cursor, key, &found)
		default:
			err = cursor.loadValue(r.store.blobs, &found)
		}
		if err != nil {
			return false, err
		}
		r.countWork(0, len(found.value))
		return visit(key, found)
	}
}

// Scan implements Reader.
func (r *reader) Scan(query Query, visit func(*mvccpb.KeyValue) bool) error {
	revision, err := r.resolveRevision(query.Revision)
	if err != nil {
		return err
	}
	return r.store.fail(r.scanVersions(query.Key, query.End, revision, query.KeysOnly, func(key []byte, v version) (bool, error) {
		return visit(v.toKeyValue(key, query.KeysOnly)), nil
	}))
}

// ScanAndCount implements Reader.
func (r *reader) ScanAndCount(query Query, visit func(*mvccpb.KeyValue) bool) (count int64, err error) {
	revision, err := r.resolveRevision(query.Revision)
	if err != nil {
		return 0, err
	}
	visitVersion := func(key []byte, v version) (bool, error) { return visit(v.toKeyValue(key, query.KeysOnly)), nil }
	keys := newKeyRange(query.Key, query.End)
	if live, isListed, err := r.listLiveKeys(keys, revision); err != nil {
		return 0, r.store.fail(err)
	} else if isListed {
		return int64(len(live)), r.store.fail(r.visitListedKeys(live, query.KeysOnly, visitVersion))
	}
	visitRow, isVisiting, skippedCount := r.newVersionVisitor(query.KeysOnly, visitVersion), true, 0
	if err = r.prepareScan(); err == nil {
		err = r.scanLive(keys, revision, func(cursor *indexCursor) (_ bool, err error) {
			if count++; isVisiting {
				isVisiting, err = visitRow(cursor)
			} else {
				skippedCount++
			}
			return skippedCount < r.store.limits.maxSkippedKeys, err
		})
	}
	if err == nil && skippedCount == r.store.limits.maxSkippedKeys {
		return r.Count(query)
	}
	return count, r.store.fail(err)
}

// Count implements Reader.
func (r *reader) Count(query Query) (count int64, err error) {
	revision, err := r.resolveRevision(query.Revision)
	if err != nil {
		return 0, err
	}
	if len(query.End) == 0 {
		var found version
		if found, err = r.getVersion(query.Key, revision, true, nil); found.isLive() {
			count = 1
		}
	} else if err = r.prepareScan(); err == nil {
		count, err = r.countKeys(newKeyRange(query.Key, query.End), revision)
	}
	return count, r.store.fail(err)
}

func formatMetadataKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), tableMetadata), key...)
}

// GetMetadata implements Reader.
func (r *reader) GetMetadata(key []byte) (value []byte, found bool, err error) {
	value, found, err = readRow(r.metadataSource, formatMetadataKey(key))
	r.countWork(1, len(key)+len(value))
	return value, found, r.store.fail(err)
}

// ScanMetadata implements Reader.
func (r *reader) ScanMetadata(start, end []byte, visit func(key, value []byte) bool) error {
	return r.store.fail(r.scanMetadata(keyRange{start, end}, visit))
}

// ScanMetadataKeys is ScanMetadata, except that it reads no values.
func (r *reader) ScanMetadataKeys(start, end []byte, visit func(key []byte) bool) error {
	return r.store.fail(r.scanMetadataRows(keyRange{start, end}, true, func(key, _ []byte) bool { return visit(key) }))
}

func (r *reader) scanMetadata(keys keyRange, visit func(key, value []byte) bool) error {
	return r.scanMetadataRows(keys, false, visit)
}

func (r *reader) scanMetadataRows(keys keyRange, keysOnly bool, visit func(key, value []byte) bool) (err error) {
	if keys.isEmpty() {
		return nil
	}
	bounds := pebble.IterOptions{LowerBound: formatMetadataKey(keys.start), UpperBound: []byte{tableMetadata + 1}}
	if keys.end != nil {
		bounds.UpperBound = formatMetadataKey(keys.end)
	}
	source := r.metadataSource
	iterator, err := r.openMetadataIterator(&bounds)
	if err != nil {
		return err
	}
	defer r.releaseMetadataIterator(iterator, source, &err)
	gaps := r.batch.newGapScan(iterator, &bounds)
	for valid := gaps.seekFirst(iterator); valid; valid = gaps.finishStep(iterator.Next()) {
		var value []byte
		if !keysOnly {
			value, err = iterator.ValueAndErr()
		}
		r.countWork(1, len(iterator.Key())+len(value))
		if err != nil || !visit(iterator.Key()[1:], value) {
			return err
		}
	}
	return nil
}
