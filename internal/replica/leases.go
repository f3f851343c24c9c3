package replica

import "github.com/nilvane/tailrace/internal/replica/lease"

func (r *Replica) getLeaseLogStatus() lease.LogStatus {
	status := r.log.Status()
	return lease.LogStatus{
		Vacancy:   lease.Vacancy{Position: status.VacantPosition, At: status.VacantAt},
		StoreTime: r.config.Store.EstimateTime().UnixMilli(), WriteStall: status.GetWriteStall(r.config.Scheduler.Now()),
		IsPutFailing: status.IsPutFailing, DateLead: r.config.Store.GetDateLead(),
	}
}
