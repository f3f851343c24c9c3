package restore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// manifestSource has checkpoints 1 to 4, without content.
type manifestSource struct{ CheckpointSource }

func (manifestSource) ListVerified(context.Context) ([]uint64, error) {
	return []uint64{4, 3, 2, 1}, nil
}

func (manifestSource) ReadManifest(_ context.Context, id uint64) (checkpoint.Manifest, error) {
	return checkpoint.Manifest{ID: id}, nil
}

func TestOnlyPermanentFaultsSelectNewerReplayBase(t *testing.T) {
	for name, test := range map[string]struct {
		loadErrors  []error
		expectedIDs []uint64
	}{
		"intact":                 {[]error{nil}, []uint64{2}},
		"unreadable":             {[]error{retry.ErrUnreadable, nil}, []uint64{2, 2}},
		"damaged and superseded": {[]error{checkpoint.ErrDamaged, errSuperseded, nil}, []uint64{2, 3, 4}},
		"all damaged":            {[]error{checkpoint.ErrDamaged, checkpoint.ErrDamaged, checkpoint.ErrDamaged}, []uint64{2, 3, 4}},
		"cancelled":              {[]error{context.Canceled}, []uint64{2}},
	} {
		t.Run(name, func(t *testing.T) {
			var loadedIDs []uint64
			err := loadFromReplayBase(t.Context(), manifestSource{}, 2, func(manifest checkpoint.Manifest) error {
				loadedIDs = append(loadedIDs, manifest.ID)
				return test.loadErrors[len(loadedIDs)-1]
			})
			assert.Equal(t, test.expectedIDs, loadedIDs)
			assert.Equal(t, test.loadErrors[len(test.loadErrors)-1], err)
		})
	}
}
