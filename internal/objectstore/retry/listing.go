package retry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// DoList is Do for an attempt that lists. Its timeout starts again while pages arrive, because
// their number has no bound: Azure returns an empty one for each 5,000 soft-deleted blobs.
func (s Store) DoList(ctx context.Context, prefix string, attempt func(ctx context.Context) error) error {
	s.isListing = true
	return s.Do(ctx, prefix, attempt)
}

func (s Store) withPageTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	var hasNewPage atomic.Bool
	ctx = objectstore.WithPageFunc(ctx, func(int) { hasNewPage.Store(true) })
	return s.Scheduler.WithExtensibleTimeout(ctx, timeout, func() bool { return hasNewPage.Swap(false) })
}

// List returns the first limit objects under prefix, or all if limit is 0.
func (s Store) List(ctx context.Context, prefix string, limit int) (objects []objectstore.ObjectInfo, err error) {
	err = s.DoList(ctx, prefix, func(ctx context.Context) error {
		objects, err = s.Store.List(ctx, prefix, limit)
		return err
	})
	return objects, err
}

// ListAfter is List without the keys up to and including afterKey.
func (s Store) ListAfter(ctx context.Context, prefix, afterKey string, limit int) (objects []objectstore.ObjectInfo, err error) {
	err = s.DoList(ctx, prefix, func(ctx context.Context) error {
		objects, err = s.Store.ListAfter(ctx, prefix, afterKey, limit)
		return err
	})
	return objects, err
}

// Scan visits the objects under prefix whose keys are above afterKey, in order,
// until visit returns false. Each page has its own timeout and attempts.
func (s Store) Scan(ctx context.Context, prefix, afterKey string, visit func(objectstore.ObjectInfo) bool) error {
	for {
		objects, err := s.ListAfter(ctx, prefix, afterKey, keysPerRequest)
		if err != nil {
			return err
		}
		for _, object := range objects {
			if !visit(object) {
				return nil
			}
		}
		if len(objects) < keysPerRequest {
			return nil
		}
		afterKey = objects[len(objects)-1].Key
	}
}
