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
	require.NoError(t, directory.releaseReplaced(false)) // The next process has seen no mismatch.
	assert.True(t, directory.contains(divergedName))
}
