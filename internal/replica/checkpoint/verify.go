package checkpoint

import (
	"context"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// Verify reads every chunk of manifest without storing it, and adds its length to
// byteCount. It returns ErrDamaged for a chunk that is missing or has the wrong content.
func (r *Repository) Verify(ctx context.Context, manifest Manifest, byteCount *atomic.Int64) error {
	return scheduler.ForEach(ctx, r.store.Scheduler, len(manifest.Files), downloadFileConcurrency, func(ctx context.Context, index int) error {
		file := manifest.Files[index]
		return scheduler.ForEach(ctx, r.store.Scheduler, file.countChunks(), downloadChunkConcurrency, func(ctx context.Context, index int) error {
			return r.readChunk(ctx, file, index, func(chunk []byte) error {
				byteCount.Add(int64(len(chunk)))
				return nil
			})
		})
	})
}
