package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// Replaying an entry at the reference load takes as long as downloading
	// about downloadBytesPerEntry. Below minimumRestoreLag, neither takes long.
	downloadBytesPerEntry = 128 << 10
	minimumRestoreLag     = 1024

	// incomingCacheSize is for a database that is opened only to read its position and hash.
	incomingCacheSize = 1 << 20

	initialRestoreDelay = 250 * time.Millisecond
	maximumRestoreDelay = 10 * time.Second
	progressLogPeriod   = 5 * time.Second
)

var (
	errNoCheckpoint    = errors.New("no usable checkpoint, and the start of the log is truncated; waiting for a running member to upload one")
	errSuperseded      = errors.New("the log above the checkpoint is truncated")
	errOutdatedListing = errors.New("the verified checkpoints have changed since they were listed")
)

func (m *Manager) openMachine(name string, cacheSize int64) (*state.Machine, error) {
	options := m.config.State
	options.ClusterID, options.Directory, options.CacheSize = m.config.Identity.ClusterID, m.directory.getPath(name), cacheSize
	options.Logger, options.OnFailure = m.config.Logger, func(failure error) {
		if name == stateName && errors.Is(failure, mvcc.ErrUnreadableFile) && !mvcc.IsShortage(failure) {
			_ = m.directory.createMarker() // ClassifyFailure repeats this, unless Pebble panics first.
		}
		m.storageFailed.Notify()
	}
	options.InitialSettings = m.config.Identity.InitialSettings
	return state.Open(options)
}

// openState sets m.machine.
func (m *Manager) openState(ctx context.Context) error {
	if err := m.directory.checkOwner(m.config.Identity); err != nil {
		return err
	}
	stop, err := m.directory.loadStop()
	if err == nil && stop != nil && stop.kind != stopForGap {
		err = m.checkRepaired(ctx, stop)
	}
	if err != nil {
		return err
	}
	var position uint64
	if m.wasRestoreForced = m.directory.isRestoreRequired(); !m.wasRestoreForced {
		switch m.machine, err = m.openMachine(stateName, m.config.State.CacheSize); {
		case errors.Is(err, state.ErrWrongCluster), errors.Is(err, mvcc.ErrUnknownFormat):
			return err
		case mvcc.IsShortage(err):
			m.freeReplacedState(ctx, err)
			return fmt.Errorf("%w: %w", ErrRestoreRequired, err) // The next Open finds the database as it is.
		case err != nil:
			m.config.Logger.Warn("discarding a local state that does not open", "error", err)
		default:
			position = m.machine.Position()
			m.isDatabaseNew = position == 0
		}
	}
	if err := m.checkLocalState(ctx, position); err != nil {
		return err
	}
	if err := m.discardForeignState(ctx); err != nil {
		return err
	}
	// Of several repaired members, the most advanced one passes, and its start ends its report.
	if err := m.checkStopReports(ctx, max(position, m.applied.getLastPosition())); err != nil {
		return err
	}
	if err := m.restoreIfNecessary(ctx); err != nil {
		return err
	}
	if stop != nil && stop.kind == stopForGap {
		return m.waitForRepair(ctx, stop)
	}
	return nil
}

