package replica

import "github.com/nilvane/tailrace/internal/lease"

func (r *Replica) getLeaseLogStatus() lease.LogStatus {
	return lease.LogStatus{StoreTime: r.config.Store.EstimateTime().UnixMilli(), WriteStall: r.GetWriteStall()}
}
