package mvcc

// SizeChange is what one event added to Stats.LiveBytes and Stats.TotalHistoryBytes.
type SizeChange struct {
	Revision, LiveBytes, HistoryBytes int64
}

// ObserveSizes passes each later change of the batch to observe, which must not use the
// batch. The keys of a deferred deletion are passed when AdvanceDeletions reaches them.
func (b *Batch) ObserveSizes(observe func(key []byte, change SizeChange)) { b.observeSize = observe }

func (b *Batch) reportSize(key []byte, current, previous *version) {
	if b.observeSize != nil {
		b.observeSize(key, SizeChange{current.revision, getLiveBytes(key, current) - getLiveBytes(key, previous), getHistoryBytes(key, current, previous)})
	}
}

func getLiveBytes(key []byte, v *version) int64 {
	if !v.isLive() {
		return 0
	}
	return int64(len(key)) + int64(v.valueSize)
}

// MeasureKeys adds up the part of Stats.LiveBytes in [start, end), until its cost, as in
// ScanMetered, reaches maxCost. resumeKey is the first key that it omitted, or nil.
//
// It omits all keys while a deferred deletion overlaps the range, because
// a scan does not see those keys, although they still count as live.
func (b *Batch) MeasureKeys(start, end []byte, maxCost int64) (liveBytes, cost int64, resumeKey []byte, err error) {
	// keyBytesPerCost makes long keys count for the time that they take.
	const keyBytesPerCost = 256
	keys := keyRange{start, end}
	if len(b.queue.selectOverlapping(keys, 0, b.stats.Revision)) > 0 {
		return 0, 0, start, nil
	}
	if err := b.prepareScan(); err != nil {
		return 0, 0, nil, b.store.fail(err)
	}
	err = b.scanLiveMetered(keys, getLastEventID(b.stats.Revision), func(deletedCost int64) { cost += deletedCost }, nil, func(cursor *indexCursor) (bool, error) {
		key := decodeKey(cursor.prefix)
		if cost >= maxCost {
			resumeKey = key
			return false, nil
		}
		found, err := cursor.header.decode()
		liveBytes, cost = liveBytes+getLiveBytes(key, &found), cost+1+int64(len(key)/keyBytesPerCost)
		return true, err
	})
	return liveBytes, cost, resumeKey, b.store.fail(err)
}
