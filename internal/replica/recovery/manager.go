// Package recovery makes a member disposable. It owns the data directory,
// restores the state when the local one is unusable, and runs the background
// work that restores depend on: checkpoints, truncation and hash comparison.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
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
	proposalRetryDelay   = 250 * time.Millisecond
)

// ErrRestoreRequired reports that the state must be closed and opened again,
// which replaces it with a checkpoint unless the cause is an mvcc.IsShortage.
var ErrRestoreRequired = errors.New("state must be restored")

// errWrongState marks a local state that opens but must not be used.
var errWrongState = errors.New("local state differs from the log's")

// Config configures Open.
type Config struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	Clock     objectstore.Clock
	Logger    *slog.Logger
	Identity  cluster.Identity
	MemberID  uint64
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
	MeasureCheckpointAge(id uint64) time.Duration
}

// Manager holds one open state, from Open to Close.
type Manager struct {
	config     Config
	logStore   *logstore.Store
	store      retry.Store
	applied    *appliedEntries
	repository *checkpoint.Repository
	directory  *dataDirectory
	pins       *retention.Pins
	machine    *state.Machine
	history    *checkpoint.History
	// stop is the result of classifyContradiction, if any.
	stop *StopError
	// restoredFiles are the files of the checkpoint that Open restored, if any.
	restoredFiles []checkpoint.File
	// isDatabaseNew is set if Open restored the database or found it empty.
	isDatabaseNew bool
	// wasRestoreForced is set if the previous state was found damaged or wrong.
	wasRestoreForced bool
	// truncatedPosition is that of the state if it is behind the truncation, or 0.
	truncatedPosition uint64
	// openedAt is the store's time at the end of Open. Later versions of this member's record add only positions that machine has applied.
	openedAt time.Time
	// unlistedReportTimes belongs to listDatedReports, which Open and later the survey task call.
	unlistedReportTimes map[string]time.Time
	// hasReleasedReplaced is the result of HasReleasedReplacedState.
	hasReleasedReplaced atomic.Bool

	storageFailed                       scheduler.Signal
	checkpointerWakeup, collectorWakeup scheduler.Signal
	entryApplied, auditRequested        scheduler.Signal

	mutex    sync.Mutex
	progress registry.Progress
	// suspectPosition awaits an audit. damagedPosition is the highest applied entry that is known to be unreadable.
	suspectPosition, damagedPosition uint64
}

// Open locks the data directory and opens its state, after a restore if that is
// necessary or faster. It waits out store outages and a full disk.
func Open(ctx context.Context, config Config) (*Manager, error) {
	config.LogRetention = cmp.Or(config.LogRetention, retention.DefaultLogRetention)
	directory, err := lockDataDirectory(config.State.FS, config.State.Directory)
	if err != nil {
		return nil, err
	}
	logStore := logstore.New(retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: requestTimeout}, config.Identity)
	config.Store = logStore.GuardMutations(config.Store)
	m := &Manager{
		config:             config,
		logStore:           logStore,
		entryApplied:       config.Scheduler.NewSignal(),
		auditRequested:     config.Scheduler.NewSignal(),
		store:              retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: requestTimeout},
		repository:         checkpoint.NewRepository(config.Scheduler, config.Store, config.Clock, config.Identity.ClusterID, config.Logger),
		directory:          directory,
		storageFailed:      config.Scheduler.NewSignal(),
		checkpointerWakeup: config.Scheduler.NewSignal(),
		collectorWakeup:    config.Scheduler.NewSignal(),
	}
	if m.applied, err = loadAppliedEntries(directory.fs, directory.getPath(appliedName), config.Identity.ClusterID); err != nil {
		config.Logger.Warn("cannot read the checksums of applied entries", "error", err)
	}
	m.pins = retention.NewPins(retention.PinsConfig{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, LogStore: logStore})
	if err := m.openState(ctx); err != nil {
		if stop := m.classifyContradiction(err); stop != nil && stop.kind != stopForGap && stop.kind != stopForReport {
			err = errors.Join(stop, m.recordStop(stop))
		} else if errors.Is(err, retry.ErrUnreadable) {
			err = fmt.Errorf("%w: %w", ErrRestoreRequired, err) // The next Open reads the object again.
		}
		m.closeState()
		return nil, errors.Join(err, directory.lock.Close())
	}
	if err := directory.saveOwner(config.Identity); err != nil {
		config.Logger.Warn("cannot record the cluster in the data directory", "error", err)
	}
	m.openedAt = config.Clock.EstimateTime()
	position, hash := m.machine.Position(), m.machine.Hash()
	m.history = checkpoint.NewHistory(position, hash)
	m.updateProgress(func(progress *registry.Progress) {
		*progress = registry.Progress{AppliedPosition: position, Hash: hash, DurablePosition: position, DamagedCheckpointIDs: progress.DamagedCheckpointIDs}
	})
	return m, nil
}

// Machine returns the state. The Manager closes it.
func (m *Manager) Machine() *state.Machine { return m.machine }

// Store returns the store for the log. It confirms no entry once the prefix is no longer this cluster's.
func (m *Manager) Store() *logstore.Store { return m.logStore }

