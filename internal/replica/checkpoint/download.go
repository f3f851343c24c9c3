package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"
	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// A download holds at most the product of these in chunks: 64 MiB by default,
// which fills 800 MB/s at 80 ms for each request.
const (
	downloadFileConcurrency  = 8
	downloadChunkConcurrency = 4
)

// Download writes the files of manifest to a new directory and syncs them. It
// adds each chunk's length to byteCount. An error that is not ErrDamaged,
// retry.ErrUnreadable or that of ctx concerns the local disk.
func (r *Repository) Download(ctx context.Context, manifest Manifest, fs vfs.FS, directory string, byteCount *atomic.Int64) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	err := scheduler.ForEach(ctx, r.store.Scheduler, len(manifest.Files), downloadFileConcurrency, func(ctx context.Context, index int) error {
		file := manifest.Files[index]
		output, err := fs.Create(fs.PathJoin(directory, file.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(r.downloadFile(ctx, file, output, byteCount), output.Close())
	})
	if err != nil {
		return fmt.Errorf("download checkpoint %d: %w", manifest.ID, err)
	}
	return localfs.SyncDirectory(fs, directory)
}

func (r *Repository) downloadFile(ctx context.Context, file File, output vfs.File, byteCount *atomic.Int64) error {
	err := scheduler.ForEach(ctx, r.store.Scheduler, file.countChunks(), downloadChunkConcurrency, func(ctx context.Context, index int) error {
		return r.readChunk(ctx, file, index, func(chunk []byte) error {
			offset, _ := file.getChunkBounds(index)
			count, err := output.WriteAt(chunk, offset)
			byteCount.Add(int64(count))
			return err
		})
	})
	if err != nil {
		return err
	}
	return output.Sync()
}
