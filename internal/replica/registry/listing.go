package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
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
	objects, _ = selectObjects(objects, store.Clock.EstimateTime())
	for _, object := range objects {
		if id, err := strconv.ParseUint(strings.TrimPrefix(object.Key, keyPrefix), 16, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func containsKey(objects []objectstore.ObjectInfo, key string) bool {
	return slices.ContainsFunc(objects, func(object objectstore.ObjectInfo) bool { return object.Key == key })
}

// unlistedFailureCount is low, because a GET that hangs delays a survey by each attempt's timeout.
const unlistedFailureCount = 2

// limitUnlistedReads returns a store for a record that a listing omits. MinIO omits one
// whatever keeps it from reading the object, and the status of a GET depends on that cause.
func limitUnlistedReads(store retry.Store) retry.Store {
	store.CountsAnyFailure, store.UnreadableFailureCount = true, unlistedFailureCount
	return store
}

// listWithLiveMembers repeats a listing that omits the existing record of a live member, such as this one.
// MinIO never lists an unreadable record, so the result has the last listed version of that.
func (r *Registry) listWithLiveMembers(ctx context.Context) (objects []objectstore.ObjectInfo, unreadableKeys map[string]bool, err error) {
	expectedKeys := slices.Clone(r.GetUnreadableKeys())
	for _, member := range r.GetLiveMembers() {
		expectedKeys = append(expectedKeys, FormatKey(member.ID))
	}
	err = r.store.DoList(ctx, keyPrefix, func(listCtx context.Context) error {
		if objects, err = r.config.Store.List(listCtx, keyPrefix, 0); err != nil {
			return err
		}
		unlistedKeys := slices.DeleteFunc(slices.Clone(expectedKeys), func(key string) bool { return containsKey(objects, key) })
		isUnreadable := make([]bool, len(unlistedKeys))
		err := scheduler.ForEach(ctx, r.config.Scheduler, len(unlistedKeys), len(unlistedKeys), func(ctx context.Context, index int) (err error) {
			isUnreadable[index], err = r.checkUnlisted(ctx, unlistedKeys[index])
			return err
		})
		unreadableKeys = map[string]bool{}
		for index, key := range unlistedKeys {
			if cached, isCached := r.cachedRecords[key]; isCached && isUnreadable[index] && !containsKey(objects, key) {
				objects, unreadableKeys[key] = append(objects, cached.object), true
			}
		}
		return err
	})
	return objects, unreadableKeys, err
}

func (r *Registry) checkUnlisted(ctx context.Context, key string) (isUnreadable bool, err error) {
	switch _, err := limitUnlistedReads(r.store).ReadObject(ctx, key); {
	case err == nil:
		return false, fmt.Errorf("%w: a LIST omits %s", selftest.ErrStaleRead, key)
	case errors.Is(err, objectstore.ErrNotFound):
		return false, nil
	case errors.Is(err, retry.ErrUnreadable):
		return true, nil
	default:
		return false, err
	}
}
