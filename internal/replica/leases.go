package replica

import (
	"context"
	"slices"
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
		CountLiveMembers:   func() int { return len(r.config.Registry.GetLiveMembers()) },
		HasPreviousRelease: r.hasPreviousRelease,
		HasLaggingMember:   r.hasLaggingMember, HasLaggingMajority: r.hasLaggingMajority,
	}, r.machine.SnapshotLeases())
}

func (r *Replica) getLeaseLogStatus() lease.LogStatus {
	status := r.log.Status()
	return lease.LogStatus{
		Vacancy:   lease.Vacancy{Position: status.VacantPosition, At: status.VacantAt},
		StoreTime: r.config.Clock.EstimateTime().UnixMilli(), WriteStall: status.GetWriteStall(r.config.Scheduler.Now()),
		IsPutFailing: status.IsPutFailing,
	}
}

func (r *Replica) hasPreviousRelease() bool {
	return slices.ContainsFunc(r.config.Registry.GetLiveMembers(), func(member registry.Member) bool { return member.FeatureVersion == command.FeatureStrictApply })
}

// hasLaggingMember uses the cached records, and requests newer ones for the next call.
func (r *Replica) hasLaggingMember() bool {
	r.config.Registry.RequestRefresh()
	now := r.config.Clock.EstimateTime()
	return slices.ContainsFunc(r.config.Registry.GetRecords(), func(record registry.Record) bool { return isLagging(record, now) })
}

// hasLaggingMajority is false while this member hears most others, because those can hedge their renewals through it.
func (r *Replica) hasLaggingMajority() bool {
	if 2*r.log.Status().GroupSize > len(r.config.Registry.GetLiveMembers()) {
		return false
	}
	r.config.Registry.RequestRefresh()
	return isMajorityLagging(r.config.Registry.GetRecords(), r.config.MemberID, r.config.Clock.EstimateTime())
}

// isMajorityLagging is false if the member ownID lags too, as all do on a slow store.
func isMajorityLagging(records []registry.Record, ownID uint64, now time.Time) bool {
	laggingCount, healthyCount := 0, 0
	for _, record := range records {
		switch {
		case isLagging(record, now) && record.ID == ownID:
			return false
		case isLagging(record, now):
			laggingCount++
		case record.IsLive(now) && record.IsReady:
			healthyCount++
		}
	}
	return laggingCount > healthyCount
}

func isLagging(record registry.Record, now time.Time) bool {
	return record.IsLive(now) && record.IsReady && record.IsLagging
}
