package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// This file compares the log with what the member has applied. It reads without
// pins: an object that differs is evidence only if its segment is not retired afterwards.

const (
	// auditInterval bounds how long a busy member overlooks the loss of the newest entries.
	auditInterval = 5 * time.Second
	// minComparedCount covers the default log retention at the reference load.
	minComparedCount = 1 << 15
)

// examineEntry compares the object at a committed position with the entry that was applied there.
func (m *Manager) examineEntry(ctx context.Context, position uint64) (logstore.Condition, error) {
	checksum, isKnown := m.applied.getChecksum(position)
	if !isKnown {
		checksum = 0
	}
	condition, _, err := m.logStore.AuditEntry(ctx, position, checksum)
	return condition, err
}

// listPositions returns the positions above basePosition, and up to lastPosition, that hold an object other than a tombstone.
func (m *Manager) listPositions(ctx context.Context, basePosition, lastPosition uint64) (positions []uint64, err error) {
	err = m.logStore.ScanPositions(ctx, basePosition+1, lastPosition, func(object logstore.ObjectInfo) bool {
		if !object.IsTombstone() {
			positions = append(positions, object.Position)
		}
		return true
	})
	return positions, err
}

// hasDataFrom reports whether a checkpoint or an entry of this cluster is at or above position.
func (m *Manager) hasDataFrom(ctx context.Context, position uint64) (bool, error) {
	hasEntry := false
	err := m.logStore.ScanPositions(ctx, position, logstore.MaxPosition, func(object logstore.ObjectInfo) bool {
		hasEntry = !object.IsTombstone() && isEntryOfCluster(ctx, m.logStore, object.Position)
		return !hasEntry
	})
	if err != nil || hasEntry {
		return true, err
	}
	// This comes second, so that it covers the entries that were collected meanwhile.
	newest, err := m.findNewestManifest(ctx)
	return newest.Position >= position, err
}

func (m *Manager) newReplacedStop(position uint64) error {
	return m.directory.newStop(stopUntilRepaired, logformat.FormatName(position), "holds another entry than the one that this member applied")
}

// checkAppliedEntry returns a stop if the store has lost its log from position on,
// or holds another entry there. Otherwise it returns the condition of the entry.
func (m *Manager) checkAppliedEntry(ctx context.Context, position uint64) (logstore.Condition, error) {
	condition, err := m.examineEntry(ctx, position)
	if err != nil || condition == logstore.EntryIntact || condition == logstore.EntryRetired {
		return condition, err
	}
	if err := m.logStore.CheckIdentity(ctx); err != nil {
		return 0, err
	}
	if condition == logstore.EntryReplaced {
		return 0, m.newReplacedStop(position)
	}
	if condition == logstore.EntryMissing {
		// Other members may have acknowledged later entries, so no checkpoint can repair this.
		if hasData, err := m.hasDataFrom(ctx, position); err != nil {
			return 0, err
		} else if !hasData {
			return 0, m.directory.newStop(stopUntilRepaired, logformat.FormatName(position), "is missing with all later entries, but this member has applied it")
		}
	}
	return condition, nil
}

// checkLocalState precedes every use or replacement of the local state, which is at statePosition.
func (m *Manager) checkLocalState(ctx context.Context, statePosition uint64) error {
	lastPosition := m.applied.getLastPosition()
	if lastPosition != 0 {
		if _, err := m.checkAppliedEntry(ctx, lastPosition); err != nil {
			return err
		}
	}
	if statePosition <= lastPosition {
		return nil
	}
	// No checksum is known, so a listing tells as much as the object, and a GET that hangs does not block the start.
	if positions, err := m.listPositions(ctx, statePosition-1, statePosition); err != nil || len(positions) > 0 {
		return err
	}
	_, err := m.checkAppliedEntry(ctx, statePosition)
	return err
}

// findFirstComparedPosition skips the tombstones of dead members, and the part
// of the recovery window that neither is recent nor can be replayed by a member.
func (m *Manager) findFirstComparedPosition(ctx context.Context, lastPosition uint64) (uint64, error) {
	ids, err := m.repository.ListVerified(ctx)
	var oldest checkpoint.Manifest
	if len(ids) > 0 {
		oldest, err = m.repository.ReadManifest(ctx, ids[len(ids)-1])
	}
	if err != nil && !errors.Is(err, checkpoint.ErrDamaged) && !errors.Is(err, retry.ErrUnreadable) {
		return 0, err
	}
	position := max(min(oldest.Position, lastPosition-min(lastPosition, minComparedCount)), lastPosition-min(lastPosition, appliedSlotCount), 1)
	for ; position < lastPosition; position++ {
		if _, isKnown := m.applied.getChecksum(position); isKnown {
			break
		}
	}
	if isRetired, err := m.logStore.IsRetired(ctx, position); err != nil || !isRetired {
		return position, err
	}
	firstPosition, err := m.logStore.FindFirstPosition(ctx)
	return max(position, firstPosition), err
}

