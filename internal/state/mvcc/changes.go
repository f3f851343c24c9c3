package mvcc

// ScanPutKeys visits the key of each put after revision, in event order, until
// visit returns false. The key is valid only during the call, in which visit may
// read single keys. It returns ErrCompacted or ErrFutureRevision as Scan does.
func (r *reader) ScanPutKeys(revision int64, visit func(key []byte) bool) error {
	if err := r.CheckRevision(revision); err != nil {
		return err
	}
	if err := r.prepareScan(); err != nil {
		return r.store.fail(err)
	}
	return r.store.fail(scanLog(r.source, revision+1, r.stats.Revision, func(entry *logEntry) (bool, error) {
		r.countWork(1, len(entry.key))
		return !entry.current.isLive() || visit(entry.key), nil
	}))
}

// GetValueSize returns the size of the current value of key, or 0, without reading the value.
func (r *reader) GetValueSize(key []byte) (int64, error) {
	found, err := r.getVersion(key, r.stats.Revision, true, nil)
	return int64(found.valueSize), r.store.fail(err)
}
