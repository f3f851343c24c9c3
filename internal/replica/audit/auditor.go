// Package audit finds contradictions between the bucket, the data directory and other members.
// It decides that a member must stop or restore, and never changes a database or the log's objects.
package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
)

const (
	// ReportPollInterval is how often a member reads the member records while it waits for, or expects, a report in one.
	ReportPollInterval = 2 * time.Second

	// minComparedCount covers the default log retention at the reference load.
	minComparedCount    = 1 << 15
	readConcurrency     = 32
	appliedSaveInterval = 100 * time.Millisecond
)

// Config configures NewAuditor.
type Config struct {
	Scheduler  scheduler.Scheduler
	Logger     *slog.Logger
	LogStore   *logstore.Store
	Repository *checkpoint.Repository
	Directory  *datadir.Directory
	Applied    *datadir.AppliedEntries
	Reports    *StopReports
}

// Auditor compares the stored log with the entries that the data directory has applied.
//
// It reads without pins, so an object that differs is evidence only if its segment is not retired afterwards.
// RecordEntries never replaces the checksum of a position with another one.
type Auditor struct {
	config       Config
	entryApplied scheduler.Signal
}

// NewAuditor sends no request.
func NewAuditor(config Config) *Auditor {
	return &Auditor{config: config, entryApplied: config.Scheduler.NewSignal()}
}

// RecordEntries precedes the apply of entries. It returns a stop if one, or the predecessor
// that it names, differs from an entry that was applied before a crash or restore.
func (a *Auditor) RecordEntries(entries []logformat.Entry) error {
	for _, entry := range entries {
		if a.config.Applied.IsReplacedBy(entry) {
			return a.newReplacedStop(entry.Position)
		}
		if named := entry.Predecessor; named.Checksum != 0 && a.config.Applied.IsReplacedBy(logformat.Entry{Position: named.Position, Checksum: named.Checksum}) {
			return a.config.Directory.NewStop(datadir.StopUntilRepaired, logformat.FormatName(named.Position), "held another entry than the one that this member applied, according to "+logformat.FormatName(entry.Position))
		}
		a.config.Applied.Add(entry)
		a.entryApplied.Notify()
	}
	return nil
}

// RunSaves writes in the background, so that a slow disk does not delay apply.
func (a *Auditor) RunSaves(ctx context.Context) error {
	for hasFailed := false; ; {
		if err := a.entryApplied.Wait(ctx, scheduler.NoTimeout); err != nil {
			return err
		}
		if err := a.config.Applied.Save(); err != nil && !hasFailed {
			hasFailed = true
			a.config.Logger.Warn("cannot save the checksums of applied entries", "error", err)
		}
		if err := a.config.Scheduler.Sleep(ctx, appliedSaveInterval); err != nil {
			return err
		}
	}
}

// ExamineEntry compares the object at a committed position with the entry that was applied there.
func (a *Auditor) ExamineEntry(ctx context.Context, position uint64) (logstore.Condition, error) {
	checksum, isKnown := a.config.Applied.GetChecksum(position)
	if !isKnown {
		checksum = 0
	}
	condition, _, err := a.config.LogStore.AuditEntry(ctx, position, checksum)
	return condition, err
}

// listPositions returns the positions above basePosition, and up to lastPosition, that hold an object other than a tombstone.
func (a *Auditor) listPositions(ctx context.Context, basePosition, lastPosition uint64) (positions []uint64, err error) {
	err = a.config.LogStore.ScanPositions(ctx, basePosition+1, lastPosition, func(object logstore.ObjectInfo) bool {
		if !object.IsTombstone() {
			positions = append(positions, object.Position)
		}
		return true
	})
	return positions, err
}

// FindMissingPosition returns the highest position above basePosition, and up to
// lastPosition, that a listing of the log lacks, or 0.
func (a *Auditor) FindMissingPosition(ctx context.Context, basePosition, lastPosition uint64) (uint64, error) {
	if lastPosition <= basePosition {
		return 0, nil
	}
	positions, err := a.listPositions(ctx, basePosition, lastPosition)
	for position := lastPosition; position > basePosition && err == nil; position-- {
		if _, isListed := slices.BinarySearch(positions, position); !isListed {
			return position, nil
		}
	}
	return 0, err
}

// FindUnrestorablePosition returns the highest applied position that neither the log nor the newest checkpoint holds, or 0.
func (a *Auditor) FindUnrestorablePosition(ctx context.Context) (uint64, error) {
	newest, err := a.config.Repository.FindNewestManifest(ctx)
	if err != nil {
		return 0, err
	}
	return a.FindMissingPosition(ctx, newest.Position, a.config.Applied.GetLastPosition())
}

// hasDataFrom reports whether a checkpoint or an entry of this cluster is at or above position.
func (a *Auditor) hasDataFrom(ctx context.Context, position uint64) (bool, error) {
	hasEntry := false
	err := a.config.LogStore.ScanPositions(ctx, position, logstore.MaxPosition, func(object logstore.ObjectInfo) bool {
		hasEntry = !object.IsTombstone() && isEntryOfCluster(ctx, a.config.LogStore, object.Position)
		return !hasEntry
	})
	if err != nil || hasEntry {
		return true, err
	}
	// This comes second, so that it covers the entries that were collected meanwhile.
	newest, err := a.config.Repository.FindNewestManifest(ctx)
	return newest.Position >= position, err
}

func (a *Auditor) newReplacedStop(position uint64) error {
	return a.config.Directory.NewStop(datadir.StopUntilRepaired, logformat.FormatName(position), "holds another entry than the one that this member applied")
}

