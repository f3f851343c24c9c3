package backfill

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	maxRunningRanges     = 320
	maxRunningRangeBytes = 32 << 20
	maxUnitsPerRange     = 256
	// maxQueuedPrefetches bounds the memory of mvcc.FetchAhead.
	maxQueuedPrefetches = 64 << 10
	// A client's fetch is refused at once if it would wait maxClientQueueDelay for the budget, because it holds a slot of admission.
	maxClientQueueDelay = 500 * time.Millisecond
	clientTimeout       = 3 * time.Second
	maxClientAttempts   = 2
	attemptTimeout      = 2 * time.Second
	minRetryDelay       = 25 * time.Millisecond
	maxRetryDoublings   = 5
)

var (
	errNoResponse   = fmt.Errorf("the object store has not answered within %v", clientTimeout)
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
	priority     mvcc.FetchPriority
	isStarted    bool
	failureCount int
	// err is set before finished opens.
	err      error
	finished scheduler.Latch
}

// rangeQueue holds the unfinished ranged GETs.
type rangeQueue struct {
	requests map[rangeKey]*rangeRequest
	// waiting is by priority. It may also hold requests that have started.
	waiting                    [mvcc.FetchForClient + 1][]*rangeRequest
	runningCount               int
	runningBytes               int64
	requestCount, refusalCount atomic.Int64
	// writerCount calls of Fetch wait with mvcc.FetchForWriter. The last such call began or ended at writerActiveAt.
	writerCount    int
	writerActiveAt time.Duration
}

// findNext returns nil if no request may start.
func (q *rangeQueue) findNext() *rangeRequest {
	for priority, requests := range q.waiting {
		for len(requests) > 0 && requests[0].isStarted {
			requests = requests[1:]
		}
		if q.waiting[priority] = requests; len(requests) > 0 && q.runningCount < maxRunningRanges && q.runningBytes < maxRunningRangeBytes {
			return requests[0]
		}
	}
	return nil
}

func (q *rangeQueue) markStarted(request *rangeRequest) {
	request.isStarted = true
	q.runningCount++
	q.runningBytes += request.end - request.start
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
	if priority == mvcc.FetchForClient {
		limited, cancel := d.config.Scheduler.WithTimeout(ctx, clientTimeout)
		defer cancel()
		ctx = limited
	} else {
		priority = mvcc.FetchForWriter
		d.countWriters(1)
		defer d.countWriters(-1)
	}
	requests, err := d.requestExtent(extent, priority)
	for index := 0; index < len(requests) && err == nil; index++ {
		if err = errNoResponse; requests[index].finished.Wait(ctx) == nil {
			err = requests[index].err
		}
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

func (d *Download) countWriters(change int) {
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
	waitingCount := len(d.ranges.requests) - d.ranges.runningCount
	return priority == mvcc.FetchAhead && waitingCount >= maxQueuedPrefetches ||
		priority == mvcc.FetchForClient && float64(waitingCount) >= d.budget.rate*maxClientQueueDelay.Seconds()
}

// downloadRange makes one attempt. It returns only errors of the local disk.
func (d *Download) downloadRange(request *rangeRequest) error {
	storeErr, diskErr := d.fillRange(request.rangeKey)
	if diskErr != nil {
		return diskErr
	}
	if storeErr != nil {
		d.mutex.Lock()
		d.budget.wasThrottled = d.budget.wasThrottled || errors.Is(storeErr, objectstore.ErrThrottled)
		if request.failureCount == 0 {
			d.chunks.urgent = appendChunks(d.chunks.urgent, request.file, request.start, request.end)
		}
		d.mutex.Unlock()
		if err := d.config.Scheduler.Sleep(d.ctx, minRetryDelay<<min(request.failureCount, maxRetryDoublings)); err != nil {
			return err
		}
		request.failureCount++
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ranges.runningCount--
	d.ranges.runningBytes -= request.end - request.start
	// Only the writer's own request is repeated for ever. A prefetch that fails is requested again when it is needed.
	if storeErr != nil && (request.priority == mvcc.FetchForWriter || request.failureCount < maxClientAttempts) {
		request.isStarted = false
		d.ranges.enqueue(request)
		return nil
	}
	delete(d.ranges.requests, request.rangeKey)
	request.err = storeErr
	request.finished.Open()
	return nil
}

func (d *Download) fillRange(key rangeKey) (storeErr, diskErr error) {
	file := key.file
	if file.isLocal(key.start, key.end) || file.isForgotten.Load() {
		return nil, nil
	}
	content := make([]byte, key.end-key.start)
	// An earlier process may have written the units.
	if file.readAt(content, key.start) != nil || !file.matchesUnits(content, key.start) {
		ctx, cancel := d.config.Scheduler.WithTimeout(d.ctx, attemptTimeout)
		defer cancel()
		d.ranges.requestCount.Add(1)
		if err := d.config.Repository.ReadUnverifiedRange(ctx, file.stored, key.start, content); err != nil {
			return fmt.Errorf("the object store fails: %w", err), nil
		}
		if !file.matchesUnits(content, key.start) {
			return errWrongContent, nil
		}
		if err := file.writeAt(content, key.start); err != nil {
			return nil, err
		}
	}
	if !file.isForgotten.Load() {
		file.markUnitsLocal(key.start, key.end)
	}
	return nil, nil
}
