package backfill

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	maxRunningRanges     = 320
	maxRunningRangeBytes = 32 << 20
	// Other fetches leave the writer's this fraction of both limits.
	writerReserveDivisor = 8
	maxUnitsPerRange     = 256
	// The delay of a range above maxSmallRangeBytes may be that of a slow link.
	maxSmallRangeBytes = 64 << 10
	// maxQueuedPrefetches bounds the memory of mvcc.FetchAhead.
	maxQueuedPrefetches = 64 << 10
	// A client's fetch is refused at once if it would wait maxClientQueueDelay for the budget, because it holds a slot of admission.
	maxClientQueueDelay = 500 * time.Millisecond
	clientTimeout       = 3 * time.Second
	maxClientAttempts   = 2
	attemptTimeout      = 2 * time.Second
	// An attempt may also take latencyFactor times the store's latency, up to maxLatency.
	maxLatency    = 4 * time.Second
	latencyFactor = 3
	// nominalRangeRate is the bytes a second that the timeout of an attempt allows for. Each step of rangeQueue.slowness halves it.
	nominalRangeRate  = 1 << 20
	maxSlowness       = 6
	minRetryDelay     = 25 * time.Millisecond
	maxRetryDoublings = 5
)

var (
	errNoResponse   = fmt.Errorf("the object store has not answered within %v", clientTimeout)
	errTimedOut     = errors.New("a request to the object store has timed out")
	errNoRequest    = errors.New("the range needed no request")
	errWrongContent = errors.New("the response of the object store does not match its checksum")
)

// rangeKey is a run of whole units.
type rangeKey struct {
	file       *partialFile
	start, end int64
}

// rangeRequest is shared by all fetches of one rangeKey. It cannot fail once its priority is mvcc.FetchForWriter.
type rangeRequest struct {
	rangeKey
	priority              mvcc.FetchPriority
	isStarted, isFinished bool
	failureCount          int
	// hasQueuedChunks is set once the range's chunks are in chunkQueue.urgent.
	hasQueuedChunks bool
	// err is set before finished opens.
	err      error
	finished scheduler.Latch
}

// rangeQueue holds the unfinished ranged GETs.
type rangeQueue struct {
	requests map[rangeKey]*rangeRequest
	// waiting is by priority. It may also hold requests that have started.
	waiting                    [mvcc.FetchForClient + 1][]*rangeRequest
	writerWindow, clientWindow *retry.Window
	runningCount               int
	runningBytes               int64
	requestCount, refusalCount atomic.Int64
	slowness, deliveredBytes   atomic.Int64
	// writerCount calls of Fetch wait with mvcc.FetchForWriter. The last such call began or ended at writerActiveAt.
	writerCount    int
	writerActiveAt time.Duration
}

func (k rangeKey) getSize() int64 { return k.end - k.start }

// getWindow keeps the fetches of clients from taking the room of those that apply needs.
func (q *rangeQueue) getWindow(request *rangeRequest) *retry.Window {
	if request.priority == mvcc.FetchForClient {
		return q.clientWindow
	}
	return q.writerWindow
}

// findNext returns nil if no request may start. isLinkFull is set if the ranges leave the link no room for chunks.
func (q *rangeQueue) findNext(dropsPrefetches bool) (next *rangeRequest, isLinkFull bool) {
	isLinkFull = q.runningBytes >= minBulkBytes
	for priority, requests := range q.waiting {
		for ; len(requests) > 0; requests = requests[1:] {
			first := requests[0]
			if !first.isWaiting(mvcc.FetchPriority(priority)) {
				continue
			}
			if dropsPrefetches && first.priority == mvcc.FetchAhead {
				q.finishRequest(first, mvcc.ErrFetchBudgetExceeded)
				continue
			}
			if !first.file.isLocal(first.start, first.end) {
				break
			}
			q.finishRequest(first, nil)
		}
		if q.waiting[priority] = requests; len(requests) == 0 {
			continue
		}
		if !q.getWindow(requests[0]).HasRoom(requests[0].getSize()) {
			return nil, true
		}
		maxCount, maxBytes := maxRunningRanges, int64(maxRunningRangeBytes)
		if requests[0].priority != mvcc.FetchForWriter {
			maxCount, maxBytes = maxCount-maxCount/writerReserveDivisor, maxBytes-maxBytes/writerReserveDivisor
		}
		if q.runningCount < maxCount && q.runningBytes < maxBytes {
			return requests[0], isLinkFull
		}
	}
	return nil, isLinkFull
}

func (r *rangeRequest) isWaiting(priority mvcc.FetchPriority) bool {
	return !r.isStarted && !r.isFinished && r.priority == priority
}

