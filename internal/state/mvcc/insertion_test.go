package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// A deterministic store inserts the rows of a Commit only when something waits for them.
func TestOnlyReadsOfUncachedChangesWaitForInsertion(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 1)
	key, view := formatTestKey(0), openTestView(t, store)
	isInserted := func() bool {
		found, err := store.findVersion(store.database, key, math.MaxInt64, true)
		require.NoError(t, err)
		return found.isLive()
	}

	keyValue, err := view.Get(key, true)
	require.NoError(t, err)
	require.Equal(t, store.Revision(), keyValue.ModRevision)
	require.False(t, isInserted())

	keyValue, err = view.Get(key, false)
	require.NoError(t, err)
	require.NotEmpty(t, keyValue.Value)
	require.True(t, isInserted())
}
