// Package recovery makes a member disposable. It connects the packages datadir, restore, audit,
// maintenance and checkpoint, runs their tasks, and decides what follows a failure.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/maintenance"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/replica/restore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	requestTimeout = 2 * time.Second
	// stopTimeout bounds the requests that follow the end of Run.
	stopTimeout          = 2 * time.Second
	maximumFlushInterval = 30 * time.Second
	progressLogPeriod    = 5 * time.Second
	proposalRetryDelay   = 250 * time.Millisecond
)

// Config configures Open.
type Config struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	Clock     objectstore.Clock
	Logger    *slog.Logger
	Identity  cluster.Identity
	MemberID  uint64
	// OpenLogBucket is required if Identity.Log is separate.
	OpenLogBucket mirror.Opener
	// Registry must be running.
	Registry *registry.Registry
	// IsOnOtherPrefix, if set, reports whether member was shown to use a copy of this prefix, or its original.
	IsOnOtherPrefix func(member registry.Member) bool
	// State has the data directory as its Directory, and needs an FS. Open
	// sets ClusterID, InitialSettings, Logger and OnFailure.
	State        state.Options
	Checkpoints  checkpoint.Policy
	LogRetention time.Duration
	// DecodeEntry turns an entry of the log into the input of state.Machine.Apply.
	DecodeEntry func(logformat.Entry) (state.Entry, error)
}

// Replica is the running log that a Manager serves.
type Replica interface {
	WaitReady(ctx context.Context) error
	Propose(ctx context.Context, proposal command.Command) (state.Result, error)
	IsStoreReachable() bool
	IsDistant() bool
	HasLogQueue() bool
	MeasureCheckpointAge(id uint64) time.Duration
}

// Manager connects the components that serve one open state, from Open to Close.
type Manager struct {
	config        Config
	logStore      *logstore.Store
	closeLogStore context.CancelFunc
	store         retry.Store
	applied       *datadir.AppliedEntries
	repository    *checkpoint.Repository
	directory     *datadir.Directory
	pins          *retention.Pins
	machine       *state.Machine
	history       *checkpoint.History

	database  *restore.Database
	auditor   *audit.Auditor
	reports   *audit.StopReports
	witnesses *audit.Witnesses
	repairer  *maintenance.Repairer

	// stop is the result of classifyContradiction, if any.
	stop *datadir.StopError
	// isSealed is set if Run has ended at the seal of a move.
	isSealed bool
	// hasReleasedReplaced is the result of HasReleasedReplacedState.
	hasReleasedReplaced atomic.Bool

	checkpointerWakeup, collectorWakeup scheduler.Signal

	mutex    sync.Mutex
	progress registry.Progress
}