// Pins returns the pins for the log.
func (m *Manager) Pins() *retention.Pins { return m.pins }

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
	group, ctx := scheduler.NewGroup(ctx, m.config.Scheduler)
	group.Go(func() error { return m.pins.Run(ctx) })
	group.Go(func() error { return m.runPinChecks(ctx) })
	group.Go(func() error { return m.runFlushes(ctx) })
	group.Go(func() error { return m.logStore.WaitForIdentityFailure(ctx) })
	group.Go(func() error { return m.runAppliedEntrySaves(ctx) })
	group.Go(func() error { return m.runAudits(ctx) })
	group.Go(func() error { return m.runUnreadableEntryChecks(ctx) })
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
		collection := newCollection(m, log)
		group.Go(func() error { return collection.run(ctx) })
		group.Go(func() error { return m.runSurveys(ctx, log, collection.isResponsible) })
		group.Go(func() error { return m.runScrubs(ctx, log, collection.isResponsible) })
		group.Go(func() error { return m.runHashComparison(ctx, log) })
		group.Go(func() error { return m.runBacklogChecks(ctx) })
		if err := m.directory.releaseReplaced(); err != nil {
			m.config.Logger.Warn("cannot delete the replaced state", "error", err)
		}
		m.hasReleasedReplaced.Store(true)
		return m.newCheckpointer(log).Run(ctx)
	})
	return group.Wait()
}

// HasReleasedReplacedState reports whether Run has ended its attempt to delete or move the database that a restore replaced.
func (m *Manager) HasReleasedReplacedState() bool { return m.hasReleasedReplaced.Load() }

// runFlushes bounds the replay after a crash, and reports a failure that a
// reader or a compaction has found.
func (m *Manager) runFlushes(ctx context.Context) error {
	interval := min(maximumFlushInterval, max(m.config.LogRetention/4, m.config.Checkpoints.GetPollInterval()))
	for durablePosition := m.machine.Position(); ; {
		if err := m.machine.Store().Err(); err != nil {
			return err
		}
		if position := m.machine.Position(); position != durablePosition {
			if err := m.machine.Flush(); err != nil {
				return err
			}
			durablePosition = position
			m.updateProgress(func(progress *registry.Progress) { progress.DurablePosition = position })
		}
		if err := m.storageFailed.Wait(ctx, interval); err != nil {
			return err
		}
	}
}

func (m *Manager) newCheckpointer(log catalogLog) *checkpoint.Checkpointer {
	return checkpoint.NewCheckpointer(checkpoint.Config{
		Policy: m.config.Checkpoints, Scheduler: m.config.Scheduler, Repository: m.repository, Log: log, History: m.history,
		Logger: m.config.Logger, MemberID: m.config.MemberID, FS: m.directory.fs, Directory: m.directory.getPath(snapshotName),
		CatalogChanged:   m.checkpointerWakeup,
		RestoredFiles:    m.restoredFiles,
		IsDatabaseNew:    m.isDatabaseNew,
		WriteSnapshot:    m.writeSnapshot,
		GetEntryChecksum: m.getManifestChecksum, GetRevisionAndDate: m.machine.GetManifestBounds,
		ValidateFile:     func(path string) error { return mvcc.ValidateFile(m.directory.fs, path) },
		IsStoreReachable: log.replica.IsStoreReachable, GetDamagedPosition: m.getDamagedPosition,
		IsRestoring: func(memberID uint64) bool {
			return slices.ContainsFunc(m.config.Registry.GetRecords(), func(record registry.Record) bool {
				return record.ID == memberID && record.RestoringCheckpointID != 0
			})
		},
		GetPeerIDs: func() (ids []uint64) {
			for _, peer := range m.getServingPeers() {
				ids = append(ids, peer.ID)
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

// ClassifyFailure wraps cause in ErrRestoreRequired if a restore repairs it,
// and then ensures that the next Open restores. It turns a contradiction that no
// restore repairs into a *StopError, which the next Open returns too.
func (m *Manager) ClassifyFailure(cause error) error {
	if stop := m.classifyContradiction(cmp.Or(m.logStore.GetIdentityFailure(), cause)); stop != nil {
		if err := m.recordStop(stop); err != nil || stop.kind != stopForGap {
			return errors.Join(stop, err)
		}
		return fmt.Errorf("%w: %w", ErrRestoreRequired, stop.Cause)
	}
	switch {
	case errors.Is(cause, errWrongState):
		if err := m.directory.requireRestoreFrom(getReplayBaseID(m.machine.Catalog())); err != nil {
			return errors.Join(cause, err)
		}
	case mvcc.IsShortage(cmp.Or(m.machine.Store().Err(), cause)):
		// The database is intact, so the next Open uses it.
		cause = cmp.Or(m.machine.Store().Err(), cause)
		ctx, cancel := m.config.Scheduler.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		m.freeReplacedState(ctx, cause)
	case m.machine.Store().Err() != nil, errors.Is(cause, checkpoint.ErrLocalDamage):
		if err := m.directory.requireRestore(); err != nil {
			return errors.Join(cause, err)
		}
	case errors.Is(cause, errFarBehind), errors.Is(cause, retry.ErrUnreadable):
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
	return fmt.Errorf("%w: %w", ErrRestoreRequired, cause)
}

// Close releases the pins, the state and the data directory. Call it after Run
// and the log have stopped.
func (m *Manager) Close() error {
	m.updateProgress(func(progress *registry.Progress) { progress.IsReady = false })
	ctx, cancel := m.config.Scheduler.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if m.logStore.GetIdentityFailure() == nil {
		if err := m.pins.ReleaseAll(ctx); err != nil {
			m.config.Logger.Warn("pins remain in the bucket", "error", err)
		}
	}
	if err := m.applied.close(); err != nil {
		m.config.Logger.Warn("cannot save the checksums of applied entries", "error", err)
	}
	m.closeState()
	return m.directory.lock.Close()
}

// closeState only logs a failure, because the next Open copes with any local state.
func (m *Manager) closeState() {
	if m.machine != nil {
		if err := m.machine.Close(); err != nil {
			m.config.Logger.Warn("cannot close the local state", "error", err)
		}
		m.machine = nil
	}
	if m.stop != nil {
		m.stop.position = m.directory.readStoredPosition()
	}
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
