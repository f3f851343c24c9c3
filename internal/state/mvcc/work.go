package mvcc

// WriterWork is what all batches have done since Open. It differs between
// members, so it serves to measure apply, and never to decide it.
type WriterWork struct {
	// RowCount counts the rows and records that were read or written.
	RowCount int64
	// ByteCount counts their keys, and the values that were read or written.
	ByteCount int64
	// HiddenRowCount counts the removed rows and their tombstones that Pebble stepped over, if a scan met many.
	HiddenRowCount int64
}

// GetWriterWork waits for the open batch to end.
func (s *Store) GetWriterWork() WriterWork {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writeBuffers.work
}

// countWork records rowCount rows of size bytes in all, if r is the writer.
func (r *reader) countWork(rowCount int64, size int) {
	if r.batch != nil {
		r.batch.work.RowCount += rowCount
		r.batch.work.ByteCount += int64(size)
	}
}
