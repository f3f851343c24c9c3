package cluster_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func generateIdentity(t *testing.T) cluster.Identity {
	identity, err := cluster.NewIdentity(cluster.DefaultSegmentSize)
	require.NoError(t, err)
	return identity
}

func openStore(t *testing.T) objectstore.Backend {
	return teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
}

func requireIdentity(t *testing.T, store objectstore.Backend, expected cluster.Identity) {
	loaded, err := cluster.Load(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
}

func TestExactlyOneInitializeSucceeds(t *testing.T) {
	store := openStore(t)
	_, err := cluster.Load(t.Context(), store)
	require.ErrorIs(t, err, cluster.ErrNotInitialized)

	var identities [8]cluster.Identity
	var errs [8]error
	var group sync.WaitGroup
	for index := range identities {
		identities[index] = generateIdentity(t)
		group.Go(func() { errs[index] = cluster.Initialize(t.Context(), store, identities[index]) })
	}
	group.Wait()
	winner := slices.Index(errs[:], nil)
	require.NotEqual(t, -1, winner)
	requireIdentity(t, store, identities[winner])
	for _, err := range slices.Delete(errs[:], winner, winner+1) {
		assert.ErrorIs(t, err, cluster.ErrAlreadyInitialized)
	}
	assert.ErrorIs(t, cluster.Initialize(t.Context(), store, generateIdentity(t)), cluster.ErrAlreadyInitialized)
}

func TestInitializeRecognisesItsOwnObjectAfterLostResponse(t *testing.T) {
	store := openStore(t)
	identity := generateIdentity(t)
	require.NoError(t, cluster.Initialize(t.Context(), lostResponseStore{store}, identity))
	requireIdentity(t, store, identity)
}

// lostResponseStore fails every Create that succeeded.
type lostResponseStore struct{ objectstore.Backend }

func (s lostResponseStore) Create(ctx context.Context, key string, body []byte) error {
	return cmp.Or(s.Backend.Create(ctx, key, body), io.ErrUnexpectedEOF)
}

func TestInitializeRefusesForeignObjects(t *testing.T) {
	store := openStore(t)
	require.NoError(t, store.Put(t.Context(), "log/1", nil))
	assert.ErrorIs(t, cluster.Initialize(t.Context(), store, generateIdentity(t)), cluster.ErrPrefixNotEmpty)
}

func TestLoadReportsMissingBucket(t *testing.T) {
	_, err := cluster.Load(t.Context(), teststore.Start(t, teststore.Devstore).Open(t, "s3://missing"))
	assert.ErrorIs(t, err, objectstore.ErrNoBucket)
	assert.NotErrorIs(t, err, cluster.ErrNotInitialized)
}

func TestLoadRefusesInvalidObject(t *testing.T) {
	store := openStore(t)
	require.NoError(t, cluster.Initialize(t.Context(), store, generateIdentity(t)))
	valid, err := store.Get(t.Context(), cluster.IdentityKey)
	require.NoError(t, err)
	for expected, body := range map[string][]byte{
		"found 3, expected 1 or 2": []byte(`{"format_version":3, "cluster_id": []}`),
		"unexpected end":           valid[:len(valid)/2],
		"segment size 0":           bytes.Replace(valid, []byte(": 1024"), []byte(": 0"), 1),
		"peer CA":                  bytes.Replace(valid, []byte("BEGIN PRIVATE"), nil, 1),
	} {
		require.NoError(t, store.Put(t.Context(), cluster.IdentityKey, body))
		_, err := cluster.Load(t.Context(), store)
		assert.ErrorContains(t, err, expected)
	}
}
