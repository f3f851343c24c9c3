package selftest_test

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var hashSeed = maphash.MakeSeed()

// hashOrderStore lists the right keys in the order of their hashes.
type hashOrderStore struct{ objectstore.Store }

func (s hashOrderStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	objects, err := s.Store.ListAfter(ctx, prefix, afterKey, limit)
	slices.SortFunc(objects, func(a, b objectstore.ObjectInfo) int {
		return cmp.Compare(maphash.String(hashSeed, a.Key), maphash.String(hashSeed, b.Key))
	})
	return objects, err
}

// offsetIgnoringStore answers each ranged GET from the start of the object.
type offsetIgnoringStore struct{ objectstore.Store }

func (s offsetIgnoringStore) GetRange(ctx context.Context, key string, _ int64, buffer []byte) error {
	return s.Store.GetRange(ctx, key, 0, buffer)
}

// laggingReplicaStore sends every fourth GET of a key to a replica without the object.
type laggingReplicaStore struct {
	objectstore.Store
	getCounts sync.Map
}

func (s *laggingReplicaStore) Get(ctx context.Context, key string) ([]byte, error) {
	if count, _ := s.getCounts.LoadOrStore(key, new(atomic.Int64)); count.(*atomic.Int64).Add(1)%4 == 0 {
		return nil, objectstore.ErrNotFound
	}
	return s.Store.Get(ctx, key)
}

func TestSelfTestDoesNotPassByChance(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	for range 20 {
		assert.ErrorIs(t, selftest.Run(t.Context(), hashOrderStore{store}), selftest.ErrWrongListing)
	}
	assert.ErrorIs(t, selftest.Run(t.Context(), offsetIgnoringStore{store}), selftest.ErrWrongContent)
	assert.ErrorIs(t, selftest.Run(t.Context(), &laggingReplicaStore{Store: store}), selftest.ErrStaleRead)
}

func TestCreationRefusesAStoreThatSeldomOverwrites(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	var lateCount atomic.Int64
	flawed := createOverride{store, func(ctx context.Context, key string, body []byte) error {
		if string(body) == "late" && lateCount.Add(1)%20 == 0 {
			return store.Put(ctx, key, body)
		}
		return store.Create(ctx, key, body)
	}}
	assert.ErrorIs(t, selftest.RunRepeatedly(t.Context(), flawed), selftest.ErrCreateOnlyViolated)
	objects, err := store.List(t.Context(), "", 0)
	assert.NoError(t, err)
	assert.Empty(t, objects)
}

func TestRepeatedRoundsAddNoConcurrency(t *testing.T) {
	const fullRoundCreateCount = 12
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	var createCount atomic.Int64
	slow := createOverride{store, func(ctx context.Context, key string, body []byte) error {
		defer createCount.Add(-1)
		assert.LessOrEqual(t, createCount.Add(1), int64(fullRoundCreateCount))
		time.Sleep(20 * time.Millisecond) // It only makes an excess likelier.
		return store.Create(ctx, key, body)
	}}
	assert.NoError(t, selftest.RunRepeatedly(t.Context(), slow))
}
