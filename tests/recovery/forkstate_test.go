package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// The directory keeps its own checksums of applied entries, and no other member has a hash to compare.
func TestDatabaseOfForkInOwnDirectoryIsRestored(t *testing.T) {
	f := startDefaultFixture(t, testcluster.Options{MemberCount: 1})
	fork, member := f.startFork(), f.Members[0]
	fork.Members[0].Stop()
	member.Restart()
	f.putKeys(member, 30)
	member.Stop()
	statePath := filepath.Join(member.DataDirectory, "state")
	require.NoError(t, os.RemoveAll(statePath))
	require.NoError(t, os.Rename(filepath.Join(fork.Members[0].DataDirectory, "state"), statePath))
	member.Start()
	f.requireWrites(member)
}
