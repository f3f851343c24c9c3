package maintenance

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

const (
	// A scan lists the log that a restore needs once in a retention period, within these limits.
	minimumScanInterval = 5 * time.Second
	maximumScanInterval = 5 * time.Minute
	// While a member has been starting for less than startPeriod, the others read
	// its record every audit.ReportPollInterval, in case it reports damage.
	startPeriod = time.Minute
	// auditInterval bounds how long a busy member overlooks the loss of the newest entries.
	auditInterval = 5 * time.Second
)

// LogAuditor is the part of audit.Auditor that a Repairer uses.
type LogAuditor interface {
	CheckAppliedEntry(ctx context.Context, position uint64) (logstore.Condition, error)
	FindMissingPosition(ctx context.Context, basePosition, lastPosition uint64) (uint64, error)
}

// RepairerConfig configures NewRepairer.
type RepairerConfig struct {
	Scheduler    scheduler.Scheduler
	Logger       *slog.Logger
	Clock        objectstore.Clock
	LogStore     *logstore.Store
	Repository   *checkpoint.Repository
	Registry     *registry.Registry
	Machine      *state.Machine
	Applied      *datadir.AppliedEntries
	Auditor      LogAuditor
	MemberID     uint64
	LogRetention time.Duration
	// CheckpointDue is notified when GetDamagedPosition may have risen.
	CheckpointDue scheduler.Signal
	// Each scan of the bucket calls these.
	DeleteStrayRecords, DeleteExpiredReports func(context.Context) error
}

// Repairer finds objects that the bucket has lost, and has checkpoints written above them.
// It never writes a log object. damagedPosition is an applied position, and only rises.
type Repairer struct {
	config         RepairerConfig
	auditRequested scheduler.Signal

	mutex sync.Mutex
	// suspectPosition awaits an audit. damagedPosition is the highest applied entry that is known to be unreadable.
	suspectPosition, damagedPosition uint64
}

// NewRepairer sends no request.
func NewRepairer(config RepairerConfig) *Repairer {
	return &Repairer{config: config, auditRequested: config.Scheduler.NewSignal()}
}

// ReportDamage implements log.Config.OnDamage.
func (r *Repairer) ReportDamage(position uint64, _ *objectstore.ContradictionError) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspectPosition = max(r.suspectPosition, position)
	r.auditRequested.Notify()
}

// RunAudits checks the entries that the log reports. The log rereads only the last
// entry of an idle member, but a busy one writes new entries above those that were
// deleted. So this also checks the entry that was the last one an interval ago.
func (r *Repairer) RunAudits(ctx context.Context) error {
	for {
		previousPosition := r.config.Applied.GetLastPosition()
		if err := r.auditRequested.Wait(ctx, auditInterval); err != nil {
			return err
		}
		r.mutex.Lock()
		position := r.suspectPosition
		r.suspectPosition = 0
		r.mutex.Unlock()
		if position == 0 && r.config.Applied.GetLastPosition() != previousPosition {
			position = previousPosition
		}
		if position == 0 {
			continue
		}
		if err := r.repairEntry(ctx, position); retry.IgnoreUnreadable(err) != nil {
			return err
		}
	}
}

// getBasePosition returns the position above which a restore may need the log.
func getBasePosition(current catalog.Catalog) uint64 {
	return cmp.Or(current.GetFallback().Position, current.GetNewest().Position)
}

// repairEntry checks an applied entry. If it is unreadable and a restore may need
// it, checkpoints become due until two are at or above it.
func (r *Repairer) repairEntry(ctx context.Context, position uint64) error {
	if position <= getBasePosition(r.config.Machine.Catalog()) {
		return r.config.LogStore.CheckIdentity(ctx) // The first position of a restored cluster has no entry.
	}
	condition, err := r.config.Auditor.CheckAppliedEntry(ctx, position)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && condition != logstore.EntryIntact && condition != logstore.EntryRetired && position > r.damagedPosition {
		r.damagedPosition = position
		if condition == logstore.EntryUnreadable {
			r.config.Logger.Warn("the store cannot read a log object that this member has applied; writing checkpoints above it", "key", logformat.FormatName(position))
		} else {
			r.config.Logger.Error("a log object that this member has applied is missing or damaged; checkpoints above it will replace it", "key", logformat.FormatName(position))
		}
		r.config.CheckpointDue.Notify()
	}
	return err
}

// GetDamagedPosition implements checkpoint.Config.GetDamagedPosition.
func (r *Repairer) GetDamagedPosition() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damagedPosition
}