// restoreIfNecessary replaces the state if none is open, or if it is too far behind.
func (m *Manager) restoreIfNecessary(ctx context.Context) error {
	// One attempt only: a member that kept failing would hold the replay base back forever.
	if replayBaseID, isSet := m.directory.readReplayBaseID(); isSet {
		// The log arbitrates a hash mismatch only if it is still the log that this member applied.
		if err := m.checkAppliedEntries(ctx); err != nil {
			return err
		}
		m.directory.markState(diverged)
		err := m.loadFromReplayBase(ctx, replayBaseID, func(manifest checkpoint.Manifest) error { return m.restoreManifest(ctx, manifest) })
		if err == nil || ctx.Err() != nil {
			return err
		}
		m.config.Logger.Error("cannot restore the oldest checkpoint", "checkpoint_id", replayBaseID, "error", err)
	}
	for delay := initialRestoreDelay; ; delay = min(2*delay, maximumRestoreDelay) {
		err := m.attemptRestore(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		// No checkpoint will appear in a prefix that was deleted.
		if err := m.logStore.CheckIdentity(ctx); err != nil {
			return err
		}
		if errors.Is(err, errNoCheckpoint) || errors.Is(err, retry.ErrUnreadable) {
			// The empty state cannot read position 1 either. The report makes running members check the checkpoints.
			m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = 1 })
		}
		if errors.Is(err, errNoCheckpoint) {
			if err := m.deleteStrayMarkers(ctx); ignoreUnreadable(err) != nil {
				return err
			}
			if markerKey, _ := m.logStore.FindLastRetirementKey(ctx); markerKey != "" { // Only the end of ctx is an error.
				err = fmt.Errorf("%w (the last retirement marker is %s)", err, markerKey)
			}
		}
		m.config.Logger.Error("restore failed", "error", err, "retry_delay", delay)
		if err := m.config.Scheduler.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (m *Manager) attemptRestore(ctx context.Context) error {
	if m.machine == nil {
		if err := m.classifyClosedState(ctx); err != nil {
			return err
		}
		return m.restoreNewest(ctx, 0)
	}
	position := m.machine.Position()
	isTruncated, err := m.logStore.IsRetired(ctx, position+1)
	if ignoreUnreadable(err) != nil {
		return err
	}
	// A later checkpoint does not depend on an unreadable marker.
	if isTruncated || err != nil {
		if err := m.markTruncatedState(ctx, position); err != nil {
			return err
		}
		if restoreErr := m.restoreNewest(ctx, position+1); restoreErr != nil {
			return cmp.Or(err, restoreErr)
		}
		return nil
	}
	if isFaster, err := m.isRestoreFaster(ctx, position); err != nil || !isFaster {
		return err
	}
	if err = m.restoreNewest(ctx, position+1); err != nil && ctx.Err() == nil && m.machine != nil {
		m.config.Logger.Warn("replaying the log, because no later checkpoint could be restored", "position", position, "error", err)
		return nil
	}
	return err
}

// classifyClosedState is markTruncatedState for a state that is damaged, or that was closed for the operator.
func (m *Manager) classifyClosedState(ctx context.Context) error {
	result := m.directory.getVerdict(stateName)
	position := m.truncatedPosition
	// A state beside a replaced one has never served.
	if position == 0 && result == confirmed && !m.directory.contains(replacedName) {
		position = m.applied.getLastPosition()
	}
	if position == 0 || result == diverged || !m.directory.contains(stateName) {
		return nil
	}
	if isTruncated, err := m.logStore.IsRetired(ctx, position); ignoreUnreadable(err) != nil || err == nil && !isTruncated {
		return err
	}
	return m.markTruncatedState(ctx, position)
}

// markTruncatedState records the verdict on the state, which is at position and behind the truncation.
func (m *Manager) markTruncatedState(ctx context.Context, position uint64) error {
	result, err := m.classifyTruncatedState(ctx, position)
	switch {
	case err != nil:
		return err
	case result == diverged && position == 0:
		m.config.Logger.Error("the truncated log had other entries than this member applied, so the bucket may have lost acknowledged writes; the database is empty")
		return nil
	case result == diverged:
		m.config.Logger.Error("the truncated log had other entries than this member applied, so the bucket may have lost acknowledged writes; the database is kept after the restore",
			"position", position, "directory", m.directory.getPath(string(result)))
	case result == unconfirmed:
		m.config.Logger.Warn("no checksum of the truncated log confirms the database, so it is kept even on a full disk (delete it unless the bucket was rolled back)",
			"position", position, "directory", m.directory.getPath(stateName), "directory_after_restore", m.directory.getPath(string(result)))
	}
	m.truncatedPosition = position
	m.directory.markState(result)
	if result == diverged {
		m.closeState() // Any checkpoint may replace it, even a lower one.
	}
	return nil
}

// isRestoreFaster reports whether a restore is faster than a replay from position, which an unreadable entry blocks.
func (m *Manager) isRestoreFaster(ctx context.Context, position uint64) (bool, error) {
	ids, err := m.repository.ListVerified(ctx)
	if err != nil || len(ids) == 0 || position == 0 {
		return len(ids) > 0, err
	}
	newest, err := m.repository.ReadManifest(ctx, ids[0])
	if errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, retry.ErrUnreadable) {
		return false, nil
	}
	isFarAhead := newest.Position > position+minimumRestoreLag+uint64(newest.GetSize())/downloadBytesPerEntry
	return isFarAhead || newest.Position > position && m.isEntryUnreadable(ctx, position+1), err
}

