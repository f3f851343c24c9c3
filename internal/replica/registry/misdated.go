package registry

import "time"

// After a step of the store's date, members disagree on the time for up to 5 minutes,
// so the record of a running member may not be live.

// observeMisdatedWrites records the writes since the previous refresh whose records are not live at storeTime.
func (r *Registry) observeMisdatedWrites(loaded []cachedRecord, storeTime time.Time) {
	seenAt := map[uint64]time.Duration{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range loaded {
		if r.cachedRecords == nil || current.IsLive(storeTime) {
			continue
		}
		if !r.cachedRecords[current.object.Key].WrittenAt.Equal(current.WrittenAt) {
			seenAt[current.ID] = r.config.Scheduler.Now()
		} else if previous, isKnown := r.misdatedWriteSeenAt[current.ID]; isKnown {
			seenAt[current.ID] = previous
		}
	}
	r.misdatedWriteSeenAt = seenAt
}

// MayBeMisdated reports whether a record that is not live may be recent: it is live
// by the host's clock, or a refresh within livenessTimeout has found it newly written.
func (r *Registry) MayBeMisdated(record Record) bool {
	hostTime := r.config.Store.EstimateTime().Add(-r.config.Store.GetDateLead())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	seenAt, isKnown := r.misdatedWriteSeenAt[record.ID]
	return record.IsLive(hostTime) || isKnown && !record.IsStopped && r.config.Scheduler.Now()-seenAt < livenessTimeout
}
