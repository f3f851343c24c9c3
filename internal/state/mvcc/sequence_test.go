package mvcc

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedManifestNeverHidesItsTables(t *testing.T) {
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

	// Opening starts a manifest whose first record lists the table.
	store, err = Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "MANIFEST-*"))
	require.NoError(t, err)
	manifest, err := os.ReadFile(slices.Max(paths))
	require.NoError(t, err)

	options.ReadOnly = true
	for offset := range manifest {
		damaged := slices.Clone(manifest)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(slices.Max(paths), damaged, 0o600))
		if store, err = Open(options); err != nil {
			require.ErrorIs(t, err, ErrStorage)
			continue
		}
		require.EqualValues(t, 2, store.Revision(), "damage at offset %d", offset)
		require.NoError(t, store.Close())
	}
}
