package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/maintenance"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/replica/restore"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// openState creates the components that need no state, and opens m.database.
func (m *Manager) openState(ctx context.Context) error {
	m.reports = audit.NewStopReports(audit.StopReportsConfig{
		Store: m.store, Directory: m.directory, ClusterID: m.config.Identity.ClusterID, MemberID: m.config.MemberID, MemberName: m.config.Registry.GetName(),
	})
	m.auditor = audit.NewAuditor(audit.Config{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, LogStore: m.logStore, Repository: m.repository,
		Directory: m.directory, Applied: m.applied, Reports: m.reports,
	})
	source := restore.NewDownloader(restore.DownloaderConfig{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Repository: m.repository,
		PollInterval: m.config.Checkpoints.GetPollInterval(), UpdateProgress: m.updateProgress, CountOtherDownloads: m.countOtherDownloads,
	})
	m.database = restore.NewDatabase(restore.Config{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Identity: m.config.Identity, State: m.config.State, LogStore: m.logStore,
		Source: source, Directory: m.directory, Applied: m.applied, Auditor: m.auditor, UpdateProgress: m.updateProgress,
	})
	if err := m.logStore.WaitForLogBuckets(ctx); err != nil {
		return err
	}
	return restore.Open(ctx, m.database, restore.OpenOptions{
		Store: m.store, MemberID: m.config.MemberID, Reports: m.reports, DeleteStrayRecords: m.newStrayRecordCleaner().DeleteStrayRecords,
	})
}

func (m *Manager) newStrayRecordCleaner() *maintenance.StrayRecordCleaner {
	return &maintenance.StrayRecordCleaner{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Store: m.store, LogStore: m.logStore, Repository: m.repository,
		Pins: m.pins, FirstPosition: m.config.Identity.GetFirstPosition(), DecodeEntry: m.config.DecodeEntry,
	}
}

func (m *Manager) newWitnesses() *audit.Witnesses {
	return audit.NewWitnesses(audit.WitnessesConfig{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Store: m.store, Clock: m.config.Clock, LogStore: m.logStore,
		Repository: m.repository, Registry: m.config.Registry, Applied: m.applied, Machine: m.machine,
		ClusterID: m.config.Identity.ClusterID, MemberID: m.config.MemberID, IsReady: m.isReady, IsOfOtherLog: m.isOfOtherLog,
	})
}

func (m *Manager) newRepairer() *maintenance.Repairer {
	return maintenance.NewRepairer(maintenance.RepairerConfig{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Clock: m.config.Clock, LogStore: m.logStore, Repository: m.repository,
		Registry: m.config.Registry, Machine: m.machine, Applied: m.applied, Auditor: m.auditor, MemberID: m.config.MemberID,
		LogRetention: m.config.LogRetention, CheckpointDue: m.checkpointerWakeup,
		DeleteStrayRecords: m.newStrayRecordCleaner().DeleteStrayRecords, DeleteExpiredReports: m.reports.DeleteExpired,
	})
}

func (m *Manager) newCollector(log catalogLog) *maintenance.Collector {
	logCollector := retention.NewCollector(retention.CollectorConfig{
		Scheduler: m.config.Scheduler, Store: m.config.Store, Clock: m.config.Clock, Logger: m.config.Logger,
		LogStore: m.logStore, LogRetention: m.config.LogRetention, GetOwnPinKey: m.pins.GetLastKey,
		GetEntryChecksum: m.applied.GetChecksum,
	})
	return maintenance.NewCollector(maintenance.CollectorConfig{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Store: m.store, Clock: m.config.Clock, LogStore: m.logStore,
		Repository: m.repository, Registry: m.config.Registry, Log: log, Machine: m.machine, History: m.history,
		MemberID: m.config.MemberID, LogRetention: m.config.LogRetention, PollInterval: m.config.Checkpoints.GetPollInterval(),
		CatalogChanged: m.collectorWakeup, MeasureCheckpointAge: log.replica.MeasureCheckpointAge, GetServingPeers: m.getServingPeers,
	}, logCollector, m.directory.LoadCheckpointHashes())
}

func (m *Manager) newScrubber() *maintenance.Scrubber {
	return &maintenance.Scrubber{Scheduler: m.config.Scheduler, Logger: m.config.Logger, Clock: m.config.Clock, Repository: m.repository}
}

