package restore

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// CheckpointSource supplies checkpoints. Only it transfers their content.
// Its methods return checkpoint.ErrDamaged or retry.ErrUnreadable for a checkpoint that cannot be used.
type CheckpointSource interface {
	// ListVerified returns the IDs of the verified checkpoints, the newest first.
	ListVerified(ctx context.Context) ([]uint64, error)
	ReadManifest(ctx context.Context, id uint64) (checkpoint.Manifest, error)
	// VerifyContent reads all of a checkpoint without storing it.
	VerifyContent(ctx context.Context, manifest checkpoint.Manifest) error
	// CreateDatabase fills the vacant directory with a synced database that opens, and that may be renamed.
	CreateDatabase(ctx context.Context, manifest checkpoint.Manifest, fs vfs.FS, directory string) error
	// CreatePartialDatabase is CreateDatabase, except that it may leave values to ContinueDownload.
	CreatePartialDatabase(ctx context.Context, manifest checkpoint.Manifest, fs vfs.FS, directory string) error
	// ContinueDownload is backfill.Open.
	ContinueDownload(ctx context.Context, fs vfs.FS, directory string) (*backfill.Download, error)
	// VerifyKeys is VerifyContent for the chunks that have one of keys.
	VerifyKeys(ctx context.Context, manifest checkpoint.Manifest, keys []string) error
}

// DownloaderConfig configures NewDownloader.
type DownloaderConfig struct {
	Scheduler    scheduler.Scheduler
	Logger       *slog.Logger
	Repository   *checkpoint.Repository
	PollInterval time.Duration
	// CountOtherDownloads is that of backfill.Config.
	CountOtherDownloads func() int
	// UpdateProgress changes this member's record.
	UpdateProgress func(update func(*registry.Progress))
}

type downloader struct {
	*checkpoint.Repository
	config DownloaderConfig
}

// NewDownloader returns the source that reads the bucket.
func NewDownloader(config DownloaderConfig) CheckpointSource {
	return &downloader{config.Repository, config}
}

func (d *downloader) VerifyContent(ctx context.Context, manifest checkpoint.Manifest) error {
	return d.trackDownload(ctx, manifest, func(ctx context.Context, byteCount *atomic.Int64) error {
		return d.Verify(ctx, manifest, byteCount)
	})
}

func (d *downloader) CreateDatabase(ctx context.Context, manifest checkpoint.Manifest, fs vfs.FS, directory string) error {
	return d.trackDownload(ctx, manifest, func(ctx context.Context, byteCount *atomic.Int64) error {
		return d.Download(ctx, manifest, fs, directory, byteCount)
	})
}

func (d *downloader) CreatePartialDatabase(ctx context.Context, manifest checkpoint.Manifest, fs vfs.FS, directory string) error {
	return d.trackDownload(ctx, manifest, func(ctx context.Context, byteCount *atomic.Int64) error {
		return backfill.CreateDatabase(ctx, d.newBackfillConfig(fs, directory), manifest, byteCount)
	})
}

func (d *downloader) ContinueDownload(ctx context.Context, fs vfs.FS, directory string) (*backfill.Download, error) {
	return backfill.Open(ctx, d.newBackfillConfig(fs, directory))
}

func (d *downloader) newBackfillConfig(fs vfs.FS, directory string) backfill.Config {
	return backfill.Config{Scheduler: d.config.Scheduler, Repository: d.Repository, FS: fs, Directory: directory, CountOtherDownloads: d.config.CountOtherDownloads}
}

// trackDownload reports the progress of download, which reads the chunks of manifest.
func (d *downloader) trackDownload(ctx context.Context, manifest checkpoint.Manifest, download func(context.Context, *atomic.Int64) error) error {
	var byteCount atomic.Int64
	group, groupContext := scheduler.NewGroup(ctx, d.config.Scheduler)
	reportContext, stopReports := d.config.Scheduler.WithCancel(groupContext)
	group.Go(func() error {
		defer stopReports()
		return download(groupContext, &byteCount)
	})
	group.Go(func() error {
		d.reportDownload(reportContext, manifest, &byteCount)
		return nil
	})
	return group.Wait()
}

func (d *downloader) reportDownload(ctx context.Context, manifest checkpoint.Manifest, byteCount *atomic.Int64) {
	startTime := d.config.Scheduler.Now()
	for nextLogTime := startTime; d.config.Scheduler.Sleep(ctx, d.config.PollInterval) == nil; {
		downloadedBytes, now := byteCount.Load(), d.config.Scheduler.Now()
		d.config.UpdateProgress(func(progress *registry.Progress) { progress.RestoredBytes = uint64(downloadedBytes) })
		if now >= nextLogTime {
			nextLogTime = now + progressLogPeriod
			d.config.Logger.Info("downloading a checkpoint", "checkpoint_id", manifest.ID, "downloaded_bytes", downloadedBytes,
				"total_bytes", manifest.GetSize(), "bytes_per_second", int64(float64(downloadedBytes)/(now-startTime).Seconds()))
		}
	}
}