// checkAppliedEntries returns a stop if any recent entry differs from the one that was applied.
func (m *Manager) checkAppliedEntries(ctx context.Context) error {
	lastPosition := m.applied.getLastPosition()
	firstPosition, err := m.findFirstComparedPosition(ctx, lastPosition)
	if err != nil {
		return err
	}
	positions, err := m.listPositions(ctx, firstPosition-1, lastPosition)
	if err != nil {
		return err
	}
	positions = slices.DeleteFunc(positions, func(position uint64) bool {
		_, isKnown := m.applied.getChecksum(position)
		return !isKnown
	})
	return scheduler.ForEach(ctx, m.config.Scheduler, len(positions), replayWindow, func(ctx context.Context, index int) error {
		condition, err := m.examineEntry(ctx, positions[index])
		if condition == logstore.EntryReplaced {
			return m.newReplacedStop(positions[index])
		}
		if condition == logstore.EntryUnreadable {
			return fmt.Errorf("%s: %w", logformat.FormatName(positions[index]), retry.ErrUnreadable)
		}
		return err
	})
}

// checkRepaired returns stop unless the store again holds what the member has read.
// A truncated log proves nothing, so it does not end the stop.
func (m *Manager) checkRepaired(ctx context.Context, stop *StopError) error {
	if stop.kind != stopUntilRepaired {
		return stop
	}
	faultPosition, _ := logformat.ParseName(stop.Cause.Key)
	for _, position := range []uint64{faultPosition, m.applied.getLastPosition()} {
		if position == 0 {
			continue
		}
		condition, err := m.examineEntry(ctx, position)
		if err != nil {
			return err
		}
		// An intact object in a retired segment may be one that this member wrote there.
		if isRetired, err := m.logStore.IsRetired(ctx, position); err != nil {
			return err
		} else if isRetired || condition != logstore.EntryIntact {
			return stop
		}
	}
	if missingPosition, err := m.findUnrestorablePosition(ctx); err != nil {
		return err
	} else if missingPosition != 0 {
		m.config.Logger.Error("the store still lacks an entry that this member has applied", "key", logformat.FormatName(missingPosition))
		return stop
	}
	if err := m.checkAppliedEntries(ctx); err != nil {
		return err
	}
	if err := m.deleteReport(ctx, formatReportKey(m.config.MemberID)); err != nil {
		return err
	}
	m.config.Logger.Info("the store again holds what this member has read", "key", stop.Cause.Key)
	return m.directory.clearStop()
}

// ReportDamage implements log.Config.OnDamage.
func (m *Manager) ReportDamage(position uint64, _ *objectstore.ContradictionError) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.suspectPosition = max(m.suspectPosition, position)
	m.auditRequested.Notify()
}

// runAudits checks the entries that the log reports. The log rereads only the last
// entry of an idle member, but a busy one writes new entries above those that were
// deleted. So this also checks the entry that was the last one an interval ago.
func (m *Manager) runAudits(ctx context.Context) error {
	for {
		previousPosition := m.applied.getLastPosition()
		if err := m.auditRequested.Wait(ctx, auditInterval); err != nil {
			return err
		}
		m.mutex.Lock()
		position := m.suspectPosition
		m.suspectPosition = 0
		m.mutex.Unlock()
		if position == 0 && m.applied.getLastPosition() != previousPosition {
			position = previousPosition
		}
		if position == 0 {
			continue
		}
		if err := m.repairEntry(ctx, position); ignoreUnreadable(err) != nil {
			return err
		}
	}
}

// RecordEntries precedes the apply of entries. It returns a stop if one, or the predecessor
// that it names, differs from an entry that was applied before a crash or restore.
func (m *Manager) RecordEntries(entries []logformat.Entry) error {
	for _, entry := range entries {
		if m.applied.isReplacedBy(entry) {
			return m.newReplacedStop(entry.Position)
		}
		if named := entry.Predecessor; named.Checksum != 0 && m.applied.isReplacedBy(logformat.Entry{Position: named.Position, Checksum: named.Checksum}) {
			return m.directory.newStop(stopUntilRepaired, logformat.FormatName(named.Position), "held another entry than the one that this member applied, according to "+logformat.FormatName(entry.Position))
		}
		m.applied.add(entry)
		m.entryApplied.Notify()
	}
	return nil
}
