package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// This file repairs a bucket that has lost objects. A serving member writes
// checkpoints above the damage, and a member that needs the objects waits for one.

const (
	// The survey lists the log that a restore needs once in a retention period, within these limits.
	minimumSurveyInterval = 5 * time.Second
	maximumSurveyInterval = 5 * time.Minute
	// While a member has been starting for less than startPeriod, the others read
	// its record every reportPollInterval, in case it reports damage.
	startPeriod        = time.Minute
	reportPollInterval = 2 * time.Second
	// relayRetryDelay is how long a member waits for a checkpoint of release 0.1, which writes none for a gap.
	relayRetryDelay = 5 * time.Second
)

// getBasePosition returns the position above which a restore may need the log.
func getBasePosition(current catalog.Catalog) uint64 {
	return cmp.Or(current.GetFallback().Position, current.GetNewest().Position)
}

// repairEntry checks an applied entry. If it is unreadable and a restore may need
// it, checkpoints become due until two are at or above it.
func (m *Manager) repairEntry(ctx context.Context, position uint64) error {
	if position <= getBasePosition(m.machine.Catalog()) {
		return m.logStore.CheckIdentity(ctx) // The first position of a restored cluster has no entry.
	}
	condition, err := m.checkAppliedEntry(ctx, position)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil && condition != logstore.EntryIntact && condition != logstore.EntryRetired && position > m.damagedPosition {
		m.damagedPosition = position
		if condition == logstore.EntryUnreadable {
			m.config.Logger.Warn("the store cannot read a log object that this member has applied; writing checkpoints above it", "key", logformat.FormatName(position))
		} else {
			m.config.Logger.Error("a log object that this member has applied is missing or damaged; checkpoints above it will replace it", "key", logformat.FormatName(position))
		}
		m.checkpointerWakeup.Notify()
	}
	return err
}

func (m *Manager) getDamagedPosition() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.damagedPosition
}

// runSurveys looks for damage when a member reports some, and periodically while isResponsible.
func (m *Manager) runSurveys(ctx context.Context, log checkpoint.Log, isResponsible func() bool) error {
	interval := min(max(m.config.LogRetention, minimumSurveyInterval), maximumSurveyInterval)
	nextSurveyTime, reportTimes := m.config.Scheduler.Now()+interval, map[uint64]time.Time{}
	for m.config.Scheduler.Sleep(ctx, reportPollInterval) == nil {
		var reportedPositions []uint64
		now := m.config.Clock.EstimateTime()
		for _, record := range m.config.Registry.GetRecords() {
			if record.ID == m.config.MemberID {
				continue
			}
			if !record.IsReady && record.IsLive(now) && record.IsProgressing(now, startPeriod) {
				m.config.Registry.RequestRefresh()
			}
			if record.DamagedPosition != 0 && !reportTimes[record.ID].Equal(record.WrittenAt) {
				reportTimes[record.ID], reportedPositions = record.WrittenAt, append(reportedPositions, record.DamagedPosition)
			}
		}
		if len(reportedPositions) > 0 || m.config.Scheduler.Now() >= nextSurveyTime && isResponsible() {
			if err := m.surveyBucket(ctx, log, reportedPositions); ignoreUnreadable(err) != nil {
				return err
			}
			nextSurveyTime = m.config.Scheduler.Now() + interval
		}
	}
	return ctx.Err()
}

// surveyBucket has the checkpoints replaced unless either of them, with the log
// above it, restores this member's state. A listing shows missing objects, and only
// a report shows damaged content.
func (m *Manager) surveyBucket(ctx context.Context, log checkpoint.Log, reportedPositions []uint64) error {
	if err := m.logStore.CheckIdentity(ctx); err != nil {
		return err
	}
	if err := m.deleteStrayMarkers(ctx); ignoreUnreadable(err) != nil {
		return err
	}
	current, appliedPosition := log.GetCatalog(), m.machine.Position()
	switch err := m.repository.Reconcile(ctx, log, current); {
	case errors.Is(err, retry.ErrUnreadable):
		m.replaceUnreadableCheckpoints(ctx, current)
	case err != nil && !errors.Is(err, checkpoint.ErrDamaged):
		return err
	case err != nil && slices.ContainsFunc(log.GetCatalog().Verified, func(verified catalog.Checkpoint) bool { return verified.IsDamaged }):
		// Otherwise the checkpoint was dropped while it was read.
		m.config.Logger.Error("replacing an incomplete checkpoint", "error", err)
	}
	basePosition := getBasePosition(current)
	missingPosition, err := m.findMissingPosition(ctx, basePosition, appliedPosition)
	if err != nil {
		return err
	}
	for _, position := range append(reportedPositions, missingPosition) {
		if position > max(basePosition, m.getDamagedPosition()) && position <= appliedPosition {
			if err := m.repairEntry(ctx, position); err != nil {
				return err
			}
		}
	}
	if len(reportedPositions) > 0 {
		if err := m.replaceRetiredCheckpoints(ctx, current.GetNewest().Position, appliedPosition); err != nil {
			return err
		}
	}
	return m.deleteExpiredReports(ctx)
}

