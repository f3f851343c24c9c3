package checkpoint

import (
	"context"
	"errors"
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
}

// DescribeVerified returns the verified checkpoints, oldest first. It reads
// their manifests, and not their files.
func (r *Repository) DescribeVerified(ctx context.Context) ([]Description, error) {
	objects, err := r.store.List(ctx, verifiedPrefix, 0)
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
			ID: id, VerifiedAt: object.LastModified, Position: manifest.Position, Bytes: manifest.GetSize(), IsDamaged: err != nil,
		})
	}
	return descriptions, nil
}
