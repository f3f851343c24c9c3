package replica

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
)

func (r *Replica) newExpirer() *lease.Expirer {
	return lease.NewExpirer(lease.Config{
		Scheduler: r.config.Scheduler, Logger: r.config.Logger, Periods: r.config.LeasePeriods,
		Propose: func(ctx context.Context, proposal command.Command) error {
			_, err := r.Propose(ctx, proposal)
			return err
		},
		Barrier: r.Barrier, IsStoreReachable: r.IsStoreReachable, GetRank: r.getRank, GetLogStatus: r.getLeaseLogStatus,
		CountLiveMembers: func() int { return len(r.config.Registry.GetLiveMembers()) },
		RefreshMembers:   r.config.Registry.Refresh,
		GetLags:          r.getLags,
	}, r.machine.SnapshotLeases())
}

func (r *Replica) getLeaseLogStatus() lease.LogStatus {
	status := r.log.Status()
	return lease.LogStatus{
		Vacancy:   lease.Vacancy{Position: status.VacantPosition, At: status.VacantAt},
		StoreTime: r.config.Clock.EstimateTime().UnixMilli(), WriteStall: status.GetWriteStall(r.config.Scheduler.Now()),
		IsPutFailing: status.IsPutFailing, GroupSize: status.GroupSize, IsGroupCongested: status.IsGroupCongested,
		IsIsolated: status.GroupSize <= 1 && r.config.Scheduler.Now()-status.ConfirmedAt >= unreachableTimeout,
	}
}

// getLags uses the cached records, and requests newer ones for the next call.
func (r *Replica) getLags() lease.Lags {
	r.config.Registry.RequestRefresh()
	return summarizeLags(r.config.Registry.GetRecords(), r.config.MemberID, r.log.Status().GroupSize, r.config.Clock.EstimateTime())
}

func summarizeLags(records []registry.Record, ownID uint64, groupSize int, now time.Time) lease.Lags {
	laggingCount, healthyCount, isOwnLagging := 0, 0, false
	for _, record := range records {
		if isLagging(record, now) {
			laggingCount, isOwnLagging = laggingCount+1, isOwnLagging || record.ID == ownID
		} else if record.IsLive(now) && record.IsReady {
			healthyCount++
		}
	}
	return lease.Lags{
		IsAnyLagging:     laggingCount > 0,
		IsMajorityCutOff: laggingCount > healthyCount && !isOwnLagging && 2*groupSize <= laggingCount+healthyCount,
	}
}

func isLagging(record registry.Record, now time.Time) bool {
	return record.IsLive(now) && record.IsReady && record.IsLagging
}