// replaceRetiredCheckpoints makes checkpoints due if a marker that the log has passed retires the entries
// above the newest one. Only a stray marker does, and a member below it cannot serve without a later checkpoint.
func (m *Manager) replaceRetiredCheckpoints(ctx context.Context, newestPosition, appliedPosition uint64) error {
	if isTruncated, err := m.logStore.IsRetired(ctx, newestPosition+1); err != nil || !isTruncated {
		return err
	}
	if isTruncated, err := m.logStore.IsRetired(ctx, appliedPosition+1); err != nil || isTruncated {
		return err
	}
	m.requestCheckpoints(appliedPosition)
	return nil
}

// requestCheckpoints makes checkpoints due until two are at or above position.
func (m *Manager) requestCheckpoints(position uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.damagedPosition = max(m.damagedPosition, position)
	m.checkpointerWakeup.Notify()
}

// findMissingPosition returns the highest position above basePosition, and up to
// lastPosition, that a listing of the log lacks, or 0.
func (m *Manager) findMissingPosition(ctx context.Context, basePosition, lastPosition uint64) (uint64, error) {
	if lastPosition <= basePosition {
		return 0, nil
	}
	positions, err := m.listPositions(ctx, basePosition, lastPosition)
	for position := lastPosition; position > basePosition && err == nil; position-- {
		if _, isListed := slices.BinarySearch(positions, position); !isListed {
			return position, nil
		}
	}
	return 0, err
}

// findUnrestorablePosition returns the highest applied position that neither the log nor the newest checkpoint holds, or 0.
func (m *Manager) findUnrestorablePosition(ctx context.Context) (uint64, error) {
	newest, err := m.findNewestManifest(ctx)
	if err != nil {
		return 0, err
	}
	return m.findMissingPosition(ctx, newest.Position, m.applied.getLastPosition())
}

// waitForRepair returns nil once the entry that stop names is readable, the state is
// above it, or peers should be asked for it again. It returns stop if no running member can write a checkpoint.
func (m *Manager) waitForRepair(ctx context.Context, stop *StopError) error {
	position, _ := logformat.ParseName(stop.Cause.Key)
	m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = position })
	relayRetryTime := m.config.Scheduler.Now() + relayRetryDelay
	for nextLogTime := m.config.Scheduler.Now(); m.machine == nil || m.machine.Position() < position; {
		if condition, err := m.examineEntry(ctx, position); err != nil {
			return err
		} else if condition != logstore.EntryMissing && condition != logstore.EntryDamaged && condition != logstore.EntryUnreadable {
			if err := m.restoreIfNecessary(ctx); err != nil {
				return err
			}
			break
		}
		// The records are read first, so a member that writes a checkpoint and stops is not missed.
		records, err := registry.ReadRecords(ctx, m.store)
		if ignoreUnreadable(err) != nil {
			return err
		}
		switch err := m.restoreNewest(ctx, position); {
		case err == nil:
			continue
		case ctx.Err() != nil:
			return err
		case !errors.Is(err, errNoCheckpoint):
			m.config.Logger.Error("restore failed", "error", err, "retry_delay", reportPollInterval)
		case !slices.ContainsFunc(records, m.canRepair):
			// The next start finds the gap again, unless a wrong member record was its only evidence.
			return errors.Join(stop, m.directory.clearStop())
		case m.machine != nil && m.config.Scheduler.Now() >= relayRetryTime && !slices.ContainsFunc(records, m.repairsOnReport):
			// The log asks those peers for the entry again, since they may have connected too late, and otherwise reports the gap again.
			return m.directory.clearStop()
		case m.config.Scheduler.Now() >= nextLogTime:
			nextLogTime = m.config.Scheduler.Now() + progressLogPeriod
			m.config.Logger.Error("not serving until a running member has written a checkpoint above a missing or damaged log object (see `tailrace verify`)", "error", stop.Cause)
		}
		if err := m.config.Scheduler.Sleep(ctx, reportPollInterval); err != nil {
			return err
		}
	}
	return m.directory.clearStop()
}

func (m *Manager) canRepair(record registry.Record) bool {
	return record.ID != m.config.MemberID && record.DamagedPosition == 0 && record.IsLive(m.config.Clock.EstimateTime())
}

// repairsOnReport is false for a member of release 0.1, whose record has no cluster ID.
func (m *Manager) repairsOnReport(record registry.Record) bool {
	return m.canRepair(record) && record.ClusterID != 0
}
