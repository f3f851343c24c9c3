package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// openBuckets returns one prefix in each of four buckets of one server.
func openBuckets(t *testing.T) (server *teststore.Server, stores []objectstore.Backend) {
	server = teststore.Start(t, teststore.Devstore)
	for index := range 4 {
		store := server.Open(t, "s3://bucket-"+string(rune('a'+index))+"/prod")
		require.NoError(t, store.CreateBucket(t.Context()))
		stores = append(stores, store)
	}
	return server, stores
}

func TestSeparateLogHasVersionThatOlderReleasesRefuse(t *testing.T) {
	_, stores := openBuckets(t)
	require.NoError(t, cluster.InitializeWithLogStores(t.Context(), stores[0], stores[1:3], new(generateIdentity(t))))
	require.NoError(t, cluster.InitializeWithLogStores(t.Context(), stores[3], nil, new(generateIdentity(t))))
	for index, expected := range []string{`"format_version": 2`, `"format_version":2`, `"format_version":2`, `"format_version": 1`} {
		assert.Contains(t, string(testassert.RequireOK(stores[index].Get(t.Context(), cluster.IdentityKey))(t)), expected)
	}
	_, err := cluster.Load(t.Context(), stores[1])
	assert.ErrorContains(t, err, `whose --store is "s3://bucket-a/prod"`)
	assert.ErrorContains(t, cluster.CheckVacant(t.Context(), stores[1]), "holds only the log")

	layout := testassert.RequireOK(cluster.Load(t.Context(), stores[0]))(t).Log
	assert.NoError(t, layout.CheckStoreURL(stores[0].Location()))
	assert.ErrorContains(t, layout.CheckStoreURL(stores[3].Location()), "is a copy of s3://bucket-a/prod")
}

func TestUnusableLogStoresGetNoMarker(t *testing.T) {
	server, stores := openBuckets(t)
	require.NoError(t, stores[3].Put(t.Context(), "foreign", nil))
	for expected, logStores := range map[string][]objectstore.Backend{
		"not empty":     {stores[1], stores[3]},
		"in one bucket": {stores[1], server.Open(t, "s3://bucket-b/other")},
		"overlaps":      {stores[1], server.Open(t, "s3://bucket-a/prod/inner")},
		"not 3":         stores[1:],
	} {
		_, err := cluster.CreateLogLayout(t.Context(), stores[0], logStores, 7)
		assert.ErrorContains(t, err, expected)
		assert.NoError(t, cluster.CheckVacant(t.Context(), stores[1]), expected)
	}
}

func TestReplacementAndRotationKeepEachOthersChange(t *testing.T) {
	_, stores := openBuckets(t)
	identity := generateIdentity(t)
	require.NoError(t, cluster.InitializeWithLogStores(t.Context(), stores[0], stores[1:3], &identity))
	expected := testassert.RequireOK(cluster.Load(t.Context(), stores[0]))(t).Log
	assert.Equal(t, expected, testassert.RequireOK(cluster.CreateLogLayout(t.Context(), stores[0], stores[1:3], identity.ClusterID))(t))
	_, err := cluster.CreateLogLayout(t.Context(), stores[0], stores[1:3], identity.ClusterID+1)
	assert.ErrorContains(t, err, "holds only the log")

	for range 2 {
		require.NoError(t, cluster.ReplaceLogStores(t.Context(), stores[0], testassert.RequireOK(cluster.Load(t.Context(), stores[0]))(t), []cluster.Chain{expected.InitialChain}, stores[2:], cluster.RequireCondition))
		require.NoError(t, cluster.ReplacePeerCA(t.Context(), stores[0], identity.GetIncarnation(), cluster.RequireCondition))
	}
	expected.HeadURL, expected.TailURL, expected.Generation = "s3://bucket-c/prod", "s3://bucket-d/prod", 1
	assert.Equal(t, expected, testassert.RequireOK(cluster.Load(t.Context(), stores[0]))(t).Log)
}

func TestRotationFailsOnceAMoveIsDecided(t *testing.T) {
	_, stores := openBuckets(t)
	identity := generateIdentity(t)
	require.NoError(t, cluster.Initialize(t.Context(), stores[0], identity))
	testassert.RequireOK(cluster.DecideMove(t.Context(), stores[0], cluster.Move{ID: 1, ClusterID: identity.ClusterID, TargetURL: "s3://target"}))(t)
	assert.ErrorContains(t, cluster.ReplacePeerCA(t.Context(), stores[0], identity.GetIncarnation(), cluster.RequireCondition), `has moved to "s3://target"`)
}

func FuzzDecodeLogLayout(f *testing.F) {
	f.Add([]byte(`{"cluster_id":"7","log":{"store":"s3://a","head":"s3://b","initial_chain":{"head":{"url":"s3://b","id":"1"}}}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if layout, err := cluster.DecodeLogLayout(body, 7); err == nil {
			assert.NoError(t, layout.InitialChain.Validate())
			assert.Contains(t, []int{1, cluster.MaxLogStoreCount}, len(layout.ListURLs()))
		}
	})
}

func TestEarlierIncarnationCannotChangeIdentity(t *testing.T) {
	_, stores := openBuckets(t)
	identity := generateIdentity(t)
	identity.Origin = cluster.Origin{MoveID: 2, SealPosition: 9, TargetURL: stores[0].Location().String()}
	require.NoError(t, cluster.InitializeWithLogStores(t.Context(), stores[0], stores[1:3], &identity))
	earlier := testassert.RequireOK(cluster.Load(t.Context(), stores[0]))(t)
	earlier.Origin = cluster.Origin{}
	assert.ErrorContains(t, cluster.ReplacePeerCA(t.Context(), stores[0], earlier.GetIncarnation(), cluster.RequireCondition), "has moved back")
	assert.ErrorContains(t, cluster.ReplaceLogStores(t.Context(), stores[0], earlier, nil, stores[3:], cluster.RequireCondition), "has moved back")
}
