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

// observeEarlierReleases records when the current record of each member with a lower feature version was first read.
func (r *Registry) observeEarlierReleases(loaded []cachedRecord) {
	seenAt := map[uint64]time.Duration{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, current := range loaded {
		if !current.belongsTo(r.config.ClusterID) || current.HasFeatureVersion(r.config.Member.FeatureVersion) {
			continue
		}
		firstSeenAt, isKnown := r.earlierReleaseSeenAt[current.ID]
		if !isKnown || !r.cachedRecords[current.object.Key].WrittenAt.Equal(current.WrittenAt) {
			firstSeenAt = r.config.Scheduler.Now()
		}
		seenAt[current.ID] = firstSeenAt
	}
	r.earlierReleaseSeenAt = seenAt
}

// isRecentlySeen needs r.mutex.
func (r *Registry) isRecentlySeen(record Record, seenAtByID map[uint64]time.Duration) bool {
	seenAt, isKnown := seenAtByID[record.ID]
	return isKnown && !record.IsStopped && r.config.Scheduler.Now()-seenAt < livenessTimeout
}

// MayBeMisdated reports whether a record that is not live may be recent: it is live by the host's clock, a refresh within
// livenessTimeout has found it newly written, or it has a lower feature version and has not been seen unchanged for that long.
func (r *Registry) MayBeMisdated(record Record) bool {
	hostTime := r.config.Clock.EstimateTime().Add(-r.config.Clock.GetDateLead())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return record.IsLive(hostTime) || r.isRecentlySeen(record, r.misdatedWriteSeenAt) || r.isRecentlySeen(record, r.earlierReleaseSeenAt)
}
