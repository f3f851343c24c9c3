package backfill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Config names a database and the source of its content.
type Config struct {
	Scheduler  scheduler.Scheduler
	Repository *checkpoint.Repository
	FS         vfs.FS
	Directory  string
	// CountOtherDownloads returns the number of other members that download a checkpoint.
	CountOtherDownloads func() int
}

// Download implements mvcc.PartialFiles for one directory, which must not be renamed before Close.
// Only runRequests starts requests, so all of them share one budget.
type Download struct {
	config   Config
	manifest checkpoint.Manifest
	// files is by name, and does not change after Open.
	files  map[string]*partialFile
	tasks  *scheduler.Group
	wakeup scheduler.Signal
	// ctx ends at Stop, at the first failure, and once isComplete is set.
	ctx        context.Context
	cancel     context.CancelFunc
	isComplete atomic.Bool
	// unallocatedBytes is the sum of partialFile.unallocatedBytes.
	unallocatedBytes atomic.Int64

	mutex    sync.Mutex
	failure  error
	budget   requestBudget
	ranges   rangeQueue
	chunks   chunkQueue
	stall    stallMeter
	exchange peerExchange
	// wasChunkLast makes chunks and ranges take turns when the budget is short, so that neither starves.
	wasChunkLast bool
}

var _ mvcc.PartialFiles = (*Download)(nil)

// Open returns nil if config.Directory is vacant or a whole database. Otherwise the result
// fetches what readers need until ctx ends, and everything else after StartBackfill.
func Open(ctx context.Context, config Config) (*Download, error) {
	manifest, err := config.readMarker()
	if errors.Is(err, os.ErrNotExist) {
		config.removeUnitTables()
		return nil, nil
	}
	d := &Download{config: config, manifest: manifest, files: map[string]*partialFile{}, wakeup: config.Scheduler.NewSignal()}
	if err == nil {
		err = d.loadFiles()
	}
	if err != nil {
		return nil, fmt.Errorf("continue the download in %s: %w", config.Directory, err)
	}
	d.budget, d.chunks.window = newRequestBudget(config.Scheduler.Now(), config.CountOtherDownloads), newChunkWindow()
	d.chunks.getLogDelay = func() time.Duration { return 0 }
	d.stall, d.ranges.requests = newStallMeter(d.chunks.remainingBytes), map[rangeKey]*rangeRequest{}
	d.ranges.writerWindow, d.ranges.clientWindow = retry.NewWindow(config.Scheduler), retry.NewWindow(config.Scheduler)
	d.ctx, d.cancel = config.Scheduler.WithCancel(ctx)
	d.tasks, _ = scheduler.NewGroup(context.Background(), config.Scheduler)
	d.startTask(d.runRequests)
	return d, nil
}

// loadFiles queues the newest files first, because their values are the most likely to be read.
func (d *Download) loadFiles() error {
	names, err := d.config.FS.List(d.config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, stored := range slices.Backward(d.manifest.Files) {
		file, err := d.config.loadPartialFile(d.manifest, stored, names, &d.unallocatedBytes)
		if err != nil {
			return err
		} else if file != nil {
			d.files[stored.Name] = file
			d.chunks.addFile(file)
		}
	}
	return nil
}

// Manifest returns the checkpoint that is being downloaded.
func (d *Download) Manifest() checkpoint.Manifest { return d.manifest }

// IsComplete implements mvcc.PartialFiles.
func (d *Download) IsComplete() bool { return d.isComplete.Load() }

// ForgetFile implements mvcc.PartialFiles.
func (d *Download) ForgetFile(name string) {
	if file := d.files[name]; file != nil {
		file.forget()
	}
}

// WaitForEnd reports whether the download has completed, failed or been stopped within timeout.
func (d *Download) WaitForEnd(timeout time.Duration) (hasEnded bool) {
	return d.config.Scheduler.Sleep(d.ctx, timeout) != nil
}

// Err returns what has ended the download early: a *ChunkError or an error of the local disk.
func (d *Download) Err() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failure
}

// Stop fails all present and future fetches. It does not block.
func (d *Download) Stop() { d.cancel() }

// Close stops the download, and returns once nothing writes to the directory.
func (d *Download) Close() {
	d.Stop()
	_ = d.tasks.Wait() // startTask keeps the error for Err.
}

func (d *Download) startTask(task func() error) {
	d.tasks.Go(func() error {
		if err := task(); err != nil && d.ctx.Err() == nil {
			d.mutex.Lock()
			d.failure = err
			d.mutex.Unlock()
			d.Stop()
		}
		d.wakeup.Notify()
		return nil
	})
}

func (d *Download) runRequests() error {
	for {
		delay, isFinished := d.startRequests()
		if isFinished {
			break
		}
		if err := d.wakeup.Wait(d.ctx, delay); err != nil {
			return err
		}
	}
	if err := d.config.removeMarker(); err != nil {
		return err
	}
	d.isComplete.Store(true)
	d.Stop()
	return nil
}

// startRequests starts all that may start now, and returns the time until the next one may.
func (d *Download) startRequests() (delay time.Duration, isFinished bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, response := range d.exchange.responses {
		d.startTask(func() error { return d.storePeerResponse(response) })
	}
	for d.exchange.responses = nil; d.chunks.remainingFileCount > 0; {
		now := d.config.Scheduler.Now()
		request, isLinkFull := d.ranges.findNext(d.stall.dropsPrefetches())
		d.stall.observeWriter(now, d.ranges.writerCount > 0 && !isLinkFull)
		var fullSpeedBytes int64
		if d.stall.needsFullSpeed() && !isLinkFull {
			fullSpeedBytes = max(d.config.Repository.GetDownloadLimit(), 1)
		}
		chunk, chunkDelay := d.chunks.findNext(now, fullSpeedBytes)
		if request == nil && chunkDelay != 0 {
			return chunkDelay, false
		}
		if delay := d.budget.takeToken(now); delay > 0 {
			return delay, false
		}
		if d.wasChunkLast = chunkDelay == 0 && (request == nil || !d.wasChunkLast); d.wasChunkLast {
			d.chunks.markStarted(chunk, now)
			d.startTask(func() error { return d.downloadChunk(chunk, fullSpeedBytes > 0) })
		} else {
			if request.priority == mvcc.FetchAhead {
				d.stall.prefetchBytes -= request.getSize()
			}
			transfer := d.ranges.markStarted(request)
			d.startTask(func() error { return d.downloadRange(request, transfer) })
		}
	}
	return 0, true
}