func (q *rangeQueue) markStarted(request *rangeRequest) retry.Transfer {
	request.isStarted = true
	q.runningCount++
	q.runningBytes += request.getSize()
	return q.getWindow(request).StartTransfer(request.getSize())
}

func (q *rangeQueue) enqueue(request *rangeRequest) {
	q.waiting[request.priority] = append(q.waiting[request.priority], request)
}

// IsLocal implements mvcc.PartialFiles.
func (d *Download) IsLocal(extent mvcc.Extent) bool {
	file := d.files[extent.Name]
	return file == nil || file.isLocal(extent.Start, extent.End)
}

// StartFetch implements mvcc.PartialFiles.
func (d *Download) StartFetch(extent mvcc.Extent, priority mvcc.FetchPriority) {
	_, _ = d.requestExtent(extent, priority) // Fetch reports a refusal.
}

// Fetch implements mvcc.PartialFiles.
func (d *Download) Fetch(extent mvcc.Extent, priority mvcc.FetchPriority) error {
	if d.IsLocal(extent) {
		return nil
	}
	ctx := d.ctx
	if priority == mvcc.FetchForWriter {
		d.countWriters(1)
		defer d.countWriters(-1)
	} else {
		limited, cancel := d.config.Scheduler.WithTimeout(ctx, clientTimeout)
		defer cancel()
		ctx = limited
	}
	err := d.waitForExtent(ctx, extent, priority)
	// A write is harder for its client to repeat than a read, so it uses all of its time.
	for priority == mvcc.FetchForProposal && err != nil && ctx.Err() == nil && !errors.Is(err, mvcc.ErrFetchBudgetExceeded) {
		err = d.waitForExtent(ctx, extent, priority)
	}
	if d.IsLocal(extent) {
		return nil
	}
	if d.ctx.Err() != nil || err == nil {
		err = mvcc.ErrDownloadStopped
	}
	if priority == mvcc.FetchForWriter {
		return err
	}
	d.ranges.refusalCount.Add(1)
	if errors.Is(err, mvcc.ErrFetchBudgetExceeded) {
		return err
	}
	// The cause is only text, so that its timeout is not taken for the caller's.
	return fmt.Errorf("%w: %s; retry, or use another member", mvcc.ErrValueUnavailable, err.Error())
}

func (d *Download) waitForExtent(ctx context.Context, extent mvcc.Extent, priority mvcc.FetchPriority) error {
	requests, err := d.requestExtent(extent, priority)
	for index := 0; index < len(requests) && err == nil; index++ {
		if priority == mvcc.FetchForWriter {
			err = d.waitForWriterRequest(ctx, requests[index])
		} else {
			err = requests[index].finished.Wait(ctx)
		}
		if err != nil {
			return errNoResponse
		}
		err = requests[index].err
	}
	return err
}

func (d *Download) countWriters(change int) {
	defer d.wakeup.Notify()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ranges.writerCount, d.ranges.writerActiveAt = d.ranges.writerCount+change, d.config.Scheduler.Now()
}