// restoreNewest tries each checkpoint at or above minPosition, from the newest on.
// The empty state counts as a checkpoint at position 0.
func (m *Manager) restoreNewest(ctx context.Context, minPosition uint64) error {
	for {
		if err := m.restoreListed(ctx, minPosition); !errors.Is(err, errOutdatedListing) {
			return err
		}
	}
}

func (m *Manager) restoreListed(ctx context.Context, minPosition uint64) error {
	ids, err := m.repository.ListVerified(ctx)
	if err != nil {
		return err
	}
	var damagedIDs []uint64
	var unreadableErr error
	for _, id := range ids {
		manifest, err := m.repository.ReadManifest(ctx, id)
		if err == nil && manifest.Position < minPosition {
			break
		} else if err == nil {
			err = m.restoreManifest(ctx, manifest)
		}
		switch {
		case errors.Is(err, checkpoint.ErrDamaged):
			// A checkpoint that was dropped meanwhile has missing objects too.
			if currentIDs, err := m.repository.ListVerified(ctx); err != nil || !slices.Contains(currentIDs, id) {
				return cmp.Or(err, errOutdatedListing)
			}
			m.config.Logger.Error("skipping a damaged checkpoint", "checkpoint_id", id, "error", err)
			damagedIDs = append(damagedIDs, id)
			m.updateProgress(func(progress *registry.Progress) { copy(progress.DamagedCheckpointIDs[:], damagedIDs) })
		case errors.Is(err, retry.ErrUnreadable):
			// A report would make the collector delete the checkpoint, which may be intact.
			m.config.Logger.Warn("skipping a checkpoint that the store cannot read", "checkpoint_id", id, "error", err)
			unreadableErr = err
		case !errors.Is(err, errSuperseded):
			return err
		}
	}
	if minPosition == 0 {
		if err := m.restoreManifest(ctx, checkpoint.Manifest{}); !errors.Is(err, errSuperseded) {
			return err
		}
	}
	if currentIDs, err := m.repository.ListVerified(ctx); err != nil || !slices.Equal(currentIDs, ids) {
		return cmp.Or(err, errOutdatedListing)
	}
	return cmp.Or(unreadableErr, errNoCheckpoint)
}

