package retention

import (
	"context"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// softDeleteStore returns 2,000 empty pages of 200 ms before each listing from the start of the log.
type softDeleteStore struct {
	objectstore.Store
	scheduler scheduler.Scheduler
}

func (s softDeleteStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	return storehttp.CollectPages(ctx, limit, func(token string, _ int) (page storehttp.Page, err error) {
		if index, _ := strconv.Atoi(token); index < 2_000 && strings.HasPrefix(afterKey, logformat.FormatKey(0)) { // The first token is empty.
			return storehttp.Page{NextToken: strconv.Itoa(index + 1)}, s.scheduler.Sleep(ctx, 200*time.Millisecond)
		}
		page.Objects, err = s.Store.ListAfter(ctx, prefix, afterKey, limit)
		return page, err
	})
}

func TestSweepSkipsSoftDeletedEntries(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		floor := f.addDeadMembers(3_000)
		recentKey := logformat.FormatKey(floor - 3*testSegmentSize)
		f.bucket.Set(recentKey, []byte("late PUT"))
		collector := NewCollector(CollectorConfig{
			Scheduler: f.simulation, Store: f.client, Clock: f.client, Logger: slog.New(slog.DiscardHandler), LogRetention: testRetention,
			LogStore: f.newLogStore(softDeleteStore{f.client, f.simulation}, testSegmentSize),
		})
		ctx, cancel := f.simulation.WithTimeout(ctx, time.Minute)
		defer cancel()
		f.runSweep(ctx, collector, floor)
		_, exists := f.bucket.Lookup(recentKey)
		assert.False(t, exists)
	})
}
