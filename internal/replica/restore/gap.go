package restore

import (
	"context"
	"errors"
	"slices"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// waitForRepair returns nil once the entry that stop names is readable, or the state is
// above it. It returns stop if no running member can write a checkpoint.
func (o *opener) waitForRepair(ctx context.Context, stop *datadir.StopError) error {
	position, _ := logformat.ParseName(stop.Cause.Key)
	o.config.UpdateProgress(func(progress *registry.Progress) { progress.DamagedPosition = position })
	for nextLogTime := o.config.Scheduler.Now(); o.database.machine == nil || o.database.machine.Position() < position; {
		if condition, err := o.config.Auditor.ExamineEntry(ctx, position); err != nil {
			return err
		} else if condition != logstore.EntryMissing && condition != logstore.EntryDamaged && condition != logstore.EntryUnreadable {
			if err := o.restoreIfNecessary(ctx); err != nil {
				return err
			}
			break
		}
		// The records are read first, so a member that writes a checkpoint and stops is not missed.
		records, err := registry.ReadRecords(ctx, o.Store)
		if retry.IgnoreUnreadable(err) != nil {
			return err
		}
		switch err := o.restoreNewest(ctx, position); {
		case err == nil:
			continue
		case ctx.Err() != nil:
			return err
		case !errors.Is(err, errNoCheckpoint):
			o.config.Logger.Error("restore failed", "error", err, "retry_delay", audit.ReportPollInterval)
		case !slices.ContainsFunc(records, o.canRepair):
			// The next start finds the gap again, unless a wrong member record was its only evidence.
			return errors.Join(stop, o.config.Directory.ClearStop())
		case o.config.Scheduler.Now() >= nextLogTime:
			nextLogTime = o.config.Scheduler.Now() + progressLogPeriod
			o.config.Logger.Error("not serving until a running member has written a checkpoint above a missing or damaged log object (see `tailrace verify`)", "error", stop.Cause)
		}
		if err := o.config.Scheduler.Sleep(ctx, audit.ReportPollInterval); err != nil {
			return err
		}
	}
	return o.config.Directory.ClearStop()
}

func (o *opener) canRepair(record registry.Record) bool {
	return record.ID != o.MemberID && record.DamagedPosition == 0 && record.IsLive(o.Store.Clock.EstimateTime())
}
