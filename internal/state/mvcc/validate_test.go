package mvcc

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestValidateFileFindsFlippedBit(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory, Deterministic: true})
	require.NoError(t, err)
	batch, err := store.NewBatch()
	require.NoError(t, err)
	for index := range 300 {
		_, err := batch.Put(fmt.Append(nil, rand.Text(), index), []byte(strings.Repeat(rand.Text(), 8)), 0, false)
		require.NoError(t, err)
		batch.EndTransaction()
	}
	_, err = batch.Commit()
	require.NoError(t, err)
	require.NoError(t, store.Close())

	for _, pattern := range []string{"*.sst", "*.blob"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		require.NoError(t, ValidateFile(vfs.Default, paths[0]))
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		for offset := 0; offset < len(content)*9/10; offset += len(content) / 10 {
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))
			require.Error(t, ValidateFile(vfs.Default, paths[0]), "%s at offset %d", pattern, offset)
			content[offset] ^= 1
		}
	}
}

// Pebble moves the small values of a key's older versions to value blocks.
func TestValidateFileFindsDamageInAnyBlock(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory, Deterministic: true})
	require.NoError(t, err)
	batch, err := store.NewBatch()
	require.NoError(t, err)
	for range 10 {
		_, err := batch.Put([]byte("key"), []byte(rand.Text()), 0, false)
		require.NoError(t, err)
		batch.EndTransaction()
	}
	_, err = batch.Commit()
	require.NoError(t, err)
	require.NoError(t, store.Close())

	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	valueBlockCount := 0
	for _, path := range paths {
		table, err := openTable(vfs.Default, path)
		require.NoError(t, err)
		layout, err := table.Layout()
		require.NoError(t, errors.Join(err, table.Close()))
		valueBlockCount += len(layout.ValueBlock)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := range layout.Footer.Offset {
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			require.Error(t, ValidateFile(vfs.Default, path), "%s at offset %d", path, offset)
			content[offset] ^= 1
		}
	}
	require.NotZero(t, valueBlockCount)
}