// CheckAppliedEntry returns a stop if the store has lost its log from position on,
// or holds another entry there. Otherwise it returns the condition of the entry.
func (a *Auditor) CheckAppliedEntry(ctx context.Context, position uint64) (logstore.Condition, error) {
	condition, err := a.ExamineEntry(ctx, position)
	if err != nil || condition == logstore.EntryIntact || condition == logstore.EntryRetired {
		return condition, err
	}
	if err := a.config.LogStore.CheckIdentity(ctx); err != nil {
		return 0, err
	}
	if condition == logstore.EntryReplaced {
		return 0, a.newReplacedStop(position)
	}
	if condition == logstore.EntryMissing {
		// Other members may have acknowledged later entries, so no checkpoint can repair this.
		if hasData, err := a.hasDataFrom(ctx, position); err != nil {
			return 0, err
		} else if !hasData {
			return 0, a.config.Directory.NewStop(datadir.StopUntilRepaired, logformat.FormatName(position), "is missing with all later entries, but this member has applied it")
		}
	}
	return condition, nil
}

// CheckLocalState precedes every use or replacement of the local state, which is at statePosition.
func (a *Auditor) CheckLocalState(ctx context.Context, statePosition uint64) error {
	lastPosition := a.config.Applied.GetLastPosition()
	if lastPosition != 0 {
		if _, err := a.CheckAppliedEntry(ctx, lastPosition); err != nil {
			return err
		}
	}
	if statePosition <= lastPosition {
		return nil
	}
	// No checksum is known, so a listing tells as much as the object, and a GET that hangs does not block the start.
	if positions, err := a.listPositions(ctx, statePosition-1, statePosition); err != nil || len(positions) > 0 {
		return err
	}
	_, err := a.CheckAppliedEntry(ctx, statePosition)
	return err
}

// findFirstComparedPosition skips the tombstones of dead members, and the part
// of the recovery window that neither is recent nor can be replayed by a member.
func (a *Auditor) findFirstComparedPosition(ctx context.Context, lastPosition uint64) (uint64, error) {
	ids, err := a.config.Repository.ListVerified(ctx)
	var oldest checkpoint.Manifest
	if len(ids) > 0 {
		oldest, err = a.config.Repository.ReadManifest(ctx, ids[len(ids)-1])
	}
	if err != nil && !errors.Is(err, checkpoint.ErrDamaged) && !errors.Is(err, retry.ErrUnreadable) {
		return 0, err
	}
	position := max(min(oldest.Position, lastPosition-min(lastPosition, minComparedCount)), lastPosition-min(lastPosition, datadir.AppliedSlotCount), 1)
	for ; position < lastPosition; position++ {
		if _, isKnown := a.config.Applied.GetChecksum(position); isKnown {
			break
		}
	}
	if isRetired, err := a.config.LogStore.IsRetired(ctx, position); err != nil || !isRetired {
		return position, err
	}
	firstPosition, err := a.config.LogStore.FindFirstPosition(ctx)
	return max(position, firstPosition), err
}

// CheckAppliedEntries returns a stop if any recent entry differs from the one that was applied.
func (a *Auditor) CheckAppliedEntries(ctx context.Context) error {
	lastPosition := a.config.Applied.GetLastPosition()
	firstPosition, err := a.findFirstComparedPosition(ctx, lastPosition)
	if err != nil {
		return err
	}
	positions, err := a.listPositions(ctx, firstPosition-1, lastPosition)
	if err != nil {
		return err
	}
	positions = slices.DeleteFunc(positions, func(position uint64) bool {
		_, isKnown := a.config.Applied.GetChecksum(position)
		return !isKnown
	})
	return scheduler.ForEach(ctx, a.config.Scheduler, len(positions), readConcurrency, func(ctx context.Context, index int) error {
		condition, err := a.ExamineEntry(ctx, positions[index])
		if condition == logstore.EntryReplaced {
			return a.newReplacedStop(positions[index])
		}
		if condition == logstore.EntryUnreadable {
			return fmt.Errorf("%s: %w", logformat.FormatName(positions[index]), retry.ErrUnreadable)
		}
		return err
	})
}

// CheckRepaired returns stop unless the store again holds what the member has read.
// A truncated log proves nothing, so it does not end the stop.
func (a *Auditor) CheckRepaired(ctx context.Context, stop *datadir.StopError) error {
	if stop.Kind != datadir.StopUntilRepaired {
		return stop
	}
	faultPosition, _ := logformat.ParseName(stop.Cause.Key)
	for _, position := range []uint64{faultPosition, a.config.Applied.GetLastPosition()} {
		if position == 0 {
			continue
		}
		condition, err := a.ExamineEntry(ctx, position)
		if err != nil {
			return err
		}
		// An intact object in a retired segment may be one that this member wrote there.
		if isRetired, err := a.config.LogStore.IsRetired(ctx, position); err != nil {
			return err
		} else if isRetired || condition != logstore.EntryIntact {
			return stop
		}
	}
	if missingPosition, err := a.FindUnrestorablePosition(ctx); err != nil {
		return err
	} else if missingPosition != 0 {
		a.config.Logger.Error("the store still lacks an entry that this member has applied", "key", logformat.FormatName(missingPosition))
		return stop
	}
	if err := a.CheckAppliedEntries(ctx); err != nil {
		return err
	}
	if err := a.config.Reports.withdrawReport(ctx); err != nil {
		return err
	}
	a.config.Logger.Info("the store again holds what this member has read", "key", stop.Cause.Key)
	return a.config.Directory.ClearStop()
}
