package checkpoint

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// objectSizes holds the size of each listed object, by key.
type objectSizes map[string]int64

func indexSizes(objects []objectstore.ObjectInfo) objectSizes {
	sizes := make(objectSizes, len(objects))
	for _, object := range objects {
		sizes[object.Key] = object.Size
	}
	return sizes
}

// checkFiles returns ErrDamaged for the first chunk that is missing or has another size.
func (s objectSizes) checkFiles(files ...File) error {
	for _, file := range files {
		for index := range file.countChunks() {
			key := file.formatChunkKey(index)
			_, length := file.getChunkBounds(index)
			if size, exists := s[key]; !exists {
				return fmt.Errorf("%w: %s is missing", ErrDamaged, key)
			} else if size != length {
				return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, key, size, length)
			}
		}
	}
	return nil
}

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
