package checkpoint

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// Description is what the bucket says about a verified checkpoint.
type Description struct {
	ID         uint64    `json:"id"`
	VerifiedAt time.Time `json:"verified_at"`
	// Position and Bytes are 0 if the manifest is damaged.
	Position  uint64 `json:"position"`
	Bytes     int64  `json:"bytes"`
	IsDamaged bool   `json:"damaged"`
	// ProvenPosition is Manifest.GetProvenPosition.
	ProvenPosition uint64 `json:"-"`
}

// Inventory is what listings show of a bucket's checkpoints. They do not show damaged content.
type Inventory struct {
	// Verified is in ascending order of ID, and RetainedIDs in descending order.
	Verified    []Description
	RetainedIDs []uint64
	// Bytes is the size of all checkpoints' objects.
	Bytes   int64
	listing dataListing
}

// TakeInventory reads the manifests of the verified checkpoints, and lists all chunks.
func (r *Repository) TakeInventory(ctx context.Context) (Inventory, error) {
	for {
		inventory, err := r.describeListed(ctx)
		if err != nil || !slices.ContainsFunc(inventory.Verified, func(described Description) bool { return described.IsDamaged }) {
			return inventory, err
		}
		// A checkpoint that was dropped meanwhile has missing objects too.
		ids, err := r.ListVerified(ctx)
		inventory.Verified = slices.DeleteFunc(inventory.Verified, func(described Description) bool { return !slices.Contains(ids, described.ID) })
		if err != nil || len(inventory.Verified) > 0 {
			return inventory, err
		}
	}
}

func (r *Repository) describeListed(ctx context.Context) (inventory Inventory, err error) {
	objects, err := r.store.List(ctx, verifiedPrefix, 0)
	if err != nil {
		return Inventory{}, err
	}
	if inventory.RetainedIDs, err = r.ListRetained(ctx); err != nil {
		return Inventory{}, err
	}
	manifests := make([]Manifest, 0, len(objects))
	inventory.Verified = []Description{}
	for _, object := range objects {
		id, isValid := parseOwnerID(object.Key, verifiedPrefix)
		if !isValid {
			continue
		}
		manifest, err := r.ReadManifest(ctx, id)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return Inventory{}, err
		}
		manifests, inventory.Verified = append(manifests, manifest), append(inventory.Verified, Description{
			ID: id, VerifiedAt: object.LastModified, Position: manifest.Position, ProvenPosition: manifest.GetProvenPosition(), Bytes: manifest.GetSize(),
			IsDamaged: err != nil,
		})
	}
	inventory.listing, err = r.listAllData(ctx, inventory.RetainedIDs)
	for index, manifest := range manifests {
		inventory.Verified[index].IsDamaged = inventory.Verified[index].IsDamaged || inventory.listing.checkFiles(manifest.Files...) != nil
	}
	for _, object := range inventory.listing.objects {
		inventory.Bytes += object.Size
	}
	return inventory, err
}

// listAllData lists ranges of a few retained checkpoints in parallel.
func (r *Repository) listAllData(ctx context.Context, retainedIDs []uint64) (dataListing, error) {
	const checkpointsPerRange, concurrency = 8, 32
	bounds := []string{""}
	for index := len(retainedIDs) - checkpointsPerRange; index >= 0; index -= checkpointsPerRange {
		bounds = append(bounds, formatDataPrefix(retainedIDs[index]))
	}
	ranges := make([][]objectstore.ObjectInfo, len(bounds))
	err := scheduler.ForEach(ctx, r.store.Scheduler, len(bounds), concurrency, func(ctx context.Context, index int) error {
		return r.store.Scan(ctx, dataPrefix, bounds[index], func(object objectstore.ObjectInfo) bool {
			isInRange := index == len(bounds)-1 || object.Key <= bounds[index+1]
			if isInRange {
				ranges[index] = append(ranges[index], object)
			}
			return isInRange
		})
	})
	return dataListing{objects: slices.Concat(ranges...)}, err
}

// CheckRetained returns, by ID, an ErrDamaged for each retained checkpoint of inventory that lacks an object.
func (r *Repository) CheckRetained(ctx context.Context, inventory Inventory) (map[uint64]error, error) {
	damages := make([]error, len(inventory.RetainedIDs))
	err := scheduler.ForEach(ctx, r.store.Scheduler, len(damages), manifestConcurrency, func(ctx context.Context, index int) error {
		manifest, err := r.ReadRetainedManifest(ctx, inventory.RetainedIDs[index])
		if err == nil {
			err = r.confirmFiles(ctx, inventory.listing, manifest.Files)
		}
		if damages[index] = err; errors.Is(err, retry.ErrUnreadable) {
			return err
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	// A checkpoint that was released meanwhile has missing objects too.
	currentIDs, err := r.ListRetained(ctx)
	damagesByID := map[uint64]error{}
	for index, id := range inventory.RetainedIDs {
		if damages[index] != nil && slices.Contains(currentIDs, id) {
			damagesByID[id] = damages[index]
		}
	}
	return damagesByID, err
}