// requestExtent returns the requests that make extent local.
func (d *Download) requestExtent(extent mvcc.Extent, priority mvcc.FetchPriority) (requests []*rangeRequest, err error) {
	file := d.files[extent.Name]
	if file == nil {
		return nil, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	unitSize := file.table.UnitSize
	end := min((extent.End+unitSize-1)/unitSize*unitSize, file.stored.Size)
	if priority == mvcc.FetchInBackground {
		d.chunks.early = appendChunks(d.chunks.early, file, extent.Start, end)
		return nil, nil
	}
	defer d.wakeup.Notify()
	for start := extent.Start - extent.Start%unitSize; start < end; start += maxUnitsPerRange * unitSize {
		key := rangeKey{file, start, min(start+maxUnitsPerRange*unitSize, end)}
		request := d.ranges.requests[key]
		switch {
		case file.isLocal(key.start, key.end):
			continue
		case request == nil && d.isQueueFull(priority):
			return nil, mvcc.ErrFetchBudgetExceeded
		case request == nil:
			request = &rangeRequest{rangeKey: key, priority: priority, finished: d.config.Scheduler.NewLatch()}
			d.ranges.requests[key] = request
			d.ranges.enqueue(request)
		case priority < request.priority:
			request.priority = priority
			d.ranges.enqueue(request)
		}
		requests = append(requests, request)
	}
	return requests, nil
}

func (d *Download) isQueueFull(priority mvcc.FetchPriority) bool {
	waitingCount, maxClientCount := len(d.ranges.requests)-d.ranges.runningCount, d.budget.rate*maxClientQueueDelay.Seconds()
	switch priority {
	case mvcc.FetchAhead:
		return waitingCount >= maxQueuedPrefetches
	case mvcc.FetchForProposal: // It precedes the reads, and leaves them half of the queue.
		return float64(len(d.ranges.waiting[priority])) >= maxClientCount/2
	default:
		return priority == mvcc.FetchForClient && float64(waitingCount) >= maxClientCount
	}
}

// downloadRange makes one attempt. It returns only errors of the local disk.
func (d *Download) downloadRange(request *rangeRequest, transfer retry.Transfer) error {
	storeErr, diskErr := d.fillRange(request, transfer)
	if diskErr != nil {
		return diskErr
	}
	isThrottled := errors.Is(storeErr, objectstore.ErrThrottled)
	d.mutex.Lock()
	d.ranges.runningCount--
	d.ranges.runningBytes -= request.getSize()
	if isThrottled {
		d.budget.throttledCount++
	} else if storeErr != nil && !request.hasQueuedChunks && !request.mayBlameLink(storeErr) {
		request.hasQueuedChunks, d.chunks.urgent = true, appendChunks(d.chunks.urgent, request.file, request.start, request.end)
	}
	retryDelay := minRetryDelay << min(request.failureCount, maxRetryDoublings)
	if storeErr != nil {
		request.failureCount++
	}
	d.mutex.Unlock()
	if storeErr != nil {
		d.wakeup.Notify()
		if err := d.config.Scheduler.Sleep(d.ctx, retryDelay); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// Only the writer's own request is repeated for ever. A prefetch that fails is requested again when it is needed.
	if storeErr != nil && (request.priority == mvcc.FetchForWriter || request.failureCount < maxClientAttempts) {
		request.isStarted = false
		d.ranges.enqueue(request)
		return nil
	}
	d.ranges.finishRequest(request, storeErr)
	return nil
}

// mayBlameLink reports whether a longer timeout may cure err. Chunks would then only add to the load.
func (r *rangeRequest) mayBlameLink(err error) bool {
	return errors.Is(err, errTimedOut) && r.getSize() > maxSmallRangeBytes && r.failureCount < maxRetryDoublings
}

// finishRequest does nothing if a peer has been faster.
func (q *rangeQueue) finishRequest(request *rangeRequest, err error) {
	if !request.isFinished {
		delete(q.requests, request.rangeKey)
		request.isFinished, request.err = true, err
		request.finished.Open()
	}
}

// observeLargeRange lets all ranges learn from one, which ran at the slowness used.
func (q *rangeQueue) observeLargeRange(used int64, hasTimedOut, wasFast bool) {
	if hasTimedOut {
		q.slowness.CompareAndSwap(used, min(used+2, maxSlowness))
	} else if wasFast {
		q.slowness.CompareAndSwap(used, max(used-1, 0))
	}
}

// getAttemptTimeout grows only with the size, so that an outage leaves the timeout of a small range short.
func (d *Download) getAttemptTimeout(request *rangeRequest, slowness int64) time.Duration {
	transferTime := time.Duration(request.getSize()) * time.Second / nominalRangeRate << slowness
	return max(attemptTimeout, latencyFactor*min(d.config.Repository.GetStoreLatency(), maxLatency)) + transferTime
}

// fillRange finishes transfer.
func (d *Download) fillRange(request *rangeRequest, transfer retry.Transfer) (storeErr, diskErr error) {
	key, file := request.rangeKey, request.file
	transferErr, hasTimedOut := errNoRequest, false
	defer func() { transfer.Finish(transferErr, hasTimedOut) }()
	if file.isLocal(key.start, key.end) || file.isForgotten.Load() {
		return nil, nil
	}
	content := make([]byte, key.getSize())
	// An earlier process may have written the units.
	if file.readAt(content, key.start) != nil || !file.matchesUnits(content, key.start) {
		slowness, startTime := d.ranges.slowness.Load(), d.config.Scheduler.Now()
		timeout := transfer.ExtendTimeout(d.getAttemptTimeout(request, slowness))
		ctx, cancel := d.config.Scheduler.WithTimeout(d.ctx, timeout)
		defer cancel()
		d.ranges.requestCount.Add(1)
		transferErr = d.config.Repository.ReadUnverifiedRange(ctx, file.stored, key.start, content)
		if hasTimedOut = transferErr != nil && ctx.Err() != nil; key.getSize() > maxSmallRangeBytes {
			d.ranges.observeLargeRange(slowness, hasTimedOut, transferErr == nil && d.config.Scheduler.Now()-startTime < timeout/4)
		}
		if hasTimedOut {
			return errTimedOut, nil
		} else if transferErr != nil {
			return fmt.Errorf("the object store fails: %w", transferErr), nil
		}
		if !file.matchesUnits(content, key.start) {
			return errWrongContent, nil
		}
		d.ranges.deliveredBytes.Add(key.getSize())
		return nil, file.storeUnits(content, key.start)
	}
	file.markUnitsLocal(key.start, key.end)
	return nil, nil
}
