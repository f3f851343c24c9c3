package mvcc

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

var errAbandonedBatch = errors.New("a batch that changed keys was closed without Commit")

// Batch is the writer: a Reader that sees its own writes. It holds any number
// of transactions, each of which takes one revision if it changes a key.
// There is no rollback.
//
// A batch spills its rows to Pebble early when they grow large or a scan needs
// them. They stay invisible because their revisions are above the committed
// one, which only Commit advances, atomically with the metadata. After a crash
// Open removes them.
type Batch struct {
	reader
	*writeBuffers
	// metadata is separate from rows because Open cannot undo its spill.
	metadata *pebble.Batch
	// idleMetadataIterator is left from the last scan of metadata, or is nil.
	idleMetadataIterator *pebble.Iterator
	// hasSpilledMetadata is set from spillMetadata until Commit.
	hasSpilledMetadata bool
	eventBuffer
	// subrevision is the number of changes in the open transaction.
	subrevision uint32
	isClosed    bool
	isCommitted bool
	// detachments holds what DetachKey has removed from each lease.
	detachments map[int64]detachedSpan
	// pipeline is set during a range deletion.
	pipeline *spillPipeline
	// queue is what deletions becomes at Commit, once lateTombstones have their rows.
	queue deletionList
	// lateRows and lateTombstones hold what AdvanceDeletions has written.
	lateRows       pebble.Batch
	lateTombstones []keyVersion
	// observeSize is the argument of ObserveSizes, or nil.
	observeSize func(key []byte, change SizeChange)
}

var _ Reader = (*Batch)(nil)

// writeBuffers holds what has not been spilled. Batches reuse it.
type writeBuffers struct {
	rows *pebble.Batch
	// committedRows belongs to the last insertion. Each insertion swaps it with rows.
	committedRows *pebble.Batch
	// pending holds the newest unspilled version of each changed key.
	pending        []keyVersion
	pendingIndexes map[string]int
	chunk          []byte
	lastEvent      eventID
	rowKey         []byte
	previousBuffer ReadBuffer
	work           WriterWork
	hiddenRows     hiddenRows
	gaps           *gapSet
}

type keyVersion struct {
	key []byte
	version
}

// NewBatch begins a batch. It blocks while another batch is open.
func (s *Store) NewBatch() (*Batch, error) {
	if s.options.ReadOnly {
		return nil, pebble.ErrReadOnly
	}
	s.writerMutex.Lock()
	current, err := s.acquireSnapshot()
	if err != nil {
		s.writerMutex.Unlock()
		return nil, err
	}
	defer current.release()
	b := &Batch{writeBuffers: &s.writeBuffers, queue: current.deletions}
	b.reader = reader{store: s, source: writerSource{s.newWaitingSource(s.database), b}, committedState: current.committedState, counts: current.counts, batch: b}
	b.helpers, b.copyTaskBytes = newHelperPool(&s.options), s.limits.copyTaskBytes
	b.resetMetadata()
	return b, nil
}

// Put writes a version of key and returns the previous one, or nil. Without
// withPreviousValue, the result has no value and is valid only until the next Put.
// The batch aliases key and value, so the caller must not modify them.
func (b *Batch) Put(key, value []byte, lease int64, withPreviousValue bool) (*mvccpb.KeyValue, error) {
	previous, err := b.getVersion(key, b.stats.Revision, !withPreviousValue, nil)
	if err == nil {
		err = b.writeVersion(key, version{number: previous.number + 1, lease: lease, value: value, valueSize: uint32(len(value))}, previous)
	}
	if err != nil {
		return nil, b.store.fail(err)
	}
	if withPreviousValue {
		return previous.toKeyValue(key, false), nil
	}
	return b.previousBuffer.convertVersion(key, &previous, true), nil
}

// DeleteRange deletes the keys that key and end select, as in Query, and
// returns their number. visit, if not nil, receives each deleted version in
// key order; it may write metadata, but must not read keys. The caller must not
// modify key afterwards.
func (b *Batch) DeleteRange(key, end []byte, withValues bool, visit func(*mvccpb.KeyValue)) (int64, error) {
	if len(end) > 0 {
		b.pipeline = &spillPipeline{store: b.store}
	}
	var count int64
	err := b.scanVersions(key, end, b.stats.Revision, !withValues, func(key []byte, previous version) (bool, error) {
		count++
		if visit != nil {
			visit(previous.toKeyValue(key, !withValues))
		}
		return true, b.writeVersion(key, version{}, previous)
	})
	if b.pipeline != nil {
		// The last spill leaves no change pending, because pendingIndexes lacks them.
		if err = errors.Join(err, b.pipeline.wait()); err == nil {
			err = b.spill()
		}
		b.pipeline = nil
	}
	return count, b.store.fail(err)
}

// EndTransaction makes the next change start a new revision, and returns the
// current revision. Stats().Revision rises at a transaction's first change.
func (b *Batch) EndTransaction() int64 {
	b.subrevision = 0
	return b.stats.Revision
}

