package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// unfinishedDownload keeps a store partial although all of its files are local.
type unfinishedDownload struct{}

func (unfinishedDownload) IsComplete() bool                  { return false }
func (unfinishedDownload) IsLocal(Extent) bool               { return true }
func (unfinishedDownload) StartFetch(Extent, FetchPriority)  {}
func (unfinishedDownload) Fetch(Extent, FetchPriority) error { return nil }
func (unfinishedDownload) ForgetFile(string)                 {}

func TestPartialStoreCachesUnflushedValueAfterRead(t *testing.T) {
	store, key := openTestStore(t, Options{Partial: unfinishedDownload{}}), formatTestKey(0)
	getCachedValue := func() []byte {
		cached, _ := store.heads.lookup(store.heads.computeFingerprint(key), true, nil)
		return cached.value
	}
	putKeys(t, store, 0, 1)
	oldView, newValue := openTestView(t, store), bytes.Repeat([]byte("n"), 100)
	commitBatch(t, store, func(batch *Batch) {
		_, err := batch.Put(key, newValue, 0, false)
		require.NoError(t, err)
	})
	old, err := oldView.Get(key, false)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat(key, 10), old.Value)
	require.Empty(t, getCachedValue(), "the old version is not the head")

	current, err := openTestView(t, store).Get(key, false)
	require.NoError(t, err)
	require.Equal(t, newValue, current.Value)
	require.Equal(t, newValue, getCachedValue())
}
