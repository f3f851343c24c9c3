package selftest_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// createOverride replaces Create.
type createOverride struct {
	objectstore.Store
	create func(ctx context.Context, key string, body []byte) error
}

func (s createOverride) Create(ctx context.Context, key string, body []byte) error {
	return s.create(ctx, key, body)
}

func runSelfTest(t *testing.T, newCreate func(objectstore.Store) func(context.Context, string, []byte) error) error {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	selfTestErr := selftest.Run(t.Context(), createOverride{store, newCreate(store)})
	objects, err := store.List(t.Context(), "", 0)
	require.NoError(t, err)
	assert.Empty(t, objects)
	return selfTestErr
}

func TestSelfTestDetectsIgnoredCondition(t *testing.T) {
	err := runSelfTest(t, func(store objectstore.Store) func(context.Context, string, []byte) error { return store.Put })
	assert.ErrorIs(t, err, selftest.ErrCreateOnlyViolated)
}

func TestSelfTestDetectsNonAtomicCondition(t *testing.T) {
	err := runSelfTest(t, func(store objectstore.Store) func(context.Context, string, []byte) error {
		var gates sync.Map
		return func(ctx context.Context, key string, body []byte) error {
			if _, err := store.Get(ctx, key); err == nil {
				return objectstore.ErrExists
			}
			// The first racer waits for a second to pass the check too.
			gate, isLoaded := gates.LoadOrStore(key, make(chan struct{}, 16))
			if isLoaded {
				gate.(chan struct{}) <- struct{}{}
			} else {
				<-gate.(chan struct{})
			}
			return store.Put(ctx, key, body)
		}
	})
	assert.ErrorIs(t, err, selftest.ErrCreateOnlyViolated)
}

func TestSelfTestToleratesLostResponses(t *testing.T) {
	assert.NoError(t, runSelfTest(t, func(store objectstore.Store) func(context.Context, string, []byte) error {
		return func(ctx context.Context, key string, body []byte) error {
			if err := store.Create(ctx, key, body); err != nil {
				return err
			}
			return errors.New("connection reset")
		}
	}))
}

// cachingStore repeats the first 404 of each key, as a caching proxy does.
type cachingStore struct {
	objectstore.Store
	vacantKeys sync.Map
}

func (s *cachingStore) Get(ctx context.Context, key string) ([]byte, error) {
	if _, isCached := s.vacantKeys.Load(key); isCached {
		return nil, objectstore.ErrNotFound
	}
	body, err := s.Store.Get(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		s.vacantKeys.Store(key, nil)
	}
	return body, err
}

// unlistedStore has listings that lag behind its writes.
type unlistedStore struct{ objectstore.Store }

func (unlistedStore) List(context.Context, string, int) ([]objectstore.ObjectInfo, error) {
	return nil, nil
}

// restrictedStore answers a GET as S3 does without s3:ListBucket.
type restrictedStore struct{ objectstore.Store }

func (s restrictedStore) Get(ctx context.Context, key string) ([]byte, error) {
	body, err := s.Store.Get(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, objectstore.ErrAccessDenied
	}
	return body, err
}

func TestSelfTestDetectsUnusableReads(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	assert.ErrorIs(t, selftest.Run(t.Context(), &cachingStore{Store: store}), selftest.ErrStaleRead)
	assert.ErrorIs(t, selftest.Run(t.Context(), unlistedStore{store}), selftest.ErrStaleRead)
	assert.ErrorIs(t, selftest.Run(t.Context(), restrictedStore{store}), objectstore.ErrAccessDenied)
}

// fixedPrefixStore has the same result for every ranged GET, and answers other GETs correctly.
type fixedPrefixStore struct {
	objectstore.Store
	err error
}

func (s fixedPrefixStore) GetPrefix(context.Context, string, int) ([]byte, error) { return nil, s.err }

func TestSelfTestDetectsUnusablePrefixReads(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	// A cached 404 would pass a read barrier too early.
	assert.ErrorIs(t, selftest.Run(t.Context(), fixedPrefixStore{store, objectstore.ErrNotFound}), selftest.ErrStaleRead)
	// Status 416 for a missing key reads as an empty object, so no member would claim that position.
	assert.ErrorContains(t, selftest.Run(t.Context(), fixedPrefixStore{store, nil}), "never written")
}

// afterKeyOverride replaces the afterKey of each listing.
type afterKeyOverride struct {
	objectstore.Store
	replace func(afterKey string) string
}

func (s afterKeyOverride) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	return s.Store.ListAfter(ctx, prefix, s.replace(afterKey), limit)
}

func TestSelfTestDetectsWrongStartAfter(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	for name, replace := range map[string]func(string) string{
		"ignored":             func(string) string { return "" },
		"skips its directory": func(afterKey string) string { return afterKey + "~" },
	} {
		assert.ErrorIs(t, selftest.Run(t.Context(), afterKeyOverride{store, replace}), selftest.ErrWrongListing, name)
	}
}