// allocateEvents reserves count event IDs in the open transaction, and returns the first.
func (b *Batch) allocateEvents(count uint32) eventID {
	if b.subrevision == 0 {
		b.stats.Revision++
	}
	b.subrevision += count
	return eventID{b.stats.Revision, b.subrevision - count}
}

// writeVersion assigns the revisions of current and records the change.
func (b *Batch) writeVersion(key []byte, current, previous version) error {
	id := b.allocateEvents(1)
	current.revision, current.subrevision, current.createRevision = id.revision, id.subrevision, id.revision
	if previous.isLive() {
		current.createRevision = previous.createRevision
	}

	b.rowKey = appendRowPrefix(b.rowKey[:0], key)
	if !previous.isLive() {
		b.gaps.noteInsertion(b.rowKey)
	}
	headerStart := len(b.rowKey)
	b.rowKey = appendHeader(b.rowKey, &current)
	if err := b.rows.Set(b.rowKey, current.value, nil); err != nil {
		return err
	}
	b.countWork(1, len(key)+len(current.value))
	headerEnd := len(b.rowKey)
	if previous.isLive() {
		b.rowKey = appendHeader(b.rowKey, &previous)
	}
	entry := logEntry{key: key, current: b.rowKey[headerStart:headerEnd], previous: b.rowKey[headerEnd:]}
	if len(b.chunk) == 0 {
		b.chunk = appendInteger(b.chunk, b.getBaseHistoryBytes())
	}
	b.chunk = appendLogEntry(b.chunk, entry)
	b.lastEvent = current.getEventID()

	// A key with an uncompacted tombstone is in its bucket's weight, so a lock that is reacquired causes no split.
	counter, oversizedCount := b.store.counter, len(b.store.counter.oversized)
	if counter.recordEvent(&entry, previous.revision > max(b.stats.CompactedRevision, 0)); len(counter.oversized) > oversizedCount {
		b.startEarlyScan(counter.oversized[oversizedCount])
	}
	b.updateStats(key, &current, &previous)
	if b.pipeline == nil {
		b.setPending(key, current)
	} else {
		b.pending = append(b.pending, keyVersion{key, current})
	}
	b.recordEvent(key, &current, &previous)

	if isFull := b.rows.Len() >= b.store.limits.spillBytes; isFull && b.pipeline != nil {
		return b.spillInBackground()
	} else if isFull {
		return b.startSpill()
	} else if len(b.chunk) >= b.store.limits.chunkBytes {
		return b.finishChunk()
	}
	return nil
}

func (b *Batch) updateStats(key []byte, current, previous *version) {
	if previous.isLive() {
		b.stats.KeyCount--
		b.stats.LiveBytes -= int64(len(key)) + int64(previous.valueSize)
	}
	if current.isLive() {
		b.stats.KeyCount++
		b.stats.LiveBytes += int64(len(key)) + int64(current.valueSize)
	}
	historyBytes := getHistoryBytes(key, current, previous)
	b.stats.HistoryBytes += historyBytes
	b.stats.TotalHistoryBytes += historyBytes
	b.reportSize(key, current, previous)
}

func (w *writeBuffers) findPending(key []byte) (version, bool) {
	if index, found := w.pendingIndexes[string(key)]; found {
		return w.pending[index].version, true
	}
	return version{}, false
}

func (w *writeBuffers) setPending(key []byte, current version) {
	if index, found := w.pendingIndexes[string(key)]; found {
		w.pending[index].version = current
		return
	}
	// Keys are immutable, so the map can alias them.
	w.pendingIndexes[unsafe.String(unsafe.SliceData(key), len(key))] = len(w.pending)
	w.pending = append(w.pending, keyVersion{key, current})
}

func (w *writeBuffers) finishChunk() error {
	if len(w.chunk) == 0 {
		return nil
	}
	err := w.rows.Set(formatChunkKey(w.lastEvent.revision, w.lastEvent.subrevision), w.chunk, nil)
	w.chunk = w.chunk[:0]
	return err
}

// spill applies the buffered rows, together with their events, to Pebble.
func (b *Batch) spill() error {
	if err := b.finishChunk(); err != nil || b.rows.Empty() {
		return err
	}
	err := b.store.applyRows(b.rows)
	// Pebble panics on a second use of the rows, and a caller may continue until Commit fails.
	b.rows.Reset()
	if err != nil {
		return err
	}
	b.releasePending()
	return nil
}

// startSpill is spill, except that the rows are inserted on another goroutine.
func (b *Batch) startSpill() error {
	if err := b.splitEarly(); err != nil {
		return err
	}
	size, err := b.startInsertingRows(false)
	if err != nil {
		return err
	}
	b.source = writerSource{b.store.newWaitingSource(b.store.database), b}
	return b.store.paceWrites(size)
}

// splitEarly splits the oversized buckets, if that needs no spill.
func (b *Batch) splitEarly() error {
	if len(b.store.counter.oversized) == 0 || !b.canSplitBeforeSpill() {
		return nil
	}
	return b.store.counter.splitBeforeSpill(&b.reader)
}

