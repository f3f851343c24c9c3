package checkpoint

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// Reconcile makes the bucket match current, which may be out of date: it lists
// each usable checkpoint for restores, and deletes every object that
// catalog.Catalog proves unreferenced, including those that late PUTs recreated.
// With retained checkpoints, each call covers the next part of the objects.
//
// If it finds a manifest damaged or a chunk missing, it reports that through log, deletes nothing
// and returns ErrDamaged. With retry.ErrUnreadable it deletes nothing either. After nil, current's usable checkpoints were listed.
func (r *Repository) Reconcile(ctx context.Context, log Log, current catalog.Catalog) error {
	return r.reconcileWith(ctx, log, current, r.putObject)
}

// ReconcileUnlessFull is Reconcile for a task that also truncates the log, and so must not wait
// for space. If it cannot list a checkpoint, it keeps the listed ones whole, and returns objectstore.ErrFull.
func (r *Repository) ReconcileUnlessFull(ctx context.Context, log Log, current catalog.Catalog) error {
	return r.reconcileWith(ctx, log, current, func(ctx context.Context, key string, body []byte) (bool, error) {
		return false, r.store.PutUnlessFull(ctx, key, body)
	})
}

func (r *Repository) reconcileWith(ctx context.Context, log Log, current catalog.Catalog, writeObject objectWriter) error {
	// A full bucket gets room for a listing only from the deletions below.
	var isListingIncomplete atomic.Bool
	listCheckpoint := func(ctx context.Context, key string, manifest Manifest) error {
		err := r.writeManifest(ctx, writeObject, key, manifest)
		if errors.Is(err, objectstore.ErrFull) {
			isListingIncomplete.Store(true)
			return nil
		}
		return err
	}
	listedIDs, err := r.ListVerified(ctx)
	if err != nil {
		return err
	}
	listing, err := r.listNextData(ctx, current)
	if err != nil {
		return err
	}
	referencedKeys := map[string]bool{}
	keepObjects := func(id uint64, manifest Manifest) {
		referencedKeys[formatManifestKey(id)] = true
		for _, file := range manifest.Files {
			for index := range file.countChunks() {
				referencedKeys[file.formatChunkKey(index)] = true
			}
		}
	}
	for _, checkpoint := range current.Verified {
		manifest, err := r.ReadManifest(ctx, checkpoint.ID)
		if err == nil && !checkpoint.IsDamaged {
			err = r.confirmFiles(ctx, listing, manifest.Files)
		}
		if err == nil && !checkpoint.IsDamaged && manifest.EntryChecksum != 0 {
			// A copy of the prefix uses the same IDs, so its checkpoint can overwrite this one.
			err = manifest.CheckState(checkpoint.Position, checkpoint.Hash)
		}
		switch {
		case errors.Is(err, ErrDamaged) && checkpoint.IsDamaged:
			continue // Nothing can restore it or reuse its objects.
		case errors.Is(err, ErrDamaged):
			// This has no effect if the objects are missing because of a Drop.
			return errors.Join(err, log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.MarkDamaged, ID: checkpoint.ID}))
		case err != nil:
			return err
		}
		if !checkpoint.IsDamaged && !slices.Contains(listedIDs, checkpoint.ID) {
			if err := listCheckpoint(ctx, FormatVerifiedKey(checkpoint.ID), manifest); err != nil {
				return err
			}
		}
		keepObjects(checkpoint.ID, manifest)
	}

	if len(current.Verified) > 0 && current.GetNewest().ID == 0 {
		return nil // A bucket that was rolled back has older checkpoints, which are now its only ones.
	}

	isFinished := func(id uint64) bool { return id <= current.LastID && id != current.Pending.ID }
	listingKeys, isRetained, err := r.reconcileRetained(ctx, current, isFinished, listCheckpoint)
	if err != nil {
		return err
	}
	for _, id := range listedIDs {
		if !isFinished(id) || current.Contains(id) {
			continue
		}
		if !isListingIncomplete.Load() {
			listingKeys = append(listingKeys, FormatVerifiedKey(id))
		} else if manifest, err := r.ReadManifest(ctx, id); err == nil {
			keepObjects(id, manifest)
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	// A batch is deleted in any order, and readers take a listed checkpoint without its files for damage.
	if err := r.store.DeleteGarbage(ctx, listingKeys, nil); err != nil {
		return err
	}
	var garbageKeys []string
	for _, object := range listing.objects {
		if id, isValid := parseOwnerID(object.Key, dataPrefix); isValid && isFinished(id) && !referencedKeys[object.Key] && !isRetained(object.Key) {
			garbageKeys = append(garbageKeys, object.Key)
		}
	}
	if err := r.store.DeleteGarbage(ctx, garbageKeys, nil); err != nil || !isListingIncomplete.Load() {
		return err
	}
	return objectstore.ErrFull
}

// Withdraw hides checkpoint id from restores, and has it replaced. It is for a
// checkpoint with intact objects but a wrong state, which a download would accept.
func (r *Repository) Withdraw(ctx context.Context, log Log, id uint64) error {
	// The mark comes first, because Reconcile lists every checkpoint without one.
	if err := log.ProposeOperation(ctx, catalog.Operation{Kind: catalog.MarkDamaged, ID: id}); err != nil {
		return err
	}
	return r.store.Delete(ctx, FormatVerifiedKey(id))
}
