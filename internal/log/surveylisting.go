package log

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// maxPendingListings allows for one lost request.
	maxPendingListings = 2
	// A further listing follows after entryListingTime for each committed entry, or after maxListingRetryDelay. The delay then doubles.
	entryListingTime     = 100 * time.Microsecond
	maxListingRetryDelay = 30 * time.Second
	// surveyListingTimeout only frees the connection.
	surveyListingTimeout = 5 * time.Minute
)

// pageRequests are the concurrent requests for one page of a survey.
type pageRequests struct {
	mutex        sync.Mutex
	pendingCount int
	// objects is the first answer, if isAnswered. lastErr has yet to be reported.
	objects    []objectstore.ObjectInfo
	isAnswered bool
	lastErr    error
}

// listPage retries until ctx ends.
//
// MinIO and versitygw read the whole log for each listing, even if its client has left. Retries after
// short timeouts would only slow each other. So no request is abandoned, and few are sent while the store answers GETs.
func (l *Log) listPage(ctx context.Context, committed uint64, afterKey string) ([]objectstore.ObjectInfo, error) {
	store := l.config.Store
	ctx, cancel := l.config.Scheduler.WithCancel(ctx)
	defer cancel()
	var requests pageRequests
	responded := l.config.Scheduler.NewSignal()
	firstDelay := min(time.Duration(committed)*entryListingTime, maxListingRetryDelay)
	retryAt, retryDelay := l.config.Scheduler.Now()+firstDelay, firstDelay
	err := l.newRetryingStore().Do(ctx, logformat.KeyPrefix, func(attemptContext context.Context) error {
		pendingCount, isDone, err := requests.takeState()
		if isDone {
			return err
		}
		if pendingCount > 0 {
			// Position 0 is always vacant.
			if _, err := store.Get(attemptContext, logformat.FormatKey(0)); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
				retryAt, retryDelay = distantPast, firstDelay // An outage may have dropped the pending requests.
				return err
			}
		}
		if isRetryDue := l.config.Scheduler.Now() >= retryAt; isRetryDue || pendingCount < maxPendingListings {
			if isRetryDue {
				retryAt, retryDelay = l.config.Scheduler.Now()+retryDelay, 2*retryDelay
			}
			requests.observeRequest()
			l.config.Scheduler.Go(func() {
				ctx, cancel := l.config.Scheduler.WithTimeout(ctx, surveyListingTimeout)
				defer cancel()
				requests.observeResponse(store.ListAfter(ctx, logformat.KeyPrefix, afterKey, surveyPageSize))
				responded.Notify()
			})
		}
		waitContext, cancel := l.config.Scheduler.WithTimeout(attemptContext, max(retryAt-l.config.Scheduler.Now(), 2*integrity.TailTimeout))
		defer cancel()
		for {
			if err := responded.Wait(waitContext, scheduler.NoTimeout); err != nil {
				return err
			}
			if _, isDone, err := requests.takeState(); isDone {
				return err
			}
		}
	})
	if err != nil {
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
