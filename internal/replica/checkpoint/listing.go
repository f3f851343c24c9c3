package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// dataListing holds the checkpoint objects of a range of keys, in order.
type dataListing struct {
	objects []objectstore.ObjectInfo
	// The range excludes afterKey and includes lastKey. An empty key is no bound.
	afterKey, lastKey string
}

// listData lists the first limit objects above afterKey, or all if limit is 0.
func (r *Repository) listData(ctx context.Context, afterKey string, limit int) (dataListing, error) {
	listing := dataListing{afterKey: afterKey}
	err := r.store.Scan(ctx, dataPrefix, afterKey, func(object objectstore.ObjectInfo) bool {
		if listing.objects = append(listing.objects, object); len(listing.objects) == limit {
			listing.lastKey = object.Key
		}
		return listing.lastKey == ""
	})
	return listing, err
}

// unlistedChunkError is the ErrDamaged for a chunk that a listing lacks.
type unlistedChunkError struct{ key string }

func (e unlistedChunkError) Error() string {
	return fmt.Sprintf("%v: %s is missing", ErrDamaged, e.key)
}

func (e unlistedChunkError) Unwrap() error { return ErrDamaged }

// confirmFiles is dataListing.checkFiles with a GET of a chunk that seems missing, because a store
// can end a listing early without an error. It returns retry.ErrUnreadable for such a listing.
func (r *Repository) confirmFiles(ctx context.Context, listing dataListing, files []File) error {
	damage := listing.checkFiles(files...)
	unlisted, isUnlisted := errors.AsType[unlistedChunkError](damage)
	if !isUnlisted {
		return damage
	}
	// MinIO omits an object with damaged metadata from listings, and fails its GETs.
	if _, err := r.store.ReadObject(ctx, unlisted.key); !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, retry.ErrUnreadable) {
		return cmp.Or(err, fmt.Errorf("%w: a listing omits %s, which exists", retry.ErrUnreadable, unlisted.key))
	}
	return damage
}

// checkFiles returns ErrDamaged for the first chunk within the listed range that is missing or has another size.
func (l dataListing) checkFiles(files ...File) error {
	for _, file := range files {
		for index := range file.countChunks() {
			key := file.formatChunkKey(index)
			if key <= l.afterKey || l.lastKey != "" && key > l.lastKey {
				continue
			}
			_, length := file.getChunkBounds(index)
			objectIndex, exists := slices.BinarySearchFunc(l.objects, key, func(object objectstore.ObjectInfo, key string) int { return cmp.Compare(object.Key, key) })
			if !exists {
				return unlistedChunkError{key}
			} else if size := l.objects[objectIndex].Size; size != length {
				return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, key, size, length)
			}
		}
	}
	return nil
}

// FindNewestManifest returns the newest checkpoint with an intact manifest, or the zero value.
// With retry.ErrUnreadable, the result has only the ID.
func (r *Repository) FindNewestManifest(ctx context.Context) (Manifest, error) {
	// No checkpoint has ID 0, so an empty listing, which a fault of the store can cause, is repeated too.
	for previousIDs := []uint64{0}; ; {
		// Checkpoints that cannot be read may have been dropped since they were listed.
		ids, err := r.ListVerified(ctx)
		if err != nil || slices.Equal(ids, previousIDs) {
			return Manifest{}, err
		}
		for _, id := range ids {
			if manifest, err := r.ReadManifest(ctx, id); !errors.Is(err, ErrDamaged) {
				manifest.ID = id
				return manifest, err
			}
		}
		previousIDs = ids
	}
}
