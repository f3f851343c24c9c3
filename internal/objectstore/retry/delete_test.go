package retry_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// refusingStore deletes the keys for which isRefused is false.
type refusingStore struct {
	objectstore.Store
	isRefused              func(key string) bool
	sentCount              int
	remainingKeys, allKeys []string
}

func newRefusingStore(store objectstore.Store, isRefused func(key string) bool) *refusingStore {
	s := &refusingStore{Store: store, isRefused: isRefused}
	for index := range 3000 {
		s.allKeys = append(s.allKeys, fmt.Sprintf("key%04d", index))
	}
	s.remainingKeys = slices.Clone(s.allKeys)
	return s
}

func (s *refusingStore) Delete(_ context.Context, keys ...string) error {
	s.sentCount += len(keys)
	var failedKeys []string
	for _, key := range keys {
		if s.isRefused(key) {
			failedKeys = append(failedKeys, key)
		} else if index, exists := slices.BinarySearch(s.remainingKeys, key); exists {
			s.remainingKeys = slices.Delete(s.remainingKeys, index, index+1)
		}
	}
	if len(failedKeys) > 0 {
		return &objectstore.PartialDeleteError{FailedKeys: failedKeys, Err: objectstore.ErrAccessDenied}
	}
	return nil
}

func TestDeleteRepeatsOnlyFailedKeys(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		refusing := newRefusingStore(client, func(string) bool { return store.Scheduler.Uint64()%100 == 0 })
		store.Store = refusing
		require.NoError(t, store.Delete(ctx, refusing.allKeys...))
		assert.Empty(t, refusing.remainingKeys)
		assert.Less(t, refusing.sentCount, 3100)
	})
}

func TestDeleteGarbageSkipsLockedKeys(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		refusing := newRefusingStore(client, func(key string) bool { return strings.HasSuffix(key, "500") })
		store.Store = refusing
		require.NoError(t, store.DeleteGarbage(ctx, refusing.allKeys, nil))
		assert.Equal(t, []string{"key0500", "key1500", "key2500"}, refusing.remainingKeys)
		assert.Less(t, store.Scheduler.Now(), 5*time.Second, "simulated time")
	})
}

func TestDeleteGarbageWaitsWhileAllKeysAreRefused(t *testing.T) {
	runWithStore(t, func(ctx context.Context, store retry.Store, client *simstore.Client) {
		refusing := newRefusingStore(client, func(string) bool { return store.Scheduler.Now() < time.Minute })
		store.Store = refusing
		require.NoError(t, store.DeleteGarbage(ctx, refusing.allKeys, nil))
		assert.Empty(t, refusing.remainingKeys)
	})
}