// restoreManifest downloads a checkpoint beside the state, and then replaces the
// state with it. The zero manifest stands for an empty state.
func (m *Manager) restoreManifest(ctx context.Context, manifest checkpoint.Manifest) error {
	// The record holds back the log and the checkpoint's objects. If it comes
	// too late, the download or the first pin fails and the restore starts again.
	m.updateProgress(func(progress *registry.Progress) {
		progress.RestoringCheckpointID, progress.DurablePosition = manifest.ID, max(manifest.Position, progress.DurablePosition)
	})
	if err := m.checkLogContinues(ctx, manifest.Position); err != nil {
		return err
	}
	if err := checkCheckpointEntry(ctx, m.logStore, manifest); err != nil {
		return err
	}
	startTime := m.config.Scheduler.Now()
	err := m.downloadIncoming(ctx, manifest)
	if isDiskFull(err) && slices.ContainsFunc([]string{stateName, replacedName}, m.directory.contains) {
		if err = m.deleteReplaceableStates(ctx, manifest); err == nil {
			err = m.downloadIncoming(ctx, manifest)
		}
	}
	if err != nil {
		m.reportKeptDatabases(err)
		return err
	}
	m.closeState()
	if err := m.directory.installIncoming(); err != nil {
		return err
	}
	m.truncatedPosition = 0
	if err := m.applied.addRestored(manifest.Position, manifest.EntryChecksum); err != nil {
		m.config.Logger.Warn("cannot save the checksums of applied entries", "error", err)
	}
	m.machine, err = m.openMachine(stateName, m.config.State.CacheSize)
	if isDiskFull(err) {
		m.freeReplacedState(ctx, err)
		m.machine, err = m.openMachine(stateName, m.config.State.CacheSize)
	}
	if err != nil {
		return err
	}
	if manifest.ID != 0 {
		m.config.Logger.Info("restored a checkpoint", "checkpoint_id", manifest.ID, "position", manifest.Position,
			"total_bytes", manifest.GetSize(), "duration", m.config.Scheduler.Now()-startTime)
	}
	m.restoredFiles, m.isDatabaseNew = manifest.Files, true
	return nil
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// downloadIncoming leaves a database that opens, or nothing.
func (m *Manager) downloadIncoming(ctx context.Context, manifest checkpoint.Manifest) error {
	if err := m.directory.removeAll(incomingName); err != nil {
		return err
	}
	// Without a figure, the download finds out.
	if usage, err := m.directory.fs.GetDiskUsage(m.directory.path); err == nil && usage.AvailBytes < uint64(manifest.GetSize()) {
		return fmt.Errorf("%w: checkpoint %d has %d bytes, and %d are available", syscall.ENOSPC, manifest.ID, manifest.GetSize(), usage.AvailBytes)
	}
	machine, err := m.loadCheckpoint(ctx, manifest, incomingName, incomingCacheSize)
	if err == nil {
		err = machine.Close()
	}
	if err != nil {
		// A partial download must not keep a full disk full.
		return errors.Join(err, m.directory.removeAll(incomingName))
	}
	return nil
}

// deleteReplaceableStates is for a disk without room for two databases.
func (m *Manager) deleteReplaceableStates(ctx context.Context, manifest checkpoint.Manifest) error {
	if path, isFound := m.directory.findProtectedDatabase(); isFound {
		if m.directory.getVerdict(stateName) != confirmed {
			m.closeState() // The operator may move it.
		}
		return fmt.Errorf("the disk has no room for checkpoint %d beside %s, which the log does not confirm and which may be the only copy of acknowledged writes "+
			"(enlarge the disk until more than %d MiB are free, move that directory to another disk, or delete it if the bucket was not rolled back)",
			manifest.ID, path, manifest.GetSize()>>20+1)
	}
	if err := m.verifyReplacement(ctx, manifest); err != nil {
		return err
	}
	m.closeState()
	return m.directory.deleteStates()
}

// verifyReplacement precedes the deletion of a database in favour of a checkpoint. It reads
// all of the checkpoint, and lists the log from there to the last applied entry.
func (m *Manager) verifyReplacement(ctx context.Context, manifest checkpoint.Manifest) error {
	m.config.Logger.Warn("the disk has no room for a second database; verifying the checkpoint before the local state is deleted", "checkpoint_id", manifest.ID)
	err := m.trackDownload(ctx, manifest, func(ctx context.Context, byteCount *atomic.Int64) error {
		return m.repository.Verify(ctx, manifest, byteCount)
	})
	if err != nil {
		return err
	}
	missingPosition, err := m.findMissingPosition(ctx, manifest.Position, m.applied.getLastPosition())
	if err := cmp.Or(err, m.checkLogContinues(ctx, manifest.Position)); err != nil {
		return err
	}
	if missingPosition != 0 {
		m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = missingPosition })
		return fmt.Errorf("keeping the local state, because %s above checkpoint %d is missing", logformat.FormatName(missingPosition), manifest.ID)
	}
	return nil
}

