package registry

import (
	"cmp"
	"slices"
	"time"
)

// maxHeartbeatGap is below the shortest outage that expires the record of a running member.
const maxHeartbeatGap = livenessTimeout / 2

// heartbeatRun is a series of this member's stored records without a gap above maxHeartbeatGap, in the scheduler's time.
type heartbeatRun struct{ firstAt, lastAt time.Duration }

func (r *Registry) observeStoredRecord() {
	now := r.config.Scheduler.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now-r.heartbeats.lastAt > maxHeartbeatGap {
		r.heartbeats.firstAt = now
	}
	r.heartbeats.lastAt = now
}

// updateAdvertisedMembers needs r.mutex.
func (r *Registry) updateAdvertisedMembers() {
	previous, now := r.advertisedMembers, r.config.Scheduler.Now()
	r.advertisedMembers = slices.Clone(r.liveMembers)
	hasRecentGap := now-r.heartbeats.lastAt > maxHeartbeatGap || now-r.heartbeats.firstAt < livenessTimeout
	for _, record := range r.records {
		hasID := func(member Member) bool { return member.ID == record.ID }
		mayBeRunning := hasRecentGap && !record.IsStopped && slices.ContainsFunc(previous, hasID) || r.isRecentlySeen(record, r.misdatedWriteSeenAt)
		if mayBeRunning && !slices.ContainsFunc(r.liveMembers, hasID) {
			r.advertisedMembers = append(r.advertisedMembers, record.Member)
		}
	}
	slices.SortFunc(r.advertisedMembers, func(left, right Member) int { return cmp.Compare(left.ID, right.ID) })
}

// GetAdvertisedMembers returns the list for clients: the live members, those that write misdated records, and those
// whose records have expired while this member could not write its own either. The caller must not modify the result.
func (r *Registry) GetAdvertisedMembers() []Member {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.advertisedMembers
}
