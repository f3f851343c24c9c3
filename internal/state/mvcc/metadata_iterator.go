package mvcc

import "github.com/cockroachdb/pebble/v2"

// openMetadataIterator reuses the iterator of a batch's previous scan. That keeps its
// tables and blocks open, which makes a series of short scans in key order much cheaper.
func (r *reader) openMetadataIterator(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	if r.batch == nil || r.batch.idleMetadataIterator == nil {
		return r.metadataSource.NewIter(bounds)
	}
	iterator := r.batch.idleMetadataIterator
	r.batch.idleMetadataIterator = nil
	iterator.SetOptions(bounds) // Unlike SetBounds, it also shows the batch's later writes.
	return iterator, nil
}

// releaseMetadataIterator ends a scan of source, which a spill may have replaced meanwhile.
func (r *reader) releaseMetadataIterator(iterator *pebble.Iterator, source rowSource, err *error) {
	// An idle iterator would keep reading the removed rows that a flush has dropped.
	if r.batch != nil && !r.store.noteHiddenRows(iterator) && r.batch.idleMetadataIterator == nil && source == r.batch.metadataSource && iterator.Error() == nil {
		r.batch.idleMetadataIterator = iterator
		return
	}
	closeIterator(iterator, err)
}

func (b *Batch) closeMetadataIterator() {
	if b.idleMetadataIterator != nil {
		_ = b.store.fail(b.idleMetadataIterator.Close()) // Commit returns the failure.
		b.idleMetadataIterator = nil
	}
}
