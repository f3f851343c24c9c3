package restore

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxBackfillDelay is how long the replay has the link to itself, unless it keeps waiting for remote values.
const maxBackfillDelay = 10 * time.Second

const openReportInterval = time.Second

// openWithDownload opens a database. If it is partial, the caller must close the download too.
func (d *Database) openWithDownload(ctx context.Context, options state.Options) (*state.Machine, *backfill.Download, error) {
	// The download outlives ctx, so that a member that stops can finish the calls in flight.
	download, err := d.config.Source.ContinueDownload(context.Background(), options.FS, options.Directory)
	if err != nil {
		return nil, nil, err
	} else if download == nil {
		machine, err := state.Open(options)
		return machine, nil, err
	}
	opened := d.config.Scheduler.NewLatch()
	defer opened.Open()
	d.config.Scheduler.Go(func() {
		if opened.Wait(ctx) != nil {
			download.Stop()
		}
	})
	defer d.startOpenReports(ctx, download)()
	d.config.UpdateProgress(func(progress *registry.Progress) { progress.RestoringCheckpointID = download.Manifest().ID })
	options.Partial = download
	machine, err := state.Open(options)
	if err != nil {
		download.Close()
		return nil, nil, cmp.Or(d.recordSuspectChunk(download), ctx.Err(), err)
	}
	return machine, download, nil
}

// startOpenReports shows the ranged GETs of Open in this member's record, which holds the checkpoint only while it shows progress.
func (d *Database) startOpenReports(ctx context.Context, download *backfill.Download) (stop func()) {
	ctx, cancel := d.config.Scheduler.WithCancel(ctx)
	group, ctx := scheduler.NewGroup(ctx, d.config.Scheduler)
	group.Go(func() error {
		for size := download.Manifest().GetSize(); d.config.Scheduler.Sleep(ctx, openReportInterval) == nil; {
			current := download.GetProgress()
			d.config.UpdateProgress(func(progress *registry.Progress) {
				progress.RestoredBytes = uint64(min(size-current.RemainingBytes+current.RangeBytes, size))
			})
		}
		return nil
	})
	return func() {
		cancel()
		_ = group.Wait() // The task returns no error.
	}
}

// closeWithDownload stops download, which may be nil, first, because a task of machine may wait for it.
func closeWithDownload(machine *state.Machine, download *backfill.Download) error {
	if download == nil {
		return machine.Close()
	}
	// The stop can fail the store, which then no longer flushes.
	flushErr := machine.Flush()
	download.Close()
	if err := machine.Close(); flushErr != nil || !errors.Is(err, mvcc.ErrDownloadStopped) {
		return err
	}
	return nil
}

// RecordDownloadFailure returns what has ended the download of the state early, or nil.
// After a *backfill.ChunkError, no restore uses that chunk's checkpoint unless the chunk can be read again.
func (d *Database) RecordDownloadFailure() error {
	if d.download == nil {
		return nil
	}
	return d.recordSuspectChunk(d.download)
}

func (d *Database) recordSuspectChunk(download *backfill.Download) error {
	if chunkErr, isChunkError := errors.AsType[*backfill.ChunkError](download.Err()); isChunkError {
		if err := d.config.Directory.AddSuspectChunk(chunkErr.Key); err != nil {
			d.config.Logger.Warn("cannot record a chunk that failed", "key", chunkErr.Key, "error", err)
		}
	}
	return download.Err()
}

// GetDownload returns nil if the state was whole when it was opened.
func (d *Database) GetDownload() *backfill.Download { return d.download }

// GetDownloadProgress returns the zero value if the state was whole when it was opened.
func (d *Database) GetDownloadProgress() backfill.Progress {
	if d.download == nil {
		return backfill.Progress{}
	}
	return d.download.GetProgress()
}

// DescribeDownload sets the fields by which a member's record holds the checkpoint of a partial state.
func (d *Database) DescribeDownload(progress *registry.Progress) {
	progress.RestoringCheckpointID, progress.RestoredBytes = 0, 0
	if d.download != nil && !d.download.IsComplete() {
		manifest := d.download.Manifest()
		progress.RestoringCheckpointID, progress.RestoredBytes = manifest.ID, uint64(manifest.GetSize()-d.download.GetProgress().RemainingBytes)
	}
}

// RunDownload returns nil once the state is whole. Otherwise it has failed all fetches, so that apply can end.
func (d *Database) RunDownload(ctx context.Context, waitReady func(context.Context) error, pollInterval time.Duration) error {
	if d.download == nil {
		return nil
	}
	group, groupContext := scheduler.NewGroup(ctx, d.config.Scheduler)
	groupContext, cancel := d.config.Scheduler.WithCancel(groupContext)
	group.Go(func() error {
		defer d.download.Stop()
		replayContext, cancelWait := d.config.Scheduler.WithTimeout(groupContext, maxBackfillDelay)
		defer cancelWait()
		_ = waitReady(replayContext) // The backfill starts in either case.
		d.download.StartBackfill()
		if waitReady(groupContext) == nil {
			d.download.MarkCaughtUp()
		}
		return d.config.Scheduler.NewLatch().Wait(groupContext)
	})
	startTime, id := d.config.Scheduler.Now(), d.download.Manifest().ID
	for nextLogTime := startTime + progressLogPeriod; !d.download.WaitForEnd(pollInterval); {
		d.config.UpdateProgress(d.DescribeDownload)
		if now, progress := d.config.Scheduler.Now(), d.download.GetProgress(); now >= nextLogTime {
			nextLogTime = now + progressLogPeriod
			d.config.Logger.Info("downloading the values of a checkpoint", "checkpoint_id", id, "remaining_bytes", progress.RemainingBytes,
				"remaining_time", progress.RemainingTime.Round(time.Second), "ranged_gets", progress.RangeCount, "refused_reads", progress.RefusalCount)
		}
	}
	cancel()
	_ = group.Wait() // The task returns only the error of groupContext.
	if !d.download.IsComplete() {
		return cmp.Or(d.download.Err(), ctx.Err(), context.Canceled)
	}
	d.config.UpdateProgress(d.DescribeDownload)
	d.config.Logger.Info("all data is local", "checkpoint_id", id, "duration", d.config.Scheduler.Now()-startTime, "ranged_gets", d.download.GetProgress().RangeCount)
	return nil
}
