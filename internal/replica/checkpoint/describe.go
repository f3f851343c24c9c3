package checkpoint

import (
	"context"
	"errors"
	"slices"
	"time"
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

// DescribeVerified returns the verified checkpoints, oldest first. It reads
// their manifests and lists their chunks, so it does not see damaged content.
func (r *Repository) DescribeVerified(ctx context.Context) ([]Description, error) {
	for {
		descriptions, err := r.describeListed(ctx)
		if err != nil || !slices.ContainsFunc(descriptions, func(described Description) bool { return described.IsDamaged }) {
			return descriptions, err
		}
		// A checkpoint that was dropped meanwhile has missing objects too.
		ids, err := r.ListVerified(ctx)
		descriptions = slices.DeleteFunc(descriptions, func(described Description) bool { return !slices.Contains(ids, described.ID) })
		if err != nil || len(descriptions) > 0 {
			return descriptions, err
		}
	}
}

func (r *Repository) describeListed(ctx context.Context) ([]Description, error) {
	objects, err := r.store.List(ctx, verifiedPrefix, 0)
	if err != nil {
		return nil, err
	}
	listing, err := r.listData(ctx, "", 0)
	if err != nil {
		return nil, err
	}
	descriptions := []Description{}
	for _, object := range objects {
		id, isValid := parseOwnerID(object.Key, verifiedPrefix)
		if !isValid {
			continue
		}
		manifest, err := r.ReadManifest(ctx, id)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		descriptions = append(descriptions, Description{
			ID: id, VerifiedAt: object.LastModified, Position: manifest.Position, ProvenPosition: manifest.GetProvenPosition(), Bytes: manifest.GetSize(),
			IsDamaged: err != nil || listing.checkFiles(manifest.Files...) != nil,
		})
	}
	return descriptions, nil
}