// freeReplacedState deletes a confirmed replaced database if cause is a full disk, which it could
// keep full for ever, and if the log reaches the last applied entry.
func (m *Manager) freeReplacedState(ctx context.Context, cause error) {
	m.reportKeptDatabases(cause)
	if !isDiskFull(cause) || !m.directory.contains(replacedName) || m.directory.getVerdict(replacedName) != confirmed {
		return
	}
	missingPosition, err := m.findUnrestorablePosition(ctx)
	if err == nil && missingPosition == 0 {
		err = m.directory.releaseReplaced()
	}
	if err != nil {
		m.config.Logger.Warn("cannot free the space of an earlier database", "error", err)
	}
}

// reportKeptDatabases tells the operator what to remove if cause is a full disk.
func (m *Manager) reportKeptDatabases(cause error) {
	if !isDiskFull(cause) {
		return
	}
	if advice := DescribeKeptDatabases(m.directory.fs, m.directory.path); advice != "" {
		m.config.Logger.Error("the disk is full, and holds an earlier database", "advice", advice)
	}
}

// checkLogContinues returns errSuperseded if the log above position is truncated.
func (m *Manager) checkLogContinues(ctx context.Context, position uint64) error {
	isTruncated, err := m.logStore.IsRetired(ctx, position+1)
	if isTruncated {
		return errSuperseded
	}
	return err
}

// loadCheckpoint downloads manifest to the vacant directory called name, and opens it.
func (m *Manager) loadCheckpoint(ctx context.Context, manifest checkpoint.Manifest, name string, cacheSize int64) (*state.Machine, error) {
	err := m.trackDownload(ctx, manifest, func(ctx context.Context, byteCount *atomic.Int64) error {
		return m.repository.Download(ctx, manifest, m.directory.fs, m.directory.getPath(name), byteCount)
	})
	if err != nil {
		return nil, err
	}
	machine, err := m.openMachine(name, cacheSize)
	if err != nil {
		return nil, manifest.ClassifyOpenError(err)
	}
	if err := manifest.CheckState(machine.Position(), machine.Hash()); err != nil {
		return nil, errors.Join(err, machine.Close())
	}
	return machine, nil
}

// trackDownload reports the progress of download, which reads the chunks of manifest.
func (m *Manager) trackDownload(ctx context.Context, manifest checkpoint.Manifest, download func(context.Context, *atomic.Int64) error) error {
	var byteCount atomic.Int64
	group, groupContext := scheduler.NewGroup(ctx, m.config.Scheduler)
	reportContext, stopReports := m.config.Scheduler.WithCancel(groupContext)
	group.Go(func() error {
		defer stopReports()
		return download(groupContext, &byteCount)
	})
	group.Go(func() error {
		m.reportDownload(reportContext, manifest, &byteCount)
		return nil
	})
	return group.Wait()
}

func (m *Manager) reportDownload(ctx context.Context, manifest checkpoint.Manifest, byteCount *atomic.Int64) {
	startTime := m.config.Scheduler.Now()
	for nextLogTime := startTime; m.config.Scheduler.Sleep(ctx, m.config.Checkpoints.GetPollInterval()) == nil; {
		downloadedBytes, now := byteCount.Load(), m.config.Scheduler.Now()
		m.updateProgress(func(progress *registry.Progress) { progress.RestoredBytes = uint64(downloadedBytes) })
		if now >= nextLogTime {
			nextLogTime = now + progressLogPeriod
			m.config.Logger.Info("downloading a checkpoint", "checkpoint_id", manifest.ID, "downloaded_bytes", downloadedBytes,
				"total_bytes", manifest.GetSize(), "bytes_per_second", int64(float64(downloadedBytes)/(now-startTime).Seconds()))
		}
	}
}
