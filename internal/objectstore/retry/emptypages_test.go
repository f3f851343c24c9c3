package retry_test

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const emptyPageLatency = 200 * time.Millisecond

// emptyPageStore lists as Azure does where soft delete has kept many deleted blobs.
type emptyPageStore struct {
	objectstore.Store
	scheduler scheduler.Scheduler
	pageCount int
	// Every hundredth request fails.
	requestCount *int
}

func (s emptyPageStore) List(ctx context.Context, _ string, limit int) ([]objectstore.ObjectInfo, error) {
	return storehttp.CollectPages(ctx, limit, func(token string, _ int) (page storehttp.Page, err error) {
		if *s.requestCount++; *s.requestCount%100 == 0 {
			return page, errors.New("internal error")
		}
		if index, _ := strconv.Atoi(token); index < s.pageCount { // The first token is empty.
			page.NextToken = strconv.Itoa(index + 1)
		}
		return page, s.scheduler.Sleep(ctx, emptyPageLatency)
	})
}

func TestListingOutlastsManyEmptyPages(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, _ *simstore.Client) {
		listingTime := max(20*store.Timeout, 500*emptyPageLatency)
		store.Store = emptyPageStore{store.Store, store.Scheduler, int(listingTime / emptyPageLatency), new(int)}
		ctx, cancel := store.Scheduler.WithTimeout(ctx, 10*listingTime)
		defer cancel()
		_, err := store.List(ctx, "members/", 0)
		assert.NoError(t, err)
	})
}