// Open locks the data directory and opens its state, after a restore if that is
// necessary or faster. It waits out store outages and a full disk.
func Open(ctx context.Context, config Config) (*Manager, error) {
	config.LogRetention = cmp.Or(config.LogRetention, retention.DefaultLogRetention)
	if config.Identity.Log.IsSeparate() {
		config.Checkpoints.LogEntries = cmp.Or(config.Checkpoints.LogEntries, checkpoint.DefaultSeparateLogEntries)
	}
	directory, err := datadir.Lock(config.State.FS, config.State.Directory)
	if err != nil {
		return nil, err
	}
	logStoreContext, closeLogStore := config.Scheduler.WithCancel(context.Background())
	logStore := logstore.Open(logStoreContext, retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: requestTimeout},
		config.Identity, mirror.Options{
			OpenBucket: config.OpenLogBucket, Role: mirror.RoleMember, CountMembers: func() int { return len(config.Registry.GetLiveMembers()) },
			HasTwoCheckpointsFrom: checkpoint.NewRepository(config.Scheduler, config.Store, config.Clock, config.Identity.ClusterID, config.Logger).HasTwoCheckpointsFrom,
		})
	config.Store = logStore.GuardMutations(config.Store)
	m := &Manager{
		config:             config,
		logStore:           logStore,
		closeLogStore:      closeLogStore,
		store:              retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: requestTimeout},
		repository:         checkpoint.NewRepository(config.Scheduler, config.Store, config.Clock, config.Identity.ClusterID, config.Logger),
		directory:          directory,
		checkpointerWakeup: config.Scheduler.NewSignal(),
		collectorWakeup:    config.Scheduler.NewSignal(),
	}
	if m.applied, err = directory.LoadAppliedEntries(config.Identity.ClusterID); err != nil {
		config.Logger.Warn("cannot read the checksums of applied entries", "error", err)
	}
	m.pins = retention.NewPins(retention.PinsConfig{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, LogStore: logStore})
	if err := m.openState(ctx); err != nil {
		if stop := m.classifyContradiction(err); stop != nil && stop.Kind != datadir.StopForGap && stop.Kind != datadir.StopForReport {
			err = errors.Join(stop, m.reports.RecordStop(stop))
		} else if errors.Is(err, retry.ErrUnreadable) {
			err = fmt.Errorf("%w: %w", restore.ErrRequired, err) // The next Open reads the object again.
		}
		m.closeState()
		return nil, errors.Join(err, directory.Close())
	}
	if err := directory.SaveOwner(config.Identity); err != nil {
		config.Logger.Warn("cannot record the cluster in the data directory", "error", err)
	}
	m.machine = m.database.Machine()
	m.witnesses, m.repairer = m.newWitnesses(), m.newRepairer()
	position, hash := m.machine.Position(), m.machine.Hash()
	m.history = checkpoint.NewHistory(position, hash)
	m.updateProgress(func(progress *registry.Progress) {
		*progress = registry.Progress{AppliedPosition: position, Hash: hash, DurablePosition: position, DamagedCheckpointIDs: progress.DamagedCheckpointIDs}
		m.database.DescribeDownload(progress)
	})
	return m, nil
}

// Machine returns the state. The Manager closes it.
func (m *Manager) Machine() *state.Machine { return m.machine }

// Store returns the store for the log. It confirms no entry once the prefix is no longer this cluster's.
func (m *Manager) Store() *logstore.Store { return m.logStore }

// Pins returns the pins for the log.
func (m *Manager) Pins() *retention.Pins { return m.pins }

// RecordEntries calls audit.Auditor.RecordEntries.
func (m *Manager) RecordEntries(entries []logformat.Entry) error {
	return m.auditor.RecordEntries(entries)
}

// WaitForSpace calls restore.Database.WaitForSpace.
func (m *Manager) WaitForSpace(ctx context.Context, hasCaughtUp bool) error {
	return m.database.WaitForSpace(ctx, hasCaughtUp)
}

// ListWitnesses implements log.Config.ListWitnesses.
func (m *Manager) ListWitnesses(ctx context.Context) ([]integrity.Witness, error) {
	return m.witnesses.ListWitnesses(ctx)
}

// ReportDamage implements log.Config.OnDamage.
func (m *Manager) ReportDamage(position uint64, cause *objectstore.ContradictionError) {
	m.repairer.ReportDamage(position, cause)
}

func (m *Manager) updateProgress(update func(*registry.Progress)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.progress)
	m.config.Registry.SetProgress(m.progress)
}

// Observe records one call of Machine.Apply: the log's entries, their decoded
// form and the resulting hashes.
func (m *Manager) Observe(entries []logformat.Entry, decoded []state.Entry, hashes []uint64) {
	m.history.ObserveCheckpointID(m.machine.Catalog().LastID)
	hasOperation := false
	for index, hash := range hashes {
		var entryBytes int64
		for _, batch := range entries[index].Batches {
			entryBytes += int64(len(batch.Payload))
		}
		hasChange := false
		for _, batch := range decoded[index].Batches {
			for commandIndex := range batch.Commands {
				isOperation := batch.Commands[commandIndex].Checkpoint != nil
				hasOperation, hasChange = hasOperation || isOperation, hasChange || !isOperation
			}
		}
		m.history.Append(hash, entryBytes, hasChange)
	}
	m.updateProgress(func(progress *registry.Progress) { progress.AppliedPosition, progress.Hash = m.history.GetLast() })
	if hasOperation {
		m.checkpointerWakeup.Notify()
		m.collectorWakeup.Notify()
	}
}

