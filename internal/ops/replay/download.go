package replay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

const (
	// downloadConcurrency counts files. More were hardly faster, and delayed the members' writes where they shared the store's link.
	downloadConcurrency = 4
	progressInterval    = 5 * time.Second
)

// DownloadCheckpoint writes the files of manifest to the vacant directory. It takes the immutable
// ones from cacheDirectory, or adds them to it. A running cluster may drop a checkpoint during its
// download, and the next attempt then needs only the files that have changed.
func (s *Source) DownloadCheckpoint(ctx context.Context, manifest checkpoint.Manifest, directory, cacheDirectory string) error {
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.MkdirAll(cacheDirectory, 0o700)); err != nil {
		return err
	}
	var byteCount atomic.Int64
	defer reportProgress(func() {
		s.Store.Logger.Info("downloading a checkpoint", "checkpoint_id", manifest.ID, "downloaded_bytes", byteCount.Load(), "total_bytes", manifest.GetSize())
	})()
	return scheduler.ForEach(ctx, s.Store.Scheduler, len(manifest.Files), downloadConcurrency, func(ctx context.Context, index int) error {
		file := manifest.Files[index]
		path, cachedPath := filepath.Join(directory, file.Name), filepath.Join(cacheDirectory, fmt.Sprint(file.OwnerID, "-", file.Name))
		if os.Link(cachedPath, path) == nil {
			byteCount.Add(file.Size)
			return nil
		}
		err := s.Repository.Download(ctx, checkpoint.Manifest{ID: manifest.ID, Files: []checkpoint.File{file}}, vfs.Default, directory, &byteCount)
		if err == nil && file.IsImmutable() {
			_ = os.Link(path, cachedPath) // The cache only saves time.
		}
		return err
	})
}

// reportProgress calls report every progressInterval, until stop is called.
func reportProgress(report func()) (stop func()) {
	stopped, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for ticks := time.Tick(progressInterval); ; report() {
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	}()
	return func() {
		close(stopped)
		<-done
	}
}