// RunBucketScans looks for damage when a member reports some, and periodically while isResponsible.
func (r *Repairer) RunBucketScans(ctx context.Context, log checkpoint.Log, isResponsible func() bool) error {
	interval := min(max(r.config.LogRetention, minimumScanInterval), maximumScanInterval)
	nextScanTime, reportTimes := r.config.Scheduler.Now()+interval, map[uint64]time.Time{}
	// A deletion that has outlasted the return of a log store soon reaches the new entries, so the first comparisons are frequent.
	comparisonDelay, nextComparisonTime := interval, nextScanTime
	for r.config.Scheduler.Sleep(ctx, audit.ReportPollInterval) == nil {
		if boundary := r.config.LogStore.GetBoundary(); r.GetDamagedPosition() < boundary && boundary <= r.config.Machine.Position() {
			r.requestCheckpoints(boundary) // The entries below it may have no mirror, or be in a bucket that the operator is about to delete.
			comparisonDelay, nextComparisonTime = minimumScanInterval, r.config.Scheduler.Now()+minimumScanInterval
		}
		if r.config.LogStore.IsSeparate() && r.config.Scheduler.Now() >= nextComparisonTime && isResponsible() {
			hasMissingCopies, err := r.compareCopies(ctx, getBasePosition(log.GetCatalog()))
			if retry.IgnoreUnreadable(err) != nil {
				return err
			}
			if comparisonDelay = min(comparisonDelay*5/4, interval); hasMissingCopies {
				comparisonDelay = minimumScanInterval
			}
			nextComparisonTime = r.config.Scheduler.Now() + comparisonDelay
		}
		var reportedPositions []uint64
		now := r.config.Clock.EstimateTime()
		for _, record := range r.config.Registry.GetRecords() {
			if record.ID == r.config.MemberID {
				continue
			}
			if !record.IsReady && record.IsLive(now) && record.IsProgressing(now, startPeriod) {
				r.config.Registry.RequestRefresh()
			}
			if record.DamagedPosition != 0 && !reportTimes[record.ID].Equal(record.WrittenAt) {
				reportTimes[record.ID], reportedPositions = record.WrittenAt, append(reportedPositions, record.DamagedPosition)
			}
		}
		if len(reportedPositions) > 0 || r.config.Scheduler.Now() >= nextScanTime && isResponsible() {
			if err := r.scanBucket(ctx, log, reportedPositions); retry.IgnoreUnreadable(err) != nil {
				return err
			}
			nextScanTime = r.config.Scheduler.Now() + interval
		}
	}
	return ctx.Err()
}

// compareCopies makes checkpoints due above the entries that a restore may need, and that only one log store of a mirror has.
func (r *Repairer) compareCopies(ctx context.Context, basePosition uint64) (hasMissingCopies bool, err error) {
	missingCopies, err := r.config.LogStore.FindMissingCopies(ctx, max(basePosition, r.GetDamagedPosition())+1, r.config.Machine.Position())
	for _, copies := range missingCopies {
		r.config.Logger.Warn("writing checkpoints above entries that only one log store has", "missing", copies)
		r.requestCheckpoints(copies.LastPosition)
	}
	return len(missingCopies) > 0, err
}

// scanBucket has the checkpoints replaced unless either of them, with the log
// above it, restores this member's state. A listing shows missing objects, and only
// a report shows damaged content.
func (r *Repairer) scanBucket(ctx context.Context, log checkpoint.Log, reportedPositions []uint64) error {
	if err := r.config.LogStore.CheckIdentity(ctx); err != nil {
		return err
	}
	if err := r.config.DeleteStrayRecords(ctx); retry.IgnoreUnreadable(err) != nil {
		return err
	}
	current, appliedPosition := log.GetCatalog(), r.config.Machine.Position()
	switch err := r.config.Repository.Reconcile(ctx, log, current); {
	case errors.Is(err, retry.ErrUnreadable):
		r.replaceUnreadableCheckpoints(ctx, current)
	case err != nil && !errors.Is(err, checkpoint.ErrDamaged):
		return err
	case err != nil && slices.ContainsFunc(log.GetCatalog().Verified, func(verified catalog.Checkpoint) bool { return verified.IsDamaged }):
		// Otherwise the checkpoint was dropped while it was read.
		r.config.Logger.Error("replacing an incomplete checkpoint", "error", err)
	}
	basePosition := getBasePosition(current)
	missingPosition, err := r.config.Auditor.FindMissingPosition(ctx, basePosition, appliedPosition)
	if err != nil {
		return err
	}
	for _, position := range append(reportedPositions, missingPosition) {
		if position > max(basePosition, r.GetDamagedPosition()) && position <= appliedPosition {
			if err := r.repairEntry(ctx, position); err != nil {
				return err
			}
		}
	}
	if len(reportedPositions) > 0 {
		if err := r.replaceRetiredCheckpoints(ctx, current.GetNewest().Position, appliedPosition); err != nil {
			return err
		}
	}
	return r.config.DeleteExpiredReports(ctx)
}

// replaceRetiredCheckpoints makes checkpoints due if a marker that the log has passed retires the entries
// above the newest one. Only a stray marker does, and a member below it cannot serve without a later checkpoint.
func (r *Repairer) replaceRetiredCheckpoints(ctx context.Context, newestPosition, appliedPosition uint64) error {
	if isTruncated, err := r.config.LogStore.IsRetired(ctx, newestPosition+1); err != nil || !isTruncated {
		return err
	}
	if isTruncated, err := r.config.LogStore.IsRetired(ctx, appliedPosition+1); err != nil || isTruncated {
		return err
	}
	r.requestCheckpoints(appliedPosition)
	return nil
}

// replaceUnreadableCheckpoints has checkpoints written until neither of the newest two has an unreadable manifest.
func (r *Repairer) replaceUnreadableCheckpoints(ctx context.Context, current catalog.Catalog) {
	for _, verified := range []catalog.Checkpoint{current.GetNewest(), current.GetFallback()} {
		if verified.ID == 0 {
			return
		}
		if _, err := r.config.Repository.ReadManifest(ctx, verified.ID); errors.Is(err, retry.ErrUnreadable) {
			r.config.Logger.Warn("writing checkpoints above one whose manifest the store cannot read", "checkpoint_id", verified.ID, "error", err)
			r.requestCheckpoints(verified.Position + 1)
			return
		}
	}
}

// requestCheckpoints makes checkpoints due until two are at or above position.
func (r *Repairer) requestCheckpoints(position uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.damagedPosition = max(r.damagedPosition, position)
	r.config.CheckpointDue.Notify()
}