// Run does the background work until ctx ends or the local state fails. Pass
// the error that ends the replica to ClassifyFailure.
func (m *Manager) Run(ctx context.Context, replica Replica) error {
	flushInterval := min(maximumFlushInterval, max(m.config.LogRetention/4, m.config.Checkpoints.GetPollInterval()))
	backlog := restore.NewBacklogMonitor(m.database)
	group, ctx := scheduler.NewGroup(ctx, m.config.Scheduler)
	group.Go(func() error { return m.pins.Run(ctx) })
	group.Go(func() error { return m.runPinChecks(ctx) })
	group.Go(func() error { return m.database.RunFlushes(ctx, flushInterval) })
	group.Go(func() error { return m.logStore.WaitForIdentityFailure(ctx) })
	group.Go(func() error { return m.auditor.RunSaves(ctx) })
	group.Go(func() error { return m.repairer.RunAudits(ctx) })
	group.Go(func() error { return backlog.RunUnreadableEntryChecks(ctx) })
	downloaded := m.config.Scheduler.NewLatch()
	group.Go(func() error {
		err := m.database.RunDownload(ctx, replica.WaitReady, m.config.Checkpoints.GetPollInterval())
		if err == nil {
			downloaded.Open()
		}
		return err
	})
	replayContext, stopReports := m.config.Scheduler.WithCancel(ctx)
	group.Go(func() error {
		for m.config.Scheduler.Sleep(replayContext, progressLogPeriod) == nil {
			m.config.Logger.Info("replaying the log", "position", m.machine.Position(), "log_time", time.UnixMilli(m.machine.LogTime()).UTC())
		}
		return nil
	})
	group.Go(func() error {
		err := replica.WaitReady(ctx)
		stopReports()
		if err != nil {
			return err
		}
		m.updateProgress(func(progress *registry.Progress) { progress.IsReady = true })
		log := catalogLog{m, replica}
		collector := m.newCollector(log)
		group.Go(func() error { return collector.Run(ctx) })
		group.Go(func() error { return m.repairer.RunBucketScans(ctx, log, collector.IsResponsible) })
		group.Go(func() error { return m.newScrubber().Run(ctx, log, collector.IsResponsible) })
		group.Go(func() error { return m.newArbiter().Run(ctx, log) })
		group.Go(func() error {
			return backlog.RunBacklogChecks(ctx, m.config.Clock, m.config.Registry.GetRecords, m.config.LogRetention)
		})
		// Until then the checkpoint may prove damaged, and the replaced state be the last copy.
		if err := downloaded.Wait(ctx); err != nil {
			return err
		}
		if err := m.directory.ReleaseReplaced(); err != nil {
			m.config.Logger.Warn("cannot delete the replaced state", "error", err)
		}
		m.hasReleasedReplaced.Store(true)
		return m.newCheckpointer(log).Run(ctx)
	})
	return group.Wait()
}

// GetDownload calls restore.Database.GetDownload.
func (m *Manager) GetDownload() *backfill.Download { return m.database.GetDownload() }

// GetDownloadProgress calls restore.Database.GetDownloadProgress.
func (m *Manager) GetDownloadProgress() backfill.Progress { return m.database.GetDownloadProgress() }

// HasReleasedReplacedState reports whether Run has ended its attempt to delete or move the database that a restore replaced.
func (m *Manager) HasReleasedReplacedState() bool { return m.hasReleasedReplaced.Load() }

