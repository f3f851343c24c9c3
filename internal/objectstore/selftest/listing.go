package selftest

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// formatListedKeys returns the keys of checkListAfter, in order. Directory 2 and object 3/02 are absent.
func formatListedKeys(prefix string) []string {
	return []string{prefix + "1/1", prefix + "3/01", prefix + "3/03"}
}

// checkListAfter sends each form of listing on which truncation and the search for the log's tail depend.
func checkListAfter(ctx context.Context, store objectstore.Store, prefix string) error {
	const pageLength = 1000
	keys := formatListedKeys(prefix)
	var group errgroup.Group
	for _, key := range keys {
		group.Go(func() error {
			return retry.DoBounded(ctx, func(ctx context.Context) error { return store.Put(ctx, key, nil) })
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, listing := range []expectedListing{
		{prefix, prefix + "1/", pageLength, keys},
		{prefix, prefix + "2/", pageLength, keys[1:]},
		{prefix + "3/", keys[1], pageLength, keys[2:]},
		{prefix + "3/0", prefix + "3/02", 1, keys[2:]},
		{prefix + "3/0", keys[2], 1, nil},
	} {
		group.Go(func() error { return listing.checkStore(ctx, store) })
	}
	return group.Wait()
}

// expectedListing holds the parameters of ListAfter, and the keys that it must return.
type expectedListing struct {
	prefix, afterKey string
	limit            int
	keys             []string
}

func (l expectedListing) checkStore(ctx context.Context, store objectstore.Store) error {
	var objects []objectstore.ObjectInfo
	if err := retry.DoBounded(ctx, func(ctx context.Context) (err error) {
		objects, err = store.ListAfter(ctx, l.prefix, l.afterKey, l.limit)
		return err
	}); err != nil {
		return err
	}
	var keys []string
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	if !slices.Equal(keys, l.keys) {
		return fmt.Errorf("%w: a LIST of %s with start-after %s returned %q, expected %q", ErrWrongListing, l.prefix, l.afterKey, keys, l.keys)
	}
	return nil
}
