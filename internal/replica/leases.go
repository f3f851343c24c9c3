package replica

import (
	"time"

	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

func (r *Replica) getLeaseLogStatus() lease.LogStatus {
	status := r.log.Status()
	return lease.LogStatus{
		Vacancy:   lease.Vacancy{Position: status.VacantPosition, At: status.VacantAt},
		StoreTime: r.config.Store.EstimateTime().UnixMilli(), WriteStall: status.GetWriteStall(r.config.Scheduler.Now()),
		IsPutFailing: status.IsPutFailing, DateLead: r.config.Store.GetDateLead(),
	}
}

// hasLaggingMajority uses the cached records, and requests newer ones for the next call.
// It is false while this member hears most others, because those can hedge their renewals.
func (r *Replica) hasLaggingMajority() bool {
	memberCount := len(r.config.Registry.GetLiveMembers())
	if 2*r.log.Status().GroupSize > memberCount {
		return false
	}
	r.config.Registry.RequestRefresh()
	return 2*countLaggingMembers(r.config.Registry.GetRecords(), r.config.Store.EstimateTime()) > memberCount
}

func countLaggingMembers(records []registry.Record, now time.Time) (count int) {
	for _, record := range records {
		if record.IsLive(now) && record.IsReady && record.IsLagging {
			count++
		}
	}
	return count
}
