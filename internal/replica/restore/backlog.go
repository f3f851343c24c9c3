package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	backlogCheckInterval = 5 * time.Second
	// Replaying an entry at the reference load takes as long as downloading
	// about downloadBytesPerEntry. Below minimumRestoreLag, neither takes long.
	downloadBytesPerEntry = 128 << 10
	minimumRestoreLag     = 1024
)

// ErrFarBehind ends a replay. The next Open makes the same comparison, and restores.
var ErrFarBehind = errors.New("this member is so far behind that a restore is faster than a replay")

// BacklogMonitor decides whether a restore is faster than a replay. It never changes the database.
type BacklogMonitor struct {
	config   Config
	database *Database
}

// NewBacklogMonitor sends no request.
func NewBacklogMonitor(database *Database) *BacklogMonitor {
	return &BacklogMonitor{database.config, database}
}

// RunBacklogChecks ends the replay of a member that resumes from a long pause or partition. Without a recovery
// window, truncation would make it restore. With one, it could replay a day of the log instead.
//
// It runs only once the member has served, so a member whose restore fails replays undisturbed.
func (b *BacklogMonitor) RunBacklogChecks(ctx context.Context, clock objectstore.Clock, getRecords func() []registry.Record, logRetention time.Duration) error {
	for b.config.Scheduler.Sleep(ctx, backlogCheckInterval) == nil {
		position := b.database.machine.Position()
		if clock.EstimateTime().Sub(time.UnixMilli(b.database.machine.Date())) < logRetention {
			continue
		}
		// An idle cluster's state is old too. A record only prompts the look at the checkpoints.
		if !slices.ContainsFunc(getRecords(), func(record registry.Record) bool { return record.AppliedPosition > position+minimumRestoreLag }) {
			continue
		}
		if isFaster, err := b.isRestoreFaster(ctx, position); err != nil {
			return err
		} else if isFaster {
			return ErrFarBehind
		}
	}
	return ctx.Err()
}

// RunUnreadableEntryChecks returns retry.ErrUnreadable once a checkpoint covers an
// unreadable entry that blocks the log. The next Open restores that checkpoint.
func (b *BacklogMonitor) RunUnreadableEntryChecks(ctx context.Context) error {
	for {
		position := b.database.machine.Position() + 1
		if err := b.config.Scheduler.Sleep(ctx, audit.ReportPollInterval); err != nil {
			return err
		}
		if !b.config.LogStore.TakeFetchFailure() {
			continue
		}
		for b.database.machine.Position() < position && b.isEntryUnreadable(ctx, position) && b.database.machine.Position() < position {
			if isFaster, err := b.isRestoreFaster(ctx, position-1); err != nil {
				return err
			} else if isFaster {
				return fmt.Errorf("%s: %w", logformat.FormatName(position), retry.ErrUnreadable)
			}
			b.config.UpdateProgress(func(progress *registry.Progress) { progress.DamagedPosition = position })
			b.config.Logger.Error("the store cannot read the next log object; waiting for its repair, or for a checkpoint above it from a member that has applied it", "key", logformat.FormatName(position))
		}
		b.config.UpdateProgress(func(progress *registry.Progress) { progress.DamagedPosition = 0 })
	}
}

func (b *BacklogMonitor) isEntryUnreadable(ctx context.Context, position uint64) bool {
	_, err := b.config.LogStore.ReadEntry(ctx, position)
	return errors.Is(err, retry.ErrUnreadable)
}

// isRestoreFaster reports whether a restore is faster than a replay from position, which an unreadable entry blocks.
func (b *BacklogMonitor) isRestoreFaster(ctx context.Context, position uint64) (bool, error) {
	ids, err := b.config.Source.ListVerified(ctx)
	if err != nil || len(ids) == 0 || position == 0 {
		return len(ids) > 0, err
	}
	if isDispensable, err := b.config.LogStore.IsDispensable(ctx, position+1); err != nil || isDispensable {
		return isDispensable, err
	}
	newest, err := b.config.Source.ReadManifest(ctx, ids[0])
	if errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, retry.ErrUnreadable) {
		return false, nil
	}
	isFarAhead := newest.Position > position+minimumRestoreLag+uint64(newest.GetSize())/downloadBytesPerEntry
	return isFarAhead || newest.Position > position && b.isEntryUnreadable(ctx, position+1), err
}
