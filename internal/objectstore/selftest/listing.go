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
// A store that lists them in any other order, such as that of a hash, passes once in 10! times.
func formatListedKeys(prefix string) []string {
	keys := []string{prefix + "1/1", prefix + "3/01"}
	for number := 3; number <= 10; number++ {
		keys = append(keys, fmt.Sprintf("%s3/%02d", prefix, number))
	}
	return keys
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
		{prefix + "3/0", prefix + "3/02", 1, keys[2:3]},
		{prefix + "3/0", prefix + "3/09", 1, nil},
		{prefix, "", len(keys) - 1, keys[:len(keys)-1]},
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
