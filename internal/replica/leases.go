package replica

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

func (r *Replica) getLeaseLogStatus() lease.LogStatus {
	status := r.log.Status()
	return lease.LogStatus{
		Vacancy:   lease.Vacancy{Position: status.VacantPosition, At: status.VacantAt},
		StoreTime: r.config.Clock.EstimateTime().UnixMilli(), WriteStall: status.GetWriteStall(r.config.Scheduler.Now()),
		IsPutFailing: status.IsPutFailing, DateLead: r.config.Clock.GetDateLead(),
	}
}

// hasLaggingMajority uses the cached records, and requests newer ones for the next call.
// It is false while this member hears most others, because those can hedge their renewals, unless it trails one that it may not hear.
func (r *Replica) hasLaggingMajority() bool {
	memberCount, groupSize := len(r.config.Registry.GetLiveMembers()), r.log.Status().GroupSize
	records, now := r.config.Registry.GetRecords(), r.config.Clock.EstimateTime()
	if groupSize >= memberCount || 2*groupSize > memberCount && !isBehindHealthyMember(records, r.config.MemberID, now) {
		return false
	}
	r.config.Registry.RequestRefresh()
	return isMajorityLagging(records, r.config.MemberID, now)
}

// isBehindHealthyMember reports whether the record of ownID is marked as lagging, and an unmarked one is ahead of it.
func isBehindHealthyMember(records []registry.Record, ownID uint64, now time.Time) bool {
	ownIndex := slices.IndexFunc(records, func(record registry.Record) bool { return record.ID == ownID && record.IsLagging })
	return ownIndex >= 0 && slices.ContainsFunc(records, func(record registry.Record) bool {
		return record.IsLive(now) && !record.IsLagging && record.AppliedPosition > records[ownIndex].AppliedPosition
	})
}

// maxHealthyRecordAge is the age up to which a lagging member without peer links takes a record for that of a running member.
const maxHealthyRecordAge = 15 * time.Second

// isMajorityLagging reports whether the lagging members may stay in service: they are most, or two or more and half.
// The record of a crashed member stays live, so as in their census, a healthy member must recently have been ahead.
func isMajorityLagging(records []registry.Record, ownID uint64, now time.Time) bool {
	laggingPosition, healthyCount := uint64(0), 0
	for _, record := range records {
		if record.IsLive(now) && record.IsReady && record.IsLagging {
			laggingPosition = max(laggingPosition, record.AppliedPosition)
		}
	}
	for _, record := range records {
		isAhead := record.IsLive(now) && record.IsReady && record.AppliedPosition > laggingPosition && now.Sub(record.WrittenAt) < maxHealthyRecordAge
		if !record.IsLagging && (isAhead || record.ID == ownID) {
			healthyCount++
		}
	}
	// Lagging members that are linked only to each other count no healthy one, so they also stay in service at a tie.
	laggingCount := countLaggingMembers(records, now)
	return laggingCount > healthyCount || laggingCount == healthyCount && laggingCount > 1
}

func countLaggingMembers(records []registry.Record, now time.Time) (count int) {
	for _, record := range records {
		if record.IsLive(now) && record.IsReady && record.IsLagging {
			count++
		}
	}
	return count
}
