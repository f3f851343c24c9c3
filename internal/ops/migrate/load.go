// Package migrate creates a cluster from a backup or from etcd's data.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	cacheSize      = 256 << 20
	requestTimeout = 5 * time.Second
)

// Options configures Load.
type Options struct {
	// Store has answered a request, so that its time is known.
	Store objectstore.Backend
	// LogStores is empty if the log will be in Store.
	LogStores []objectstore.Backend
	// Identity is that of the new cluster.
	Identity cluster.Identity
	// Directory is empty, and has room for the data.
	Directory string
	Logger    *slog.Logger
	// BumpsRevision starts above every revision that the source can have issued
	// since it was copied. Otherwise the cluster starts at the next revision.
	BumpsRevision bool
	// StartRevision, unless 0, replaces the revision that BumpsRevision derives from the clocks.
	StartRevision int64
	// Verify, if set, checks the loaded contents before anything is uploaded.
	Verify func(ctx context.Context, loaded state.Contents) error
	// CheckSource, if set, fails once the source has changed. Load calls it before and after the activation.
	CheckSource func(ctx context.Context) error

	// minLogTime, in Unix milliseconds, is a time that the store reaches before the activation.
	minLogTime int64
}

// Load creates a cluster that holds source, and returns its revision.
//
// It builds and checks the state locally before it writes to the prefix. It
// then reserves the prefix, uploads the state as a checkpoint, and activates
// the identity last, so members refuse the prefix unless all of it succeeded.
func Load(ctx context.Context, options Options, source state.Contents) (revision int64, err error) {
	summary := source.GetSummary()
	revision = summary.Revision + 1
	var activationTime time.Time
	if options.BumpsRevision {
		start, err := selectRevisionStart(summary, options.StartRevision, time.Now().Round(0), options.Store.EstimateTime())
		if err != nil {
			return 0, err
		}
		// With an earlier log time, a restore from the new cluster would find revision ahead of the clock.
		revision, activationTime, options.minLogTime = start.revision, time.Now().Add(start.delay), start.clockTime.UnixMilli()
	}
	if floor := time.UnixMilli(summary.RequestFloor); summary.FutureRequests == nil && floor.After(options.Store.EstimateTime().Add(2*clockResolution)) {
		options.Logger.Warn("a client's clock was ahead, so the cluster refuses UUIDv7 request IDs up to this time, and for at most 10 minutes", "end_time", floor.UTC())
	}
	measured := &measuredContents{Contents: source}
	machine, err := createState(ctx, options, revision, measured)
	if err != nil {
		return 0, err
	}
	fitRequestLimit(&options.Identity.InitialSettings, measured.largestBytes.Load(), options.Logger)
	defer func() { err = errors.Join(err, machine.Close()) }()
	// A later restore must not see an earlier time than this one, although its estimate may lag.
	if err := (scheduler.System{}).Sleep(ctx, time.Until(activationTime)); err != nil {
		return 0, err
	}
	store, err := reserveStore(ctx, options, cluster.MembersFail)
	if err != nil {
		return 0, err
	}
	if err := store.runGuarded(ctx, func(ctx context.Context) error {
		upload := newSeedUpload(options, store, machine)
		if err := upload.stage(ctx); err != nil {
			return err
		}
		return upload.publish(ctx)
	}); err != nil {
		return 0, err
	}
	if options.CheckSource == nil {
		return revision, store.activatePrefix(ctx, options)
	}
	if err := options.CheckSource(ctx); err != nil {
		return 0, err
	}
	if err := store.activatePrefix(ctx, options); err != nil {
		return 0, err
	}
	if err := options.CheckSource(ctx); err != nil {
		return 0, fmt.Errorf("the cluster is active, but may lack a change of its source, so do not use it: %w", err)
	}
	return revision, nil
}

// createState builds a local state with source at revision, and verifies it.
func createState(ctx context.Context, options Options, revision int64, source state.Contents) (*state.Machine, error) {
	logTime := max(options.Store.EstimateTime().UnixMilli(), options.minLogTime)
	seed := state.Seed{Position: options.Identity.SegmentSize, LogTime: logTime, Revision: revision, CheckpointID: checkpoint.SeedID}
	stateOptions := state.Options{
		ClusterID: options.Identity.ClusterID, InitialSettings: options.Identity.InitialSettings,
		Directory: filepath.Join(options.Directory, "state"), CacheSize: cacheSize,
	}
	if err := state.Create(stateOptions, seed, trackProgress(ctx, source, options.Logger, "loading keys")); err != nil {
		return nil, err
	}
	machine, err := state.Open(stateOptions)
	if err != nil {
		return nil, err
	}
	if usedBytes, quotaBytes := machine.UsedBytes(), machine.Settings().QuotaBytes; usedBytes >= quotaBytes {
		options.Logger.Warn("the data exceeds the quota, so puts fail until `tailrace settings --quota` raises it", "used_bytes", usedBytes, "quota_bytes", quotaBytes)
	}
	if err := verifyState(ctx, options, source, machine); err != nil {
		return nil, errors.Join(err, machine.Close())
	}
	return machine, nil
}

func verifyState(ctx context.Context, options Options, source state.Contents, machine *state.Machine) error {
	loaded, err := machine.Export(auth.Identity{User: auth.RootName})
	if err != nil {
		return fmt.Errorf("read the loaded state as the root user: %w", err)
	}
	defer loaded.Close()
	expected := summaryOverride{source, source.GetSummary().Migrate(&options.Identity.InitialSettings)}
	if err := compareContents(expected, trackProgress(ctx, loaded, options.Logger, "comparing keys with the source")); err != nil || options.Verify == nil {
		return err
	}
	return options.Verify(ctx, loaded)
}

func (o Options) newRetryingStore(store objectstore.Store) retry.Store {
	return retry.Store{Scheduler: scheduler.System{}, Store: store, Clock: o.Store, Logger: o.Logger, Timeout: requestTimeout}
}

// seedUpload stores a local state as the first checkpoint of a reserved prefix.
type seedUpload struct {
	checkpoint *checkpoint.SeedUpload
	store      retry.Store
	progress   *progress
}

func newSeedUpload(options Options, reserved *reservedStore, machine *state.Machine) *seedUpload {
	store := &uploadTracker{Store: reserved, progress: newProgress(options.Logger, "uploading the checkpoint", "bytes", machine.Store().DiskBytes())}
	upload := &seedUpload{store: options.newRetryingStore(reserved), progress: store.progress, checkpoint: checkpoint.NewSeedUpload(checkpoint.Config{
		Scheduler: scheduler.System{}, Logger: options.Logger, FS: vfs.Default, Directory: filepath.Join(options.Directory, "checkpoint"),
		Repository:    checkpoint.NewRepository(scheduler.System{}, store, options.Store, options.Identity.ClusterID, options.Logger),
		WriteSnapshot: machine.Checkpoint, GetRevisionAndDate: machine.GetManifestBounds,
		ValidateFile:    func(path string) error { return mvcc.ValidateFile(vfs.Default, path) },
		FindIndexOffset: func(path string) (int64, error) { return mvcc.FindBlobIndexOffset(vfs.Default, path) },
	})}
	upload.checkpoint.SetKeyTag(reserved.keyTag)
	return upload
}

func (u *seedUpload) stage(ctx context.Context) error {
	defer u.progress.finish() // Its total describes only the first snapshot.
	if err := u.checkpoint.Stage(ctx); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

func (u *seedUpload) publish(ctx context.Context) error {
	if _, err := u.checkpoint.Publish(ctx); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}
