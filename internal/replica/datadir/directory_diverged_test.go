package datadir

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRestartAfterRestoreKeepsDivergedDatabase(t *testing.T) {
	directory := newDirectoryWithEntries(t, "", StateName, IncomingName)
	require.NoError(t, directory.RequireRestoreFrom(1))
	require.NoError(t, directory.InstallIncoming())
	clear(directory.verdicts) // The next process has seen no mismatch.
	require.NoError(t, directory.ReleaseReplaced())
	assert.True(t, directory.Contains(string(Diverged)))
}
