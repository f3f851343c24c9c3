package operations_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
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
	for name, deniedURL := range map[string]string{"one marker": logURLB, "both markers": sourceURL} {
		t.Run(name, func(t *testing.T) {
			f := startMoveStore(t)
			arguments := []string{"init", "--allow-existing", formatLogFlag(logURLA, logURLB)}
			f.requireFailure(append(arguments, f.denyPuts(deniedURL, cluster.IdentityKey))...)
			require.NotEmpty(t, f.listKeys(logURLA, cluster.IdentityKey))
			assert.Contains(t, f.requireFailure(append(arguments, "--store", targetURL)...), "holds only the log of a cluster")
			output := f.requireSuccess(arguments...)
			assert.Contains(t, output, fmt.Sprintf("Initialised cluster %x", testassert.RequireOK(cluster.Load(t.Context(), f.store.Open(t, sourceURL)))(t).ClusterID))
			assert.Equal(t, []string{cluster.IdentityKey}, f.listKeys(sourceURL, ""))
			f.member = testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: f.store}).Members[0]
			f.putKeys(1, "value")
		})
	}
}

// TestInitRefusesMarkersOfDeletedCluster keeps a new cluster from the ID that a paused member of the deleted one still trusts.
func TestInitRefusesMarkersOfDeletedCluster(t *testing.T) {
	f := startMoveStore(t)
	arguments := []string{"init", formatLogFlag(logURLA, logURLB)}
	f.requireSuccess(arguments...)
	f.deletePrefixes(sourceURL)
	assert.Contains(t, f.requireFailure(arguments...), "holds only the log of a cluster")
	assert.Empty(t, f.listKeys(sourceURL, ""))
}
