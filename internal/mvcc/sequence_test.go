package mvcc

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenRefusesManifestWithoutSequenceNumber(t *testing.T) {
	options := Options{Directory: t.TempDir(), Deterministic: true}
	store, err := Open(options)
	require.NoError(t, err)
	batch, err := store.NewBatch()
	require.NoError(t, err)
	_, err = batch.Put([]byte("key"), []byte("value"), 0, false)
	require.NoError(t, err)
	batch.EndTransaction()
	_, err = batch.Commit()
	require.NoError(t, err)
	require.NoError(t, store.Close())

	// Opening starts a manifest of two records, and the second has the sequence number.
	store, err = Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "MANIFEST-*"))
	require.NoError(t, err)
	manifest, err := os.ReadFile(slices.Max(paths))
	require.NoError(t, err)
	manifest[len(manifest)-1] ^= 1
	require.NoError(t, os.WriteFile(slices.Max(paths), manifest, 0o600))

	_, err = Open(options)
	require.ErrorIs(t, err, ErrStorage)
	require.ErrorContains(t, err, "sequence number")
}
