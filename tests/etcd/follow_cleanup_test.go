package etcd_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func listObjectKeys(t *testing.T, store objectstore.Store) (keys []string) {
	for _, object := range testassert.RequireOK(store.List(t.Context(), "", 0))(t) {
		keys = append(keys, object.Key)
	}
	return keys
}

func TestAbandonedFollowCannotDeleteNextCluster(t *testing.T) {
	t.Parallel()
	source := startEtcd(t)
	testassert.RequireOK(connectAs(t, "", source).Put(t.Context(), "key", "value"))(t)
	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	requireSuccess := func(arguments ...string) {
		output, err := testcluster.NewCommand(t, requestTimeout, append(arguments, "--store", devcluster.StoreURL, "--s3-endpoint", follower.Store.Endpoint)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	store := follower.Store.Open(t, devcluster.StoreURL)
	abandonedKeys := listObjectKeys(t, store)
	require.NoError(t, store.Delete(t.Context(), abandonedKeys...))
	requireSuccess("import", "--endpoints", source)
	expected := listObjectKeys(t, store)

	require.Error(t, follower.Interrupt())
	require.Equal(t, expected, listObjectKeys(t, store))
	// This stands for the DELETEs of a clean-up that take effect late.
	require.NoError(t, store.Delete(t.Context(), abandonedKeys...))
	require.Equal(t, expected, listObjectKeys(t, store))
	requireSuccess("verify")
}

func TestInterruptedFollowDeletesOnlyItsOwnObjects(t *testing.T) {
	t.Parallel()
	follower := testcluster.StartFollower(t, nil, "--endpoints", startEtcd(t))
	store := follower.Store.Open(t, devcluster.StoreURL)
	require.NoError(t, store.Put(t.Context(), "inner/cluster.json", nil))
	require.Error(t, follower.Interrupt())
	require.Equal(t, []string{"inner/cluster.json"}, listObjectKeys(t, store))
}
