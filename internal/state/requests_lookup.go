package state

// IsRequestIDUsed reports whether apply would answer a command with requestID from its record,
// or as too old, and so not execute it. It reads at most one bucket.
func (m *Machine) IsRequestIDUsed(requestID string) (isUsed bool, err error) {
	if requestID == "" {
		return false, nil
	}
	view, err := m.store.NewView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	id := newRequestID(requestID, 0)
	if !id.isUUIDv7 {
		_, isUsed, err = view.GetMetadata(id.formatPermanentKey())
		return isUsed, err
	}
	stored, err := readProgress(view, m.options.ClusterID)
	if err != nil {
		return false, err
	}
	var dates calendar
	if _, err := readRecord(view, []byte{prefixCalendar}, dates.decode); err != nil {
		return false, err
	}
	if id.timestamp < stored.requestFloor || dates.mayHaveEvicted(id.timestamp) {
		return true, nil
	}
	bucket := id.timestamp / bucketMillis
	if _, isUsed, err = view.GetMetadata(formatBucketKey(prefixOverflow, bucket, id.key[:])); isUsed || err != nil {
		return isUsed, err
	}
	err = scanRecords(view, formatChunkKey(bucket, 0), formatChunkKey(bucket+1, 0), func(_, chunk []byte) error {
		return scanChunk(chunk, func(key requestKey, _ []byte) { isUsed = isUsed || key == id.key })
	})
	return isUsed, err
}
