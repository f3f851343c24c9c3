package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestInitAllowsOnlyExistingClusterOfSameName(t *testing.T) {
	t.Parallel()
	store := teststore.Start(t, teststore.Devstore)
	assert.Contains(t, requireSuccess(t, store, "init", "--allow-existing", "--cluster-name", "prod"), "Initialised")
	assert.Contains(t, requireSuccess(t, store, "init", "--allow-existing", "--cluster-name", "prod"), "already exists")
	assert.Contains(t, requireFailure(t, store, "init", "--allow-existing", "--cluster-name", "test"), `--cluster-name "prod", not "test"`)
	assert.Contains(t, requireFailure(t, store, "init", "--cluster-name", "prod"), "already initialised")
}

func TestInitSucceedsAfterAttemptThatWroteOnlyMarkers(t *testing.T) {
	store, headURL, tailURL := startStoreWithLogBuckets(t)
	arguments := []string{"init", "--allow-existing", "--log-store", headURL, "--log-store", tailURL}
	requireSuccess(t, store, arguments...)
	// The identity is the last object that init writes.
	require.NoError(t, store.Open(t, devcluster.StoreURL).Delete(t.Context(), cluster.IdentityKey))
	_, stderr, err := runCommand(t, store, arguments...)
	if !assert.NoError(knownbug.ExpectFailure(t, "26.5"), err) {
		assert.Contains(t, stderr, "holds only the log of a cluster")
	}
}
