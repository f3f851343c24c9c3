package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	initialRestoreDelay = 250 * time.Millisecond
	maximumRestoreDelay = 10 * time.Second
)

var (
	errNoCheckpoint    = errors.New("no usable checkpoint, and the start of the log is truncated; waiting for a running member to upload one")
	errOutdatedListing = errors.New("the verified checkpoints have changed since they were listed")
)

// OpenOptions holds what only the choice of a state needs.
type OpenOptions struct {
	Store    retry.Store
	MemberID uint64
	Reports  *audit.StopReports
	// DeleteStrayRecords is called if retirement records leave no usable checkpoint.
	DeleteStrayRecords func(context.Context) error
}

// opener is one call of Open.
type opener struct {
	OpenOptions
	config   Config
	database *Database
	backlog  *BacklogMonitor
}

// Open opens the closed database, after a restore if that is necessary or faster. It waits out store outages
// and a full disk. The caller closes database even after an error.
func Open(ctx context.Context, database *Database, options OpenOptions) error {
	if database.machine != nil {
		panic("restore: database is already open")
	}
	err := (&opener{options, database.config, database, NewBacklogMonitor(database)}).openState(ctx)
	if err == nil && database.machine == nil {
		panic("restore: Open has succeeded without a state")
	}
	return err
}

func (o *opener) openState(ctx context.Context) error {
	if err := o.config.Directory.CheckOwner(o.config.Identity); err != nil {
		return err
	}
	stop, err := o.config.Directory.LoadStop()
	if stop != nil && stop.Cause.Key == cluster.IdentityKey && o.config.Directory.IsOfOtherIncarnation(o.config.Identity) {
		// The member has missed a seal, and the lost prefix was the move's source. CheckLocalState compares the logs.
		stop, err = nil, o.config.Directory.ClearStop()
	}
	if err == nil && stop != nil && stop.Kind != datadir.StopForGap {
		err = o.config.Auditor.CheckRepaired(ctx, stop)
	}
	if err != nil {
		return err
	}
	var position uint64
	if o.database.origin.WasRestoreForced = o.config.Directory.IsRestoreRequired(); !o.database.origin.WasRestoreForced {
		switch err = o.database.openState(ctx); {
		case err != nil && ctx.Err() != nil, errors.Is(err, state.ErrWrongCluster), errors.Is(err, mvcc.ErrUnknownFormat):
			return err
		case mvcc.IsShortage(err):
			o.database.FreeReplacedState(ctx, err)
			return fmt.Errorf("%w: %w", ErrRequired, err) // The next Open finds the database as it is.
		case err != nil:
			o.config.Logger.Warn("discarding a local state that does not open", "error", err)
		default:
			position = o.database.machine.Position()
			o.database.origin.IsNew = position == 0
		}
	}
	if err := o.config.Auditor.CheckLocalState(ctx, position); err != nil {
		return err
	}
	if err := o.database.discardForeignState(ctx); err != nil {
		return err
	}
	// Of several repaired members, the most advanced one passes, and its start ends its report.
	if err := o.Reports.CheckStart(ctx, max(position, o.config.Applied.GetLastPosition())); err != nil {
		return err
	}
	if err := o.restoreIfNecessary(ctx); err != nil {
		return err
	}
	if stop != nil && stop.Kind == datadir.StopForGap {
		return o.waitForRepair(ctx, stop)
	}
	return nil
}

