package retry_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// conflictingStore fails its next conflictCount calls of Create.
type conflictingStore struct {
	objectstore.Store
	conflictCount int
}

func (s *conflictingStore) Create(ctx context.Context, key string, body []byte) error {
	if s.conflictCount == 0 {
		return s.Store.Create(ctx, key, body)
	}
	s.conflictCount--
	return objectstore.ErrConflict
}

func TestCreateIfVacantRepeatsOnlyWhileKeyIsVacant(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		conflicting := &conflictingStore{Store: client, conflictCount: 3}
		store.Store = conflicting
		isCreated, err := store.CreateIfVacant(ctx, "key", []byte("first"))
		require.NoError(t, err)
		assert.True(t, isCreated)

		conflicting.conflictCount = 3
		isCreated, err = store.CreateIfVacant(ctx, "key", []byte("second"))
		require.NoError(t, err)
		assert.False(t, isCreated)
		assert.Equal(t, 2, conflicting.conflictCount)
	})
}
