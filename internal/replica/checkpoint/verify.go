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

// VerifyChunks is Verify for up to maxCount chunks from firstIndex on. The index runs through all files, and wraps around.
func (r *Repository) VerifyChunks(ctx context.Context, manifest Manifest, firstIndex uint64, maxCount int) error {
	type chunkReference struct{ fileIndex, chunkIndex int }
	var chunks []chunkReference
	for fileIndex, file := range manifest.Files {
		for chunkIndex := range file.countChunks() {
			chunks = append(chunks, chunkReference{fileIndex, chunkIndex})
		}
	}
	for offset := range min(maxCount, len(chunks)) {
		chunk := chunks[(firstIndex+uint64(offset))%uint64(len(chunks))]
		if err := r.readChunk(ctx, manifest.Files[chunk.fileIndex], chunk.chunkIndex, func([]byte) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}
