package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// incomingCacheSize is for a database that is opened only to read its position and hash.
const incomingCacheSize = 1 << 20

// Database owns the member's open state. Its invariants are:
//
//   - The state is closed before its directory is moved or deleted.
//   - A checkpoint replaces it only after opening with the position and hash of its manifest.
//   - Only Open replaces it, so Machine is constant from then until Close.
type Database struct {
	config  Config
	machine *state.Machine
	// download is nil unless machine was partial when it was opened.
	download *backfill.Download
	origin   Origin
	// truncatedPosition is that of the state if it is behind the truncation, or 0.
	truncatedPosition uint64
	storageFailed     scheduler.Signal
	// reclaimedSpareBytes is the result of the last reclaimSpace, if hasReclaimed is set. Only apply uses them.
	reclaimedSpareBytes int64
	hasReclaimed        bool
}

// Origin describes how Open obtained the state.
type Origin struct {
	// RestoredFiles are the files of the restored checkpoint, if any.
	RestoredFiles []checkpoint.File
	// IsNew is set if the database was restored or empty.
	IsNew bool
	// WasRestoreForced is set if the previous state was found damaged or wrong.
	WasRestoreForced bool
}

// NewDatabase returns a closed database.
func NewDatabase(config Config) *Database {
	return &Database{config: config, storageFailed: config.Scheduler.NewSignal()}
}

// Machine returns the state, or nil if it is closed.
func (d *Database) Machine() *state.Machine { return d.machine }

// Origin is valid after Open.
func (d *Database) Origin() Origin { return d.origin }

// Close only logs a failure, because the next Open copes with any local state.
func (d *Database) Close() {
	if d.machine != nil {
		if err := closeWithDownload(d.machine, d.download); err != nil {
			d.config.Logger.Warn("cannot close the local state", "error", err)
		}
		d.machine = nil
	}
}

func (d *Database) openState(ctx context.Context) (err error) {
	d.machine, d.download, err = d.openMachine(ctx, datadir.StateName, d.config.State.CacheSize)
	if d.download != nil {
		d.origin.RestoredFiles = d.download.Manifest().Files
	}
	return err
}

func (d *Database) openMachine(ctx context.Context, name string, cacheSize int64) (*state.Machine, *backfill.Download, error) {
	options := d.config.State
	options.ClusterID, options.Directory, options.CacheSize = d.config.Identity.ClusterID, d.config.Directory.GetPath(name), cacheSize
	options.Logger, options.OnFailure = d.config.Logger, func(failure error) {
		if name == datadir.StateName && errors.Is(failure, mvcc.ErrUnreadableFile) && !mvcc.IsShortage(failure) {
			_ = d.config.Directory.CreateRestoreRequiredFile() // The member repeats this, unless Pebble panics first.
		}
		d.storageFailed.Notify()
	}
	options.InitialSettings, options.IsTransient = d.config.Identity.InitialSettings, name == datadir.IncomingName
	return d.openWithDownload(ctx, options)
}

// restoreManifest downloads a checkpoint beside the state, and then replaces the
// state with it. The zero manifest stands for an empty state.
func (d *Database) restoreManifest(ctx context.Context, manifest checkpoint.Manifest) error {
	// The record holds back the log and the checkpoint's objects. If it comes
	// too late, the download or the first pin fails and the restore starts again.
	d.config.UpdateProgress(func(progress *registry.Progress) {
		progress.RestoringCheckpointID, progress.DurablePosition = manifest.ID, max(manifest.Position, progress.DurablePosition)
	})
	if err := checkLogContinues(ctx, d.config.LogStore, manifest.Position); err != nil {
		return err
	}
	if err := audit.CheckCheckpointEntry(ctx, d.config.LogStore, manifest); err != nil {
		return err
	}
	if err := d.config.Source.VerifyKeys(ctx, manifest, d.config.Directory.LoadSuspectChunks()); err != nil {
		return err
	}
	startTime := d.config.Scheduler.Now()
	err := d.downloadIncoming(ctx, manifest)
	if isDiskFull(err) && slices.ContainsFunc([]string{datadir.StateName, datadir.ReplacedName}, d.config.Directory.Contains) {
		if err = d.deleteReplaceableStates(ctx, manifest); err == nil {
			err = d.downloadIncoming(ctx, manifest)
		}
	}
	if err != nil {
		d.reportKeptDatabases(err)
		return err
	}
	d.Close()
	if err := d.config.Directory.InstallIncoming(); err != nil {
		return err
	}
	d.truncatedPosition = 0
	if err := d.config.Applied.AddRestored(manifest.Position, manifest.EntryChecksum); err != nil {
		d.config.Logger.Warn("cannot save the checksums of applied entries", "error", err)
	}
	err = d.openState(ctx)
	if isDiskFull(err) {
		d.FreeReplacedState(ctx, err)
		err = d.openState(ctx)
	}
	if err != nil {
		return err
	}
	if manifest.ID != 0 {
		d.config.Logger.Info("restored a checkpoint", "checkpoint_id", manifest.ID, "position", manifest.Position,
			"total_bytes", manifest.GetSize(), "duration", d.config.Scheduler.Now()-startTime)
	}
	d.origin.RestoredFiles, d.origin.IsNew = manifest.Files, true
	return nil
}

