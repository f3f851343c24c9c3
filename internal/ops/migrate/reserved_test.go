package migrate_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// singleKey is contents with one key of that name.
type singleKey string

func (singleKey) GetSummary() state.Summary {
	return state.Summary{Revision: 2, KeyCount: 1, Auth: auth.NewState().RedactTokenKey()}
}

func (k singleKey) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	return visit(&mvccpb.KeyValue{Key: []byte(k), CreateRevision: 2, ModRevision: 2, Version: 1})
}

func (singleKey) ScanRequestIDs(func(id, record []byte) error) error { return nil }

func loadKey(t *testing.T, store objectstore.Backend, key singleKey) error {
	identity := testassert.RequireOK(cluster.NewIdentity(8))(t)
	assert.NoError(t, cluster.CheckVacant(t.Context(), store))
	_, err := migrate.Load(t.Context(), migrate.Options{
		Store: store, Identity: identity, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}, key)
	return err
}

// delayingStore runs one mutation at a time, and calls delay when that has already left the loader.
type delayingStore struct {
	objectstore.Backend
	mutex sync.Mutex
	delay func(key string)
}

func (s *delayingStore) runMutation(key string, mutate func(context.Context) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.delay(key)
	return mutate(context.Background())
}

func (s *delayingStore) Put(_ context.Context, key string, body []byte) error {
	return s.runMutation(key, func(ctx context.Context) error { return s.Backend.Put(ctx, key, body) })
}

func (s *delayingStore) Create(_ context.Context, key string, body []byte) error {
	return s.runMutation(key, func(ctx context.Context) error { return s.Backend.Create(ctx, key, body) })
}

func readObjects(t *testing.T, store objectstore.Backend) map[string]string {
	bodies := map[string]string{}
	for _, object := range testassert.RequireOK(store.List(t.Context(), "", 0))(t) {
		bodies[object.Key] = string(testassert.RequireOK(store.Get(t.Context(), object.Key))(t))
	}
	return bodies
}

func deleteObjects(t *testing.T, store objectstore.Backend) {
	for key := range readObjects(t, store) {
		assert.NoError(t, store.Delete(t.Context(), key))
	}
}

func TestDelayedPutOfLoadChangesNoObjectOfNextCluster(t *testing.T) {
	t.Parallel()
	server := teststore.Start(t, teststore.Devstore)
	for delayedIndex := 0; ; delayedIndex++ {
		bucket, putCount := server.Open(t, fmt.Sprint("s3://tailrace/", delayedIndex)), 0
		var expected map[string]string
		err := loadKey(t, &delayingStore{Backend: bucket, delay: func(string) {
			if putCount++; putCount == delayedIndex+1 {
				deleteObjects(t, bucket)
				assert.NoError(t, loadKey(t, bucket, "second"))
				expected = readObjects(t, bucket)
			}
		}}, "first")
		if expected == nil {
			require.NoError(t, err)
			require.Greater(t, delayedIndex, 5)
			return
		}
		require.Error(t, err, "PUT %d was delayed", delayedIndex)
		actual := readObjects(t, bucket)
		for key, body := range expected {
			require.Equal(t, body, actual[key], "%s after PUT %d was delayed", key, delayedIndex)
		}
	}
}

// checkLoadRetiresNothing empties and initialises the prefix during the first PUT under delayedPrefix, or during the activation.
func checkLoadRetiresNothing(t *testing.T, delayedPrefix string) {
	bucket := teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/prefix")
	identity := testassert.RequireOK(cluster.NewIdentity(8))(t)
	initialize := sync.OnceFunc(func() {
		deleteObjects(t, bucket)
		assert.NoError(t, cluster.Initialize(t.Context(), bucket, identity))
	})
	require.ErrorContains(t, loadKey(t, &delayingStore{Backend: bucket, delay: func(key string) {
		if strings.HasPrefix(key, delayedPrefix) || key == cluster.IdentityKey {
			initialize()
		}
	}}, "key"), "no longer reserved")
	require.Equal(t, identity, testassert.RequireOK(cluster.Load(t.Context(), bucket))(t))
	assert.Empty(t, testassert.RequireOK(bucket.List(t.Context(), "retired/", 0))(t))
}

func TestLoadStopsInPrefixThatWasInitializedAgain(t *testing.T) {
	t.Parallel()
	checkLoadRetiresNothing(t, "checkpoints/")
}

func TestDelayedMarkerOfLoadDoesNotRetireInitializedCluster(t *testing.T) {
	t.Parallel()
	checkLoadRetiresNothing(t, "retired/")
}

func openSource(t *testing.T, bucket objectstore.Backend) *replay.Source {
	return testassert.RequireOK(replay.OpenSource(t.Context(), bucket, bucket, mirror.Options{}, slog.New(slog.DiscardHandler)))(t)
}

func openState(t *testing.T, bucket objectstore.Backend) (*replay.State, error) {
	opened, err := openSource(t, bucket).Open(t.Context(), t.TempDir(), replay.Point{})
	if opened != nil {
		t.Cleanup(func() { assert.NoError(t, opened.Close()) })
	}
	return opened, err
}

func TestDelayedActivationCreatesNoEmptyCluster(t *testing.T) {
	t.Parallel()
	bucket := teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/prefix")
	require.ErrorIs(t, loadKey(t, &delayingStore{Backend: bucket, delay: func(key string) {
		if key == cluster.IdentityKey {
			deleteObjects(t, bucket)
		}
	}}, "key"), cluster.ErrReservationLost)
	_, err := openState(t, bucket)
	assert.ErrorContains(t, err, "no intact checkpoint")
	assert.False(t, testassert.RequireOK((&inspect.Bucket{Source: openSource(t, bucket)}).Verify(t.Context(), t.TempDir()))(t).IsWhole)
}

func TestDelayedActivationDoesNotFailNextLoad(t *testing.T) {
	t.Parallel()
	bucket := teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/prefix")
	require.NoError(t, loadKey(t, bucket, "first"))
	identity := testassert.RequireOK(bucket.Get(t.Context(), cluster.IdentityKey))(t)
	deleteObjects(t, bucket)
	deliverActivation := sync.OnceFunc(func() { assert.NoError(t, bucket.Create(t.Context(), cluster.IdentityKey, identity)) })
	assert.NoError(knownbug.ExpectFailure(t, "6.1"), loadKey(t, &delayingStore{Backend: bucket, delay: func(key string) {
		if key != cluster.ReservationKey {
			deliverActivation()
		}
	}}, "second"))
}

// laggingStore estimates a time that is behind the host's.
type laggingStore struct{ objectstore.Backend }

func (laggingStore) EstimateTime() time.Time { return time.Now().Add(-900 * time.Millisecond) }

func TestRestoreOfUnusedRestoredClusterStartsBelowLaterRestore(t *testing.T) {
	t.Parallel()
	server := teststore.Start(t, teststore.Devstore)
	restoreContents := func(prefix string, source state.Contents) int64 {
		return testassert.RequireOK(migrate.Load(t.Context(), migrate.Options{
			Store: laggingStore{server.Open(t, "s3://tailrace/"+prefix)}, Identity: testassert.RequireOK(cluster.NewIdentity(8))(t),
			Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), BumpsRevision: true,
		}, source))(t)
	}
	restoreContents("unused", singleKey("key"))
	contents := testassert.RequireOK(testassert.RequireOK(openState(t, server.Open(t, "s3://tailrace/unused")))(t).ExportContents())(t)
	defer contents.Close()
	earlierRevision := restoreContents("earlier", contents)
	assert.Greater(t, restoreContents("later", singleKey("key")), earlierRevision)
}
