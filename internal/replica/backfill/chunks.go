package backfill

import (
	"errors"
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// ChunkError reports that the download cannot end, because a chunk is damaged or unreadable.
type ChunkError struct {
	error
	Key string
}

func (e *ChunkError) Unwrap() error { return e.error }

type chunkReference struct {
	file  *partialFile
	index int
}

// getFraction returns the size relative to a full chunk.
func (c chunkReference) getFraction() float64 {
	return float64(c.file.stored.GetChunk(c.index).Size) / float64(c.file.stored.ChunkSize)
}

// getWeight returns the chunk's part of a window, in eighths so that sums are exact.
func (c chunkReference) getWeight() float64 {
	return math.Ceil(c.getFraction()/minChunkWeight) * minChunkWeight
}

// chunkQueue orders the background download. Each chunk starts once, and is retried until it is local or proves unusable.
type chunkQueue struct {
	// urgent holds the chunks in which a ranged GET has failed, because only a whole chunk proves damage.
	// early and remaining wait for isEnabled. All three may hold chunks that have started.
	urgent, early, remaining []chunkReference
	isEnabled                bool
	window                   chunkWindow
	runningWeight            float64
	nextStartTime            time.Duration
	getLogDelay              func() time.Duration

	remainingFileCount int
	remainingBytes     int64
	// enabledAt and enabledBytes are the time and remainingBytes at StartBackfill.
	enabledAt    time.Duration
	enabledBytes int64
}

func (q *chunkQueue) addFile(file *partialFile) {
	q.remaining = appendChunks(q.remaining, file, 0, file.stored.Size)
	q.remainingFileCount++
	q.remainingBytes += file.stored.Size
}

// appendChunks appends the chunks that overlap [start, end) and have not started.
func appendChunks(chunks []chunkReference, file *partialFile, start, end int64) []chunkReference {
	for index := start / file.stored.ChunkSize; index*file.stored.ChunkSize < end; index++ {
		if !file.isChunkStarted[index] {
			chunks = append(chunks, chunkReference{file, int(index)})
		}
	}
	return chunks
}

// findNext returns a chunk and the time until it may start, or scheduler.NoTimeout.
// Unless fullSpeedBytes is 0, it replaces the window and the spacing, which leave room on the link for clients.
func (q *chunkQueue) findNext(now time.Duration, fullSpeedBytes int64) (chunkReference, time.Duration) {
	for _, chunks := range []*[]chunkReference{&q.urgent, &q.early, &q.remaining} {
		for len(*chunks) > 0 && (*chunks)[0].file.isChunkStarted[(*chunks)[0].index] {
			*chunks = (*chunks)[1:]
		}
		if len(*chunks) == 0 {
			continue
		}
		if next := (*chunks)[0]; q.runningWeight < min(float64(fullSpeedBytes)/float64(next.file.stored.ChunkSize), maxWindowChunks) {
			return next, 0
		} else if q.runningWeight < q.window.size && (q.isEnabled || chunks == &q.urgent) {
			return next, max(q.nextStartTime-now, 0)
		}
	}
	return chunkReference{}, scheduler.NoTimeout
}

func (q *chunkQueue) markStarted(chunk chunkReference, now time.Duration) {
	chunk.file.isChunkStarted[chunk.index] = true
	q.runningWeight += chunk.getWeight()
	q.nextStartTime = now + time.Duration(float64(q.window.getSpacing())*chunk.getFraction())
}

// StartBackfill starts the download of all that no reader has asked for. Further calls do nothing.
func (d *Download) StartBackfill() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if q := &d.chunks; !q.isEnabled {
		q.isEnabled, q.enabledAt, q.enabledBytes = true, d.config.Scheduler.Now(), q.remainingBytes
		d.wakeup.Notify()
	}
}

// YieldToLog makes the chunks slow down while the log's messages wait on the link. getQueueDelay must not block.
func (d *Download) YieldToLog(getQueueDelay func() time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.chunks.getLogDelay = getQueueDelay
}

// downloadChunk takes no sample of a chunk at full speed, which has waited in a queue by design.
func (d *Download) downloadChunk(chunk chunkReference, isAtFullSpeed bool) error {
	file, object := chunk.file, chunk.file.stored.GetChunk(chunk.index)
	needsRequest := !file.isForgotten.Load() && !file.hasChunkOnDisk(chunk.index)
	var duration time.Duration
	if startTime := d.config.Scheduler.Now(); needsRequest {
		err := d.config.Repository.ReadChunk(d.ctx, file.stored, chunk.index, func(content []byte) error {
			duration = d.config.Scheduler.Now() - startTime
			return file.writeAt(content, int64(chunk.index)*file.stored.ChunkSize)
		})
		if errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, retry.ErrUnreadable) {
			return &ChunkError{err, object.Key}
		} else if err != nil {
			return err
		}
	}
	if !file.isForgotten.Load() {
		file.localChunks.add(int64(chunk.index))
	}

	d.mutex.Lock()
	if !needsRequest {
		d.chunks.nextStartTime = d.config.Scheduler.Now()
	} else if !isAtFullSpeed {
		d.chunks.window.addSample(duration, d.chunks.getLogDelay(), chunk.getFraction())
	}
	d.chunks.runningWeight -= chunk.getWeight()
	d.chunks.remainingBytes -= object.Size
	file.remainingChunkCount--
	isLast := file.remainingChunkCount == 0
	d.mutex.Unlock()
	if isLast {
		return d.finishFile(file)
	}
	return nil
}

func (d *Download) finishFile(file *partialFile) error {
	d.wakeup.Notify() // The next chunk need not wait for the sync.
	if err := d.config.markComplete(file); err != nil {
		return err
	}
	file.releaseSpace()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.chunks.remainingFileCount--
	return nil
}

// Progress describes a download. The zero value stands for none.
type Progress struct {
	RemainingBytes int64
	// UnallocatedBytes is the disk space that the holes will take.
	UnallocatedBytes int64
	// RemainingTime extrapolates the mean rate so far. It is 0 until that is known.
	RemainingTime time.Duration
	// RangeCount counts the ranged GETs, and RefusalCount the fetches that failed with mvcc.ErrValueUnavailable.
	RangeCount, RefusalCount int64
	// RangeBytes is what ranged GETs have delivered.
	RangeBytes int64
	// WriterStallTime is how long apply has waited for one value.
	WriterStallTime time.Duration
}

// GetProgress does not block.
func (d *Download) GetProgress() Progress {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	q := &d.chunks
	progress := Progress{
		RemainingBytes: q.remainingBytes, UnallocatedBytes: d.unallocatedBytes.Load(),
		RangeCount: d.ranges.requestCount.Load(), RefusalCount: d.ranges.refusalCount.Load(), RangeBytes: d.ranges.deliveredBytes.Load(),
	}
	if doneBytes := q.enabledBytes - q.remainingBytes; q.isEnabled && doneBytes > 0 {
		progress.RemainingTime = time.Duration(float64(d.config.Scheduler.Now()-q.enabledAt) * float64(q.remainingBytes) / float64(doneBytes))
	}
	if d.ranges.writerCount > 0 {
		progress.WriterStallTime = d.config.Scheduler.Now() - d.ranges.writerActiveAt
	}
	return progress
}
