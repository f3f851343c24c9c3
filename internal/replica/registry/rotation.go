package registry

import (
	"cmp"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// routineReadCount records of healthy members are read in one periodic refresh, whatever their number.
	routineReadCount = 8
	// busyMemberCount members write their records in each busyInterval. More members take longer.
	busyMemberCount = 32
)

// rotation keeps a member's GETs independent of the number of members. The listing
// shows who is alive, so a refresh reads only the new and the unusual records, and a
// few of the others in turn. Those then report an older Progress than the bucket holds.
type rotation struct {
	// requestedIDs are read by the next refresh.
	requestedIDs []uint64
	// Every refresh that starts before allRecordsUntil reads all records, and so does the next one if needsAllRecords.
	allRecordsUntil time.Duration
	needsAllRecords bool
}

// RequestRecord makes Run read the record of memberID soon.
func (r *Registry) RequestRecord(memberID uint64) {
	r.mutex.Lock()
	if !slices.Contains(r.rotation.requestedIDs, memberID) {
		r.rotation.requestedIDs = append(r.rotation.requestedIDs, memberID)
	}
	r.mutex.Unlock()
	r.RequestRefresh()
}

// TrackAllRecords makes the refreshes of the next minute read every record. It is for
// the one member that compares the progress of all.
func (r *Registry) TrackAllRecords() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rotation.allRecordsUntil = r.config.Scheduler.Now() + idleRefreshInterval
}

// isRoutine reports whether the record is that of a healthy member of a release that follows the rotation.
func (r Record) isRoutine() bool {
	return r.FeatureVersion != 0 && !r.IsStopped && !r.hasOtherPhase(Progress{IsReady: true, IsHashConfirmed: r.IsHashConfirmed})
}

// selectDeferredKeys returns the keys of the objects that this refresh does not read.
// objects are in order of age, the newest first.
func (r *Registry) selectDeferredKeys(objects []objectstore.ObjectInfo, requests rotation) map[string]bool {
	now, storeTime := r.config.Scheduler.Now(), r.config.Clock.EstimateTime()
	deferredKeys := map[string]bool{}
	var changed []cachedRecord
	for _, object := range objects {
		cached := r.cachedRecords[object.Key]
		if cached.isRoutine() && cached.ID != r.config.Member.ID && !slices.Contains(requests.requestedIDs, cached.ID) &&
			measureAge(storeTime, object.LastModified) < livenessTimeout {
			if deferredKeys[object.Key] = true; !cached.isSettled || !cached.hasVersion(object) {
				changed = append(changed, cached)
			}
		}
	}
	if len(deferredKeys) <= routineReadCount || requests.needsAllRecords || now < requests.allRecordsUntil {
		return nil
	}
	if now < r.nextRotationAt {
		return deferredKeys
	}
	r.nextRotationAt = now + busyInterval/2
	// A member that has stopped writes no further record, so half of the reads go to the oldest versions.
	readCount := min(len(changed), routineReadCount)
	slices.SortStableFunc(changed[:len(changed)-readCount/2], func(left, right cachedRecord) int { return cmp.Compare(right.readAt, left.readAt) })
	for _, cached := range changed[len(changed)-readCount:] {
		delete(deferredKeys, cached.object.Key)
	}
	return deferredKeys
}

// deferRecord returns the cached record of a deferred object, with the time of its last version.
func (r *Registry) deferRecord(object objectstore.ObjectInfo) cachedRecord {
	cached := r.cachedRecords[object.Key]
	if !cached.hasVersion(object) {
		cached.WrittenAt = object.LastModified
	}
	return cached
}

// hasBusyIntervalPassed bounds the PUTs and listings of a large cluster under load.
func (r *Registry) hasBusyIntervalPassed(elapsed time.Duration) bool {
	intervalCount := (len(r.GetLiveMembers()) + busyMemberCount - 1) / busyMemberCount
	return intervalCount == 1 || elapsed >= time.Duration(intervalCount)*busyInterval
}
