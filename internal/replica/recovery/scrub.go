package recovery

import (
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// A scrub reads at most 32 MiB of each of two checkpoints at the default chunk size.
const (
	scrubInterval   = 5 * time.Minute
	scrubChunkCount = 16
)

// runScrubs reads the two newest checkpoints in rotation while isResponsible. No listing
// shows damaged content, and later checkpoints reuse the chunk.
func (m *Manager) runScrubs(ctx context.Context, log checkpoint.Log, isResponsible func() bool) error {
	for m.config.Scheduler.Sleep(ctx, scrubInterval) == nil {
		if !isResponsible() {
			continue
		}
		// The store's time selects the chunks, so the rotation continues across restarts and members.
		firstIndex := uint64(m.config.Clock.EstimateTime().UnixMilli()/scrubInterval.Milliseconds()) * scrubChunkCount
		current := log.GetCatalog()
		for _, id := range []uint64{current.GetNewest().ID, current.GetFallback().ID} {
			if id == 0 {
				break
			}
			if err := m.scrubCheckpoint(ctx, log, id, firstIndex); ignoreUnreadable(err) != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (m *Manager) scrubCheckpoint(ctx context.Context, log checkpoint.Log, id, firstIndex uint64) error {
	manifest, err := m.repository.ReadManifest(ctx, id)
	if err == nil {
		err = m.repository.VerifyChunks(ctx, manifest, firstIndex, scrubChunkCount)
	}
	if !errors.Is(err, checkpoint.ErrDamaged) {
		return err
	}
	// This has no effect if the objects are missing because of a Drop.
	if err := log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.MarkDamaged, ID: id}); err != nil {
		return err
	}
	if log.GetCatalog().Contains(id) {
		m.config.Logger.Error("replacing a damaged checkpoint", "checkpoint_id", id, "error", err)
	}
	return nil
}
