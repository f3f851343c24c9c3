package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// PageSize is the number of objects that one LIST or DELETE covers.
	PageSize = 1000

	// maxPendingListings allows for one lost request.
	maxPendingListings = 2
	// A further listing follows after entryListingTime for each earlier position, or after maxListingRetryDelay. The delay then doubles.
	entryListingTime     = 100 * time.Microsecond
	maxListingRetryDelay = 30 * time.Second
	// minListingWait bounds that delay from below, unless the timeout of the attempt is shorter.
	minListingWait = 6 * time.Second
	// listingTimeout only frees the connection.
	listingTimeout = 5 * time.Minute
)

// listObjects visits the listed objects above afterPosition, through last, in ascending order. isFinished is false
// if the listing has ended before last or visit ended the call. Only this file relies on ordered listings of the log.
func (s *Store) listObjects(ctx context.Context, afterPosition, last uint64, visit func(ObjectInfo) bool) (isFinished bool, err error) {
	if afterPosition >= last {
		return true, nil
	}
	for afterKey, limit := logformat.FormatKey(afterPosition), int(min(last-afterPosition, PageSize)); ; limit = PageSize {
		objects, err := s.listPage(ctx, afterPosition, afterKey, limit)
		for _, object := range objects {
			position, isPosition := logformat.ParseKey(object.Key)
			if isPosition && (position > last || !visit(ObjectInfo{position, object.Size, object.LastModified}) || position == last) {
				return true, nil
			}
			afterKey = object.Key
		}
		if len(objects) < limit {
			return false, err
		}
	}
}

// pageRequests are the concurrent requests for one page.
type pageRequests struct {
	mutex        sync.Mutex
	pendingCount int
	// objects is the first answer, if isAnswered. lastErr has yet to be reported.
	objects    []objectstore.ObjectInfo
	isAnswered bool
	lastErr    error
}

// listPage returns up to limit objects above afterKey. afterPosition estimates the length of the log. A command may get retry.ErrUnreadable.
//
// MinIO and versitygw read the whole log for each listing, even if its client has left. Retries after
// short timeouts would only slow each other. So no request is abandoned, and few are sent while the store answers GETs.
func (s *Store) listPage(ctx context.Context, afterPosition uint64, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	tasks, store := s.bucket.Scheduler, s.bucket.Store
	ctx, cancel := tasks.WithCancel(ctx)
	defer cancel()
	var requests pageRequests
	responded := tasks.NewSignal()
	firstDelay := time.Duration(min(afterPosition, uint64(maxListingRetryDelay/entryListingTime))) * entryListingTime
	retryAt, retryDelay := tasks.Now()+firstDelay, firstDelay
	sendAttempt := func(attemptContext context.Context) error {
		pendingCount, isDone, err := requests.takeState()
		if isDone {
			return err
		}
		if pendingCount > 0 {
			// Position 0 is always vacant.
			if _, err := store.Get(attemptContext, logformat.FormatKey(0)); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				retryAt, retryDelay = tasks.Now(), firstDelay // An outage may have dropped the pending requests.
				return err
			}
		}
		if isRetryDue := tasks.Now() >= retryAt; isRetryDue || pendingCount < maxPendingListings {
			if isRetryDue {
				retryAt, retryDelay = tasks.Now()+retryDelay, 2*retryDelay
			}
			requests.observeRequest()
			tasks.Go(func() {
				ctx, cancel := tasks.WithTimeout(ctx, listingTimeout)
				defer cancel()
				requests.observeResponse(store.ListAfter(ctx, logformat.KeyPrefix, afterKey, limit))
				responded.Notify()
			})
		}
		waitContext, cancel := tasks.WithTimeout(attemptContext, max(retryAt-tasks.Now(), minListingWait))
		defer cancel()
		for {
			if err := responded.Wait(waitContext, scheduler.NoTimeout); err != nil {
				return err
			}
			if _, isDone, err := requests.takeState(); isDone {
				return err
			}
		}
	}
	var outage error
	err := s.bucket.Do(ctx, logformat.KeyPrefix, func(attemptContext context.Context) error {
		err := sendAttempt(attemptContext)
		if errors.Is(err, retry.ErrUnreadable) {
			outage, err = fmt.Errorf("%s: %w", logformat.KeyPrefix, err), nil
		}
		return err
	})
	if err = cmp.Or(err, outage); err != nil {
		return nil, err
	}
	return requests.objects, nil
}

func (r *pageRequests) observeRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCount++
}

func (r *pageRequests) observeResponse(objects []objectstore.ObjectInfo, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pendingCount--; !r.isAnswered {
		r.objects, r.isAnswered, r.lastErr = objects, err == nil, err
	}
}

// takeState returns each error once. isDone means an answer or an error.
func (r *pageRequests) takeState() (pendingCount int, isDone bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err, r.lastErr = r.lastErr, nil
	return r.pendingCount, r.isAnswered || err != nil, err
}