// ClassifyFailure wraps cause in restore.ErrRequired if a restore repairs it,
// and then ensures that the next Open restores. It turns a contradiction that no
// restore repairs into a *datadir.StopError, which the next Open returns too.
func (m *Manager) ClassifyFailure(cause error) error {
	m.isSealed = errors.As(cause, new(*logformat.SealedError))
	if stop := m.classifyContradiction(cmp.Or(m.logStore.GetIdentityFailure(), cause)); stop != nil {
		if err := m.reports.RecordStop(stop); err != nil || stop.Kind != datadir.StopForGap {
			return errors.Join(stop, err)
		}
		return fmt.Errorf("%w: %w", restore.ErrRequired, stop.Cause)
	}
	storageErr := m.getStorageFailure()
	switch {
	case errors.Is(cause, audit.ErrWrongState):
		if err := m.directory.RequireRestoreFrom(audit.GetReplayBaseID(m.machine.Catalog())); err != nil {
			return errors.Join(cause, err)
		}
	case mvcc.IsShortage(cmp.Or(storageErr, cause)):
		// The database is intact, so the next Open uses it.
		cause = cmp.Or(storageErr, cause)
		ctx, cancel := m.config.Scheduler.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		m.database.FreeReplacedState(ctx, cause)
	case storageErr != nil, errors.Is(cause, checkpoint.ErrLocalDamage):
		if errors.Is(cause, mvcc.ErrDownloadStopped) {
			cause = storageErr
		}
		if err := m.directory.RequireRestore(); err != nil {
			return errors.Join(cause, err)
		}
	case errors.Is(cause, restore.ErrFarBehind), errors.Is(cause, retry.ErrUnreadable):
		// The next Open makes the same comparison.
	case errors.Is(cause, log.ErrTruncated):
		// Retired segments are a prefix, so a real truncation includes this member's next position.
		// If the store does not answer, the next Open asks again.
		ctx, cancel := m.config.Scheduler.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		tombstone, isTombstone := errors.AsType[*log.TombstoneError](cause)
		if isTruncated, err := m.logStore.IsRetired(ctx, m.machine.Position()+1); err == nil && !isTruncated && isTombstone {
			return m.ClassifyFailure(&objectstore.ContradictionError{
				Key: logformat.FormatName(tombstone.Position), Evidence: "is empty, but its segment is not retired", IsUnreadable: true,
			})
		}
	default:
		return cause
	}
	return fmt.Errorf("%w: %w", restore.ErrRequired, cause)
}

// getStorageFailure returns the failure of the state or of its download. A stop of the download is only a consequence of another failure.
func (m *Manager) getStorageFailure() error {
	downloadErr, storeErr := m.database.RecordDownloadFailure(), m.machine.Store().Err()
	if errors.Is(storeErr, mvcc.ErrDownloadStopped) {
		return downloadErr
	}
	return cmp.Or(storeErr, downloadErr)
}

// Close releases the pins, the state and the data directory. Call it after Run
// and the log have stopped.
func (m *Manager) Close() error {
	m.updateProgress(func(progress *registry.Progress) { progress.IsReady = false })
	ctx, cancel := m.config.Scheduler.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	// Clients wait during a move, and a sealed log needs no further truncation.
	if m.logStore.GetIdentityFailure() == nil && !m.isSealed {
		if err := m.pins.ReleaseAll(ctx); err != nil {
			m.config.Logger.Warn("pins remain in the bucket", "error", err)
		}
	}
	if err := m.applied.Close(); err != nil {
		m.config.Logger.Warn("cannot save the checksums of applied entries", "error", err)
	}
	m.closeState()
	return m.directory.Close()
}

// classifyContradiction returns the stop that cause requires, or nil.
func (m *Manager) classifyContradiction(cause error) *datadir.StopError {
	stop := m.auditor.ClassifyContradiction(cause, m.database.Machine())
	m.stop = cmp.Or(stop, m.stop)
	return stop
}

// closeState also corrects the position in the stop's message to the one that is on disk.
func (m *Manager) closeState() {
	defer m.closeLogStore()
	m.database.Close()
	if m.stop != nil {
		m.stop.Position = m.directory.ReadStoredPosition()
	}
}

func (m *Manager) isReady() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progress.IsReady
}

// catalogLog implements checkpoint.Log.
type catalogLog struct {
	manager *Manager
	replica Replica
}

func (l catalogLog) GetCatalog() catalog.Catalog { return l.manager.machine.Catalog() }

func (l catalogLog) ProposeOperation(ctx context.Context, operation catalog.Operation) error {
	for {
		if _, err := l.replica.Propose(ctx, command.Command{Checkpoint: &operation}); err == nil {
			return nil
		}
		if err := l.manager.config.Scheduler.Sleep(ctx, proposalRetryDelay); err != nil {
			return err
		}
	}
}
