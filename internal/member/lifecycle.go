package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// lifecycleCheckInterval is well below a day, the shortest expiry of a lifecycle rule.
const lifecycleCheckInterval = time.Hour

// runLifecycleChecks reports a store that may not sync, and an unsafe lifecycle rule. The member
// keeps serving, because it may be the one that can repair the damage.
func (m *member) runLifecycleChecks(ctx context.Context) error {
	// Only the creation of a cluster refuses such a store, and releases up to 0.3 did not.
	if err := retry.DoBounded(ctx, m.store.CheckDurability); errors.Is(err, objectstore.ErrNotDurable) {
		m.logger.Warn("make sure that the store syncs its writes", "reason", err)
	}
	for {
		switch err := m.checkLifecycles(ctx); {
		case errors.Is(err, objectstore.ErrUnsafeLifecycle):
			m.hasUnsafeLifecycle.Store(true)
			m.logger.Error("a lifecycle rule endangers the cluster's data", "error", err)
		case err == nil:
			m.hasUnsafeLifecycle.Store(false)
		default:
			m.logger.Debug("cannot read the bucket's lifecycle rules", "error", err)
		}
		if err := (scheduler.System{}).Sleep(ctx, lifecycleCheckInterval); err != nil {
			return err
		}
	}
}

// checkLifecycles checks the cluster's own bucket and its current log stores.
func (m *member) checkLifecycles(ctx context.Context) error {
	errs, urls := []error{retry.DoBounded(ctx, m.store.CheckLifecycle)}, m.identity.Log.ListURLs()
	if g := m.current.Load(); g != nil {
		status := g.GetMirrorStatus()
		urls = slices.Concat(status.ExpectedURLs, status.ActiveURLs)
	}
	slices.Sort(urls)
	for _, url := range slices.Compact(urls) {
		if err := retry.DoBounded(ctx, func(ctx context.Context) error { return m.logBuckets.CheckLifecycle(ctx, url) }); err != nil {
			errs = append(errs, fmt.Errorf("log store %s: %w", url, err))
		}
	}
	return errors.Join(errs...)
}