// downloadIncoming leaves a database that opens, or nothing.
func (d *Database) downloadIncoming(ctx context.Context, manifest checkpoint.Manifest) error {
	if err := d.config.Directory.RemoveTemporary(datadir.IncomingName); err != nil {
		return err
	}
	// Without a figure, the download finds out.
	if usage, err := d.config.Directory.FS().GetDiskUsage(d.config.Directory.Path()); err == nil && usage.AvailBytes < uint64(manifest.GetSize()) {
		return fmt.Errorf("%w: checkpoint %d has %d bytes, and %d are available", syscall.ENOSPC, manifest.ID, manifest.GetSize(), usage.AvailBytes)
	}
	createDatabase := d.config.Source.CreatePartialDatabase
	if d.machine != nil && d.machine.Position() > 0 && d.truncatedPosition == 0 && !d.machine.Store().IsPartial() {
		// This state and the log may be the only intact copy, which only a whole checkpoint may replace.
		createDatabase = d.config.Source.CreateDatabase
	}
	err := createDatabase(ctx, manifest, d.config.Directory.FS(), d.config.Directory.GetPath(datadir.IncomingName))
	if err == nil {
		err = d.checkIncoming(ctx, manifest)
	}
	if err != nil {
		// A partial download must not keep a full disk full.
		return errors.Join(err, d.config.Directory.RemoveTemporary(datadir.IncomingName))
	}
	return nil
}

func (d *Database) checkIncoming(ctx context.Context, manifest checkpoint.Manifest) error {
	machine, download, err := d.openCheckpoint(ctx, manifest, datadir.IncomingName, incomingCacheSize)
	if err != nil {
		return err
	}
	return closeWithDownload(machine, download)
}

// loadCheckpoint downloads all of manifest to the vacant directory called name, and opens it.
func (d *Database) loadCheckpoint(ctx context.Context, manifest checkpoint.Manifest, name string, cacheSize int64) (*state.Machine, error) {
	if err := d.config.Source.CreateDatabase(ctx, manifest, d.config.Directory.FS(), d.config.Directory.GetPath(name)); err != nil {
		return nil, err
	}
	machine, _, err := d.openCheckpoint(ctx, manifest, name, cacheSize)
	return machine, err
}

func (d *Database) openCheckpoint(ctx context.Context, manifest checkpoint.Manifest, name string, cacheSize int64) (*state.Machine, *backfill.Download, error) {
	machine, download, err := d.openMachine(ctx, name, cacheSize)
	if err != nil {
		return nil, nil, manifest.ClassifyOpenError(err)
	}
	if err := manifest.CheckState(machine.Position(), machine.Hash()); err != nil {
		return nil, nil, errors.Join(err, closeWithDownload(machine, download))
	}
	return machine, download, nil
}

// RunFlushes bounds the replay after a crash, and reports a failure that a
// reader or a compaction has found.
func (d *Database) RunFlushes(ctx context.Context, interval time.Duration) error {
	for durablePosition := d.machine.Position(); ; {
		if err := d.machine.Store().Err(); err != nil {
			return err
		}
		if position := d.machine.Position(); position != durablePosition {
			if err := d.machine.Flush(); err != nil {
				return err
			}
			durablePosition = position
			d.config.UpdateProgress(func(progress *registry.Progress) { progress.DurablePosition = position })
		}
		if err := d.storageFailed.Wait(ctx, interval); err != nil {
			return err
		}
	}
}
