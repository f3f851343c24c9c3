package mvcc

import (
	"crypto/rand"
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
