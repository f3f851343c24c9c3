package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// A scrub reads at most 32 MiB of each of two checkpoints at the default chunk size.
const (
	scrubInterval   = 5 * time.Minute
	scrubChunkCount = 16
)

// Scrubber marks checkpoints whose content is damaged. It keeps no state.
type Scrubber struct {
	Scheduler  scheduler.Scheduler
	Logger     *slog.Logger
	Clock      objectstore.Clock
	Repository *checkpoint.Repository
}

// Run reads the two newest checkpoints in rotation while isResponsible. No listing
// shows damaged content, and later checkpoints reuse the chunk.
func (s *Scrubber) Run(ctx context.Context, log checkpoint.Log, isResponsible func() bool) error {
	for s.Scheduler.Sleep(ctx, scrubInterval) == nil {
		if !isResponsible() {
			continue
		}
		// The store's time selects the chunks, so the rotation continues across restarts and members.
		firstIndex := uint64(s.Clock.EstimateTime().UnixMilli()/scrubInterval.Milliseconds()) * scrubChunkCount
		current := log.GetCatalog()
		for _, id := range []uint64{current.GetNewest().ID, current.GetFallback().ID} {
			if id == 0 {
				break
			}
			if err := s.scrubCheckpoint(ctx, log, id, firstIndex); retry.IgnoreUnreadable(err) != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (s *Scrubber) scrubCheckpoint(ctx context.Context, log checkpoint.Log, id, firstIndex uint64) error {
	manifest, err := s.Repository.ReadManifest(ctx, id)
	if err == nil {
		err = s.Repository.VerifyChunks(ctx, manifest, firstIndex, scrubChunkCount)
	}
	if !errors.Is(err, checkpoint.ErrDamaged) {
		return err
	}
	// This has no effect if the objects are missing because of a Drop.
	if err := log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.MarkDamaged, ID: id}); err != nil {
		return err
	}
	if log.GetCatalog().Contains(id) {
		s.Logger.Error("replacing a damaged checkpoint", "checkpoint_id", id, "error", err)
	}
	return nil
}
