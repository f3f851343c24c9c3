package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	replayWindow    = 32
	replayCacheSize = 64 << 20
)

// Replayer rebuilds the state in a temporary database, and never changes the open one. One replay may run at a time.
type Replayer struct {
	config      Config
	database    *Database
	decodeEntry func(logformat.Entry) (state.Entry, error)
}

// NewReplayer returns a Replayer beside the open database.
func NewReplayer(database *Database, decodeEntry func(logformat.Entry) (state.Entry, error)) *Replayer {
	return &Replayer{database.config, database, decodeEntry}
}

// ReplayThrough computes the hash at position from the bucket alone.
func (r *Replayer) ReplayThrough(ctx context.Context, position uint64) (hash uint64, err error) {
	err = loadFromReplayBase(ctx, r.config.Source, audit.GetReplayBaseID(r.database.machine.Catalog()), func(base checkpoint.Manifest) error {
		hash, err = r.replayFrom(ctx, base, position)
		return err
	})
	return hash, err
}

func (r *Replayer) replayFrom(ctx context.Context, base checkpoint.Manifest, position uint64) (hash uint64, err error) {
	if base.Position > position {
		return 0, fmt.Errorf("checkpoint %d has position %d, which is above %d", base.ID, base.Position, position)
	}
	if err := checkLogContinues(ctx, r.config.LogStore, base.Position); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, r.config.Directory.RemoveTemporary(datadir.ReplayName)) }()
	machine, err := r.database.loadCheckpoint(ctx, base, datadir.ReplayName, min(cmp.Or(r.config.State.CacheSize, replayCacheSize), replayCacheSize))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, machine.Close()) }()
	for window := retry.NewWindow(r.config.Scheduler); machine.Position() < position; {
		entries, err := r.readEntries(ctx, window, machine.Position()+1, int(min(position-machine.Position(), replayWindow)))
		if err != nil {
			return 0, err
		}
		if _, err := machine.Apply(entries); err != nil {
			return 0, err
		}
	}
	return machine.Hash(), nil
}

// readEntries reads committed entries without a pin: a segment that is still not
// retired afterwards was never deleted, so its objects are the original ones.
func (r *Replayer) readEntries(ctx context.Context, window *retry.Window, firstPosition uint64, count int) ([]state.Entry, error) {
	entries := make([]state.Entry, count)
	err := scheduler.ForEach(ctx, r.config.Scheduler, count, count, func(ctx context.Context, index int) error {
		object, err := r.config.LogStore.ReadEntry(retry.WithWindow(ctx, window, retry.UnknownObjectBytes), firstPosition+uint64(index))
		if !object.IsDecoded() {
			return cmp.Or(err, object.Cause)
		}
		entries[index], err = r.decodeEntry(object.Entry)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the log from position %d: %w", firstPosition, err)
	}
	return entries, checkLogContinues(ctx, r.config.LogStore, firstPosition-1)
}

// loadFromReplayBase calls load with the replay base's manifest, or with that of the next
// newer checkpoint while one is damaged or no longer continued by the log.
func loadFromReplayBase(ctx context.Context, source CheckpointSource, replayBaseID uint64, load func(checkpoint.Manifest) error) error {
	ids, err := source.ListVerified(ctx)
	if err != nil {
		return err
	}
	ids = append(slices.DeleteFunc(ids, func(id uint64) bool { return id <= replayBaseID }), replayBaseID)
	for _, id := range slices.Backward(ids) {
		// A newer checkpoint is weaker evidence, so a fault that may be transient does not select it.
		for err = retry.ErrUnreadable; errors.Is(err, retry.ErrUnreadable); {
			var manifest checkpoint.Manifest
			if err = nil; id != 0 {
				manifest, err = source.ReadManifest(ctx, id)
			}
			if err == nil {
				err = load(manifest)
			}
		}
		if !errors.Is(err, checkpoint.ErrDamaged) && !errors.Is(err, errSuperseded) {
			break
		}
	}
	return err
}
