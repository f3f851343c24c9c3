package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRestartAfterRestoreKeepsDivergedDatabase(t *testing.T) {
	directory := newDirectoryWithEntries(t, "", stateName, incomingName)
	require.NoError(t, directory.requireRestoreFrom(1))
	require.NoError(t, directory.installIncoming())
	clear(directory.verdicts) // The next process has seen no mismatch.
	require.NoError(t, directory.releaseReplaced())
	assert.True(t, directory.contains(string(diverged)))
}
