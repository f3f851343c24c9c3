package checkpoint

import (
	"context"
	"errors"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// HasTwoCheckpointsFrom reports whether two verified checkpoints with intact manifests are at or above position.
func (r *Repository) HasTwoCheckpointsFrom(ctx context.Context, position uint64) (bool, error) {
	// A checkpoint that cannot be read may have been dropped since it was listed. An empty listing, which may be faulty, is repeated too.
	for previousIDs := []uint64{0}; ; {
		ids, err := r.ListVerified(ctx)
		if err != nil || slices.Equal(ids, previousIDs) {
			return false, err
		}
		count := 0
		for _, id := range ids {
			switch manifest, err := r.ReadManifest(ctx, id); {
			case errors.Is(err, ErrDamaged), errors.Is(err, retry.ErrUnreadable):
			case err != nil, manifest.Position < position:
				return false, err
			default:
				if count++; count == 2 {
					return true, nil
				}
			}
		}
		previousIDs = ids
	}
}
