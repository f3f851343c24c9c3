package checkpoint

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"unique"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// This file keeps the cost of Reconcile independent of the length of the recovery window.

const (
	// minListingLength is the least number of objects that one step of the rotation covers.
	minListingLength    = 8000
	manifestConcurrency = 8
)

// fileKey is the key of a file's chunks without the chunk index. Retained checkpoints share most of theirs.
type fileKey = unique.Handle[string]

// windowCache is what Reconcile remembers between calls.
type windowCache struct {
	mutex sync.Mutex
	// fileKeysByID has the files of each retained checkpoint whose manifest was read. It is replaced, never modified.
	fileKeysByID map[uint64][]fileKey
	// rotationKey is the key after which the next listing starts.
	rotationKey string
	hasRotated  bool
}

// listNextData lists all checkpoint objects or, with retained checkpoints, the next part
// of a rotation through them, which is about as long as the listing would be without them.
func (r *Repository) listNextData(ctx context.Context, current catalog.Catalog) (dataListing, error) {
	if len(current.Retained) == 0 {
		return r.listData(ctx, "", 0)
	}
	r.window.mutex.Lock()
	afterKey := r.window.rotationKey
	r.window.mutex.Unlock()
	listing, err := r.listData(ctx, afterKey, max(minListingLength, int(2*current.GetNewest().Size/DefaultChunkSize)))
	if err != nil {
		return dataListing{}, err
	}
	r.window.mutex.Lock()
	defer r.window.mutex.Unlock()
	r.window.rotationKey = listing.lastKey
	if oldestID := current.Retained[0].ID; listing.lastKey != "" && !r.window.hasRotated {
		// Otherwise members that restart often would all cover only the first part.
		r.window.rotationKey = max(listing.lastKey, formatDataPrefix(oldestID+r.store.Scheduler.Uint64()%(current.LastID-oldestID+1)))
	}
	r.window.hasRotated = true
	return listing, nil
}

// listingWriter stores the copy of manifest by which readers find its checkpoint.
type listingWriter func(ctx context.Context, key string, manifest Manifest) error

// reconcileRetained lists each retained checkpoint of current for readers. It returns the keys
// that list released ones, and a test for the objects that retained checkpoints reference.
func (r *Repository) reconcileRetained(ctx context.Context, current catalog.Catalog, isFinished func(id uint64) bool, listCheckpoint listingWriter) (garbageKeys []string, isRetained func(key string) bool, err error) {
	listedIDs, err := r.ListRetained(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, id := range listedIDs {
		// A verified checkpoint may be retained in a later catalog than current.
		if isFinished(id) && !current.IsRetained(id) && !current.Contains(id) {
			garbageKeys = append(garbageKeys, FormatRetainedKey(id))
		}
	}
	fileKeysByID, err := r.loadRetainedFiles(ctx, current.Retained, listedIDs, listCheckpoint)
	referenced := map[fileKey]bool{}
	for keys := range maps.Values(fileKeysByID) {
		for _, key := range keys {
			referenced[key] = true
		}
	}
	return garbageKeys, func(key string) bool { return referenced[toFileKey(key)] }, err
}

// toFileKey removes the chunk index from key, or the extension from that of a manifest.
func toFileKey(key string) fileKey { return unique.Make(key[:strings.LastIndexByte(key, '.')+1]) }

// loadRetainedFiles reads only the manifests that are not cached, or not in listedIDs. It omits a
// checkpoint without an intact manifest, which is released or cannot be restored.
func (r *Repository) loadRetainedFiles(ctx context.Context, retained []catalog.RetainedCheckpoint, listedIDs []uint64, listCheckpoint listingWriter) (map[uint64][]fileKey, error) {
	r.window.mutex.Lock()
	cached := r.window.fileKeysByID
	r.window.mutex.Unlock()
	loaded := make([][]fileKey, len(retained))
	var missingIndexes []int
	for index, checkpoint := range retained {
		if loaded[index] = cached[checkpoint.ID]; loaded[index] == nil || !slices.Contains(listedIDs, checkpoint.ID) {
			missingIndexes = append(missingIndexes, index)
		}
	}
	err := scheduler.ForEach(ctx, r.store.Scheduler, len(missingIndexes), manifestConcurrency, func(ctx context.Context, missing int) error {
		index := missingIndexes[missing]
		id := retained[index].ID
		manifest, err := r.ReadRetainedManifest(ctx, id)
		if errors.Is(err, ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		loaded[index] = []fileKey{toFileKey(formatManifestKey(id))}
		for _, file := range manifest.Files {
			loaded[index] = append(loaded[index], toFileKey(file.formatChunkKey(0)))
		}
		if slices.Contains(listedIDs, id) {
			return nil
		}
		return listCheckpoint(ctx, FormatRetainedKey(id), manifest)
	})
	if err != nil {
		return nil, err
	}
	fileKeysByID := make(map[uint64][]fileKey, len(retained))
	for index, checkpoint := range retained {
		fileKeysByID[checkpoint.ID] = loaded[index]
	}
	r.window.mutex.Lock()
	defer r.window.mutex.Unlock()
	r.window.fileKeysByID = fileKeysByID
	return fileKeysByID, nil
}