// startInsertingRows passes the buffered rows to a new insertion, and returns their size.
func (b *Batch) startInsertingRows(needsSnapshot bool) (size int, err error) {
	if err := errors.Join(b.finishChunk(), b.store.waitForInsertion()); err != nil {
		return 0, err
	}
	size, b.rows, b.committedRows = b.rows.Len(), b.committedRows, b.rows
	b.store.insertInBackground(b.committedRows, needsSnapshot)
	b.releasePending()
	return size, nil
}

// releasePending moves the pending changes to the head cache. Their rows must
// be in Pebble or in the last insertion.
func (b *Batch) releasePending() {
	b.updatePendingHeads()
	b.finishEventCopies()
	for index := range b.pending {
		delete(b.pendingIndexes, string(b.pending[index].key))
	}
	clear(b.pending)
	b.pending = b.pending[:0]
	b.store.counter.clearUnspilled()
	b.counts = b.store.counter.shareRoot()
}

// spillInBackground hands the buffers to the pipeline, and continues with new ones.
func (b *Batch) spillInBackground() error {
	if err := b.finishChunk(); err != nil {
		return err
	}
	rows, changes := b.rows, b.pending
	b.rows, b.pending = b.store.newRowBatch(), make([]keyVersion, 0, len(changes))
	b.store.counter.clearUnspilled()
	b.counts = b.store.counter.shareRoot()
	return b.pipeline.submit(rows, changes)
}

// Compact makes revisions below revision unreadable. It returns ErrCompacted
// or ErrFutureRevision as etcd does. Their rows are removed later.
func (b *Batch) Compact(revision int64) error {
	if revision <= b.stats.CompactedRevision {
		return ErrCompacted
	} else if revision > b.stats.Revision {
		return ErrFutureRevision
	}
	if err := b.spill(); err != nil {
		return b.store.fail(err)
	}
	compactedBytes, err := readTotalHistoryBytes(b.source, revision, b.getBaseHistoryBytes())
	deferredBytes, deferredErr := b.compactDeferredHistory(revision)
	if err := errors.Join(err, deferredErr); err != nil {
		return b.store.fail(err)
	}
	b.stats.CompactedRevision, b.stats.HistoryBytes = revision, b.getBaseHistoryBytes()-compactedBytes+deferredBytes
	return nil
}

// SetMetadata writes a record of the layer above. It copies key and value.
func (b *Batch) SetMetadata(key, value []byte) {
	b.countWork(1, len(key)+len(value))
	key = formatMetadataKey(key)
	b.gaps.noteInsertion(key)
	b.finishMetadataWrite(b.metadata.Set(key, value, nil))
}

// DeleteMetadata deletes a record of the layer above, if it exists.
func (b *Batch) DeleteMetadata(key []byte) {
	b.countWork(1, len(key))
	b.finishMetadataWrite(b.metadata.Delete(formatMetadataKey(key), nil))
}

// Commit publishes the batch to readers, closes it, and returns its events in
// order. The batch is durable after the next Flush.
func (b *Batch) Commit() ([]Event, error) {
	defer b.Close()
	if err := b.store.fail(b.commit()); err != nil {
		return nil, err
	}
	b.isCommitted = true
	events := b.takeEvents()
	b.store.prefetchPrevious(events)
	return events, nil
}

func (b *Batch) commit() error {
	store, counter := b.store, b.store.counter
	b.addSurveyedGaps()
	b.findAttachmentGaps()
	b.closeMetadataIterator()
	if err := store.Err(); err != nil {
		return err
	}
	if err := b.splitEarly(); err != nil {
		return err
	}
	if len(counter.oversized) > 0 {
		if err := b.spill(); err != nil {
			return err
		}
		if err := counter.splitOversized(&b.reader); err != nil {
			return err
		}
	}
	counter.advanceMerge()
	store.heads.keyCount.Store(b.stats.KeyCount)
	b.deletions = b.queue
	if err := errors.Join(b.rows.Apply(&b.lateRows, nil), b.rows.Apply(b.metadata, nil), b.rows.Set([]byte{tableState}, encodeState(b.committedState), nil)); err != nil {
		return err
	}
	size, err := b.startInsertingRows(true)
	if err != nil {
		return err
	}
	b.hasSpilledMetadata = false
	store.updateHeads(b.lateTombstones)
	store.publish(b.committedState)
	if err := store.paceWrites(size); err != nil {
		return err
	}
	return store.scheduleMaintenance(len(b.events) + b.droppedCount + len(b.lateTombstones))
}

// Close ends the batch, and does nothing after Commit. Abandoning changes to
// keys fails the store; reopening it discards them.
func (b *Batch) Close() {
	if b.isClosed {
		return
	}
	if b.isClosed = true; !b.isCommitted {
		b.gaps.clear() // They may rest on its changes.
	}
	if b.hasSpilledMetadata || b.stats.Revision != b.store.Revision() {
		_ = b.store.fail(errAbandonedBatch) // The failure is reported through Err.
	}
	b.store.counter.cancelEarlyScans()
	b.finishEventCopies()
	b.closeMetadataIterator()
	_ = b.metadata.Close() // It fails only if the batch is already closed.
	b.store.writerMutex.Unlock()
}