// restoreIfNecessary replaces the state if none is open, or if it is too far behind.
func (o *opener) restoreIfNecessary(ctx context.Context) error {
	// One attempt only: a member that kept failing would hold the replay base back forever.
	if replayBaseID, isSet := o.config.Directory.ReadReplayBaseID(); isSet {
		// The log arbitrates a hash mismatch only if it is still the log that this member applied.
		if err := o.config.Auditor.CheckAppliedEntries(ctx); err != nil {
			return err
		}
		o.config.Directory.MarkState(datadir.Diverged)
		err := loadFromReplayBase(ctx, o.config.Source, replayBaseID, func(manifest checkpoint.Manifest) error { return o.database.restoreManifest(ctx, manifest) })
		if err == nil || ctx.Err() != nil {
			return err
		}
		o.config.Logger.Error("cannot restore the oldest checkpoint", "checkpoint_id", replayBaseID, "error", err)
	}
	for delay := initialRestoreDelay; ; delay = min(2*delay, maximumRestoreDelay) {
		err := o.attemptRestore(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		// No checkpoint will appear in a prefix that was deleted.
		if err := o.config.LogStore.CheckIdentity(ctx); err != nil {
			return err
		}
		if errors.Is(err, errNoCheckpoint) || errors.Is(err, retry.ErrUnreadable) {
			// The empty state cannot read position 1 either. The report makes running members check the checkpoints.
			o.config.UpdateProgress(func(progress *registry.Progress) { progress.DamagedPosition = 1 })
		}
		if errors.Is(err, errNoCheckpoint) {
			if err := o.DeleteStrayRecords(ctx); retry.IgnoreUnreadable(err) != nil {
				return err
			}
			if recordKey, _ := o.config.LogStore.FindLastRetirementKey(ctx); recordKey != "" { // Only the end of ctx is an error.
				err = fmt.Errorf("%w (the last retirement marker is %s)", err, recordKey)
			}
		}
		o.config.Logger.Error("restore failed", "error", err, "retry_delay", delay)
		if err := o.config.Scheduler.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (o *opener) attemptRestore(ctx context.Context) error {
	if o.database.machine == nil {
		if err := o.database.classifyClosedState(ctx); err != nil {
			return err
		}
		return o.restoreNewest(ctx, 0)
	}
	position := o.database.machine.Position()
	isTruncated, err := o.config.LogStore.IsRetired(ctx, position+1)
	if retry.IgnoreUnreadable(err) != nil {
		return err
	}
	// A later checkpoint does not depend on an unreadable marker.
	if isTruncated || err != nil {
		if err := o.database.markTruncatedState(ctx, position); err != nil {
			return err
		}
		if restoreErr := o.restoreNewest(ctx, position+1); restoreErr != nil {
			return cmp.Or(err, restoreErr)
		}
		return nil
	}
	if isFaster, err := o.backlog.isRestoreFaster(ctx, position); err != nil || !isFaster {
		return err
	}
	if err = o.restoreNewest(ctx, position+1); err != nil && ctx.Err() == nil && o.database.machine != nil {
		o.config.Logger.Warn("replaying the log, because no later checkpoint could be restored", "position", position, "error", err)
		return nil
	}
	return err
}

// restoreNewest tries each checkpoint at or above minPosition, from the newest on.
// The empty state counts as a checkpoint at position 0.
func (o *opener) restoreNewest(ctx context.Context, minPosition uint64) error {
	for {
		if err := o.restoreListed(ctx, minPosition); !errors.Is(err, errOutdatedListing) {
			return err
		}
	}
}

func (o *opener) restoreListed(ctx context.Context, minPosition uint64) error {
	ids, err := o.config.Source.ListVerified(ctx)
	if err != nil {
		return err
	}
	var damagedIDs []uint64
	var unreadableErr error
	for _, id := range ids {
		manifest, err := o.config.Source.ReadManifest(ctx, id)
		if err == nil && manifest.Position < minPosition {
			break
		} else if err == nil {
			err = o.database.restoreManifest(ctx, manifest)
		}
		switch {
		case errors.Is(err, checkpoint.ErrDamaged):
			// A checkpoint that was dropped meanwhile has missing objects too.
			if currentIDs, err := o.config.Source.ListVerified(ctx); err != nil || !slices.Contains(currentIDs, id) {
				return cmp.Or(err, errOutdatedListing)
			}
			o.config.Logger.Error("skipping a damaged checkpoint", "checkpoint_id", id, "error", err)
			damagedIDs = append(damagedIDs, id)
			o.config.UpdateProgress(func(progress *registry.Progress) { copy(progress.DamagedCheckpointIDs[:], damagedIDs) })
		case errors.Is(err, retry.ErrUnreadable):
			// A report would make the collector delete the checkpoint, which may be intact.
			o.config.Logger.Warn("skipping a checkpoint that the store cannot read", "checkpoint_id", id, "error", err)
			unreadableErr = err
		case !errors.Is(err, errSuperseded):
			return err
		}
	}
	if minPosition == 0 {
		if err := o.database.restoreManifest(ctx, checkpoint.Manifest{}); !errors.Is(err, errSuperseded) {
			return err
		}
	}
	if currentIDs, err := o.config.Source.ListVerified(ctx); err != nil || !slices.Equal(currentIDs, ids) {
		return cmp.Or(err, errOutdatedListing)
	}
	return cmp.Or(unreadableErr, errNoCheckpoint)
}