func (m *Manager) newArbiter() *audit.Arbiter {
	return audit.NewArbiter(audit.ArbiterConfig{
		Scheduler: m.config.Scheduler, Logger: m.config.Logger, Repository: m.repository, Machine: m.machine, History: m.history,
		PollInterval: m.config.Checkpoints.GetPollInterval(), WasRestoreForced: m.database.Origin().WasRestoreForced,
		ReplayThrough:   restore.NewReplayer(m.database, m.config.DecodeEntry).ReplayThrough,
		GetServingPeers: m.getServingPeers, IsOfOtherLog: m.isOfOtherLog, UpdateProgress: m.updateProgress,
	})
}

func (m *Manager) newCheckpointer(log catalogLog) *checkpoint.Checkpointer {
	return checkpoint.NewCheckpointer(checkpoint.Config{
		Policy: m.config.Checkpoints, Scheduler: m.config.Scheduler, Repository: m.repository, Log: log, History: m.history,
		Logger: m.config.Logger, MemberID: m.config.MemberID, FS: m.directory.FS(), Directory: m.directory.GetPath(datadir.SnapshotName),
		LogStore:         m.logStore,
		CatalogChanged:   m.checkpointerWakeup,
		RestoredFiles:    m.database.Origin().RestoredFiles,
		IsDatabaseNew:    m.database.Origin().IsNew,
		WriteSnapshot:    m.writeSnapshot,
		GetEntryChecksum: m.getManifestChecksum, GetRevisionAndDate: m.machine.GetManifestBounds,
		ValidateFile:     func(path string) error { return mvcc.ValidateFile(m.directory.FS(), path) },
		FindIndexOffset:  func(path string) (int64, error) { return mvcc.FindBlobIndexOffset(m.directory.FS(), path) },
		IsStoreReachable: log.replica.IsStoreReachable, GetDamagedPosition: m.repairer.GetDamagedPosition,
		IsDistant: log.replica.IsDistant, HasLogQueue: log.replica.HasLogQueue,
		IsRestoring: func(memberID uint64) bool {
			return slices.ContainsFunc(m.config.Registry.GetRecords(), func(record registry.Record) bool {
				return record.ID == memberID && record.RestoringCheckpointID != 0
			})
		},
		GetPeerIDs: func() (ids []uint64) {
			for _, peer := range m.getServingPeers() {
				if peer.RestoringCheckpointID == 0 { // A partial state neither takes nor verifies a checkpoint.
					ids = append(ids, peer.ID)
				}
			}
			return ids
		},
	})
}

// writeSnapshot is the only reader of the open database's MANIFEST, and so the first to find it damaged.
func (m *Manager) writeSnapshot(directory string) (position, hash uint64, err error) {
	position, hash, err = m.machine.Checkpoint(directory)
	if pebble.IsCorruptionError(err) || errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: %w", checkpoint.ErrLocalDamage, err)
	}
	return position, hash, err
}

// isOfOtherLog reports whether record was copied from another prefix, whose positions and hashes are not this log's.
func (m *Manager) isOfOtherLog(record registry.Record) bool {
	return m.config.IsOnOtherPrefix != nil && m.config.IsOnOtherPrefix(record.Member)
}

// getServingPeers returns the records of the other members that appear to serve.
func (m *Manager) getServingPeers() (peers []registry.Record) {
	now := m.config.Clock.EstimateTime()
	for _, record := range m.config.Registry.GetRecords() {
		if record.ID != m.config.MemberID && record.IsReady && record.IsLive(now) {
			peers = append(peers, record)
		}
	}
	return peers
}

// countOtherDownloads implements backfill.Config.CountOtherDownloads.
func (m *Manager) countOtherDownloads() (count int) {
	now := m.config.Clock.EstimateTime()
	for _, record := range m.config.Registry.GetRecords() {
		if record.ID != m.config.MemberID && record.RestoringCheckpointID != 0 && record.IsLive(now) {
			count++
		}
	}
	return count
}

// getManifestChecksum implements checkpoint.Config.GetEntryChecksum.
func (m *Manager) getManifestChecksum(position uint64) uint32 {
	checksum, isKnown := m.applied.GetChecksum(position)
	if !isKnown {
		return 0
	}
	return checksum
}
