package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// A store can end a listing early without an error, as MinIO does if it cannot open a directory.

// listObjects repeats an empty listing once. It is for readers that know of no member.
func listObjects(ctx context.Context, store retry.Store) ([]objectstore.ObjectInfo, error) {
	if objects, err := store.List(ctx, keyPrefix, 0); err != nil || len(objects) > 0 {
		return objects, err
	}
	return store.List(ctx, keyPrefix, 0)
}

// ListMemberIDs returns the IDs whose records ReadRecords would read.
func ListMemberIDs(ctx context.Context, store retry.Store) (ids []uint64, err error) {
	objects, err := listObjects(ctx, store)
	objects, _ = selectObjects(objects, store.Store.EstimateTime())
	for _, object := range objects {
		if id, err := strconv.ParseUint(strings.TrimPrefix(object.Key, keyPrefix), 16, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// listWithLiveMembers repeats a listing that omits the existing record of a live member, such as this one.
func (r *Registry) listWithLiveMembers(ctx context.Context) (objects []objectstore.ObjectInfo, err error) {
	err = r.store.Do(ctx, keyPrefix, func(ctx context.Context) error {
		if objects, err = r.config.Store.List(ctx, keyPrefix, 0); err != nil {
			return err
		}
		// A listing that ended early lacks the highest key, so one GET decides.
		for _, member := range slices.Backward(r.GetLiveMembers()) {
			if key := FormatKey(member.ID); !slices.ContainsFunc(objects, func(object objectstore.ObjectInfo) bool { return object.Key == key }) {
				return r.checkUnlisted(ctx, key)
			}
		}
		return nil
	})
	return objects, err
}

func (r *Registry) checkUnlisted(ctx context.Context, key string) error {
	switch _, err := r.config.Store.Get(ctx, key); {
	case err == nil:
		return fmt.Errorf("%w: a LIST omits %s", objectstore.ErrStaleRead, key)
	case errors.Is(err, objectstore.ErrNotFound), errors.Is(err, objectstore.ErrInternal):
		return nil // No listing may ever show an unreadable object.
	default:
		return err
	}
}
