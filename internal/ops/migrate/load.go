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
	"github.com/nilvane/tailrace/internal/log/retention"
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
	Store objectstore.Store
	// Identity is that of the new cluster.
	Identity cluster.Identity
	// Directory is empty, and has room for the data.
	Directory string
	Logger    *slog.Logger
	// BumpsRevision starts above every revision that the source can have issued
	// since it was copied. Otherwise the cluster starts at the next revision.
	BumpsRevision bool
	// Verify, if set, checks the loaded contents before anything is uploaded.
	Verify func(ctx context.Context, loaded state.Contents) error
}

// Load creates a cluster that holds source, and returns its revision.
//
// It builds and checks the state locally before it writes to the prefix. It
// then reserves the prefix, uploads the state as a checkpoint, and activates
// the identity last, so members refuse the prefix unless all of it succeeded.
func Load(ctx context.Context, options Options, source state.Contents) (revision int64, err error) {
	summary, now := source.GetSummary(), options.Store.EstimateTime()
	seed := state.Seed{Position: options.Identity.SegmentSize, LogTime: now.UnixMilli(), Revision: summary.Revision + 1, CheckpointID: checkpoint.SeedID}
	var activationTime time.Time
	if options.BumpsRevision {
		seed.Revision, activationTime = computeStartRevision(summary, now), time.Now().Add(clockResolution)
	}
	stateOptions := state.Options{
		ClusterID: options.Identity.ClusterID, InitialSettings: options.Identity.InitialSettings,
		Directory: filepath.Join(options.Directory, "state"), CacheSize: cacheSize,
	}
	if err := state.Create(stateOptions, seed, trackProgress(ctx, source, options.Logger, "loading keys")); err != nil {
		return 0, err
	}
	machine, err := state.Open(stateOptions)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, machine.Close()) }()
	if usedBytes, quotaBytes := machine.UsedBytes(), machine.Settings().QuotaBytes; usedBytes >= quotaBytes {
		options.Logger.Warn("the data exceeds the quota, so puts fail until `tailrace settings --quota` raises it", "used_bytes", usedBytes, "quota_bytes", quotaBytes)
	}
	if err := verifyState(ctx, options, source, machine); err != nil {
		return 0, err
	}
	// A later restore must not see an earlier time than this one, although its estimate may lag.
	if err := (scheduler.System{}).Sleep(ctx, time.Until(activationTime)); err != nil {
		return 0, err
	}
	return seed.Revision, cluster.InitializeWithContents(ctx, options.Store, options.Identity, func() error { return uploadState(ctx, options, machine) })
}

func verifyState(ctx context.Context, options Options, source state.Contents, machine *state.Machine) error {
	loaded, err := machine.Export(auth.Identity{User: auth.RootName})
	if err != nil {
		return fmt.Errorf("read the loaded state as the root user: %w", err)
	}
	defer loaded.Close()
	if err := compareContents(source, trackProgress(ctx, loaded, options.Logger, "comparing keys with the file")); err != nil || options.Verify == nil {
		return err
	}
	return options.Verify(ctx, loaded)
}

func uploadState(ctx context.Context, options Options, machine *state.Machine) error {
	totalBytes := machine.Store().DiskBytes()
	store := &uploadTracker{Store: options.Store, progress: newProgress(options.Logger, "uploading the checkpoint", "bytes", totalBytes)}
	_, err := checkpoint.UploadSeed(ctx, checkpoint.Config{
		Scheduler: scheduler.System{}, Logger: options.Logger, FS: vfs.Default, Directory: filepath.Join(options.Directory, "checkpoint"),
		Repository:    checkpoint.NewRepository(scheduler.System{}, store, options.Identity.ClusterID, options.Logger),
		WriteSnapshot: machine.Checkpoint, GetRevisionAndDate: machine.GetManifestBounds,
		ValidateFile: func(path string) error { return mvcc.ValidateFile(vfs.Default, path) },
	})
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return retention.RetireFirstSegment(ctx, retry.Store{Scheduler: scheduler.System{}, Store: options.Store, Logger: options.Logger, Timeout: requestTimeout})
}
