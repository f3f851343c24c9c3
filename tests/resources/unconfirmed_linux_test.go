package resources

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestShortDiskKeepsUnconfirmedDatabase(t *testing.T) {
	member := startOnSmallDisks(t, testcluster.Options{MemberCount: 1}).Members[0]
	member.Stop()
	directory := filepath.Join(member.DataDirectory, "unconfirmed")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, diskBytes/3), 0o600))
	fillDisk(t, member, diskBytes/5)
	member.Start()
	testassert.WaitUntil(t, "the member names the database", func() bool { return strings.Contains(member.ReadLog(), "never deletes "+directory) })
	require.FileExists(t, filepath.Join(directory, "table"))
	require.NoError(t, os.RemoveAll(directory))
	testassert.WaitUntil(t, "the shortage ends", func() bool { return strings.Contains(member.ReadLog(), "enough space again") })
	waitForPut(t, member.NewClient())
}

// A restore leaves the previous database in replaced/, which may be deleted only once the member serves.
func TestReplacedDatabaseRaisesNoAlarm(t *testing.T) {
	member := startOnSmallDisks(t, testcluster.Options{MemberCount: 1}).Members[0]
	member.Stop()
	directory := filepath.Join(member.DataDirectory, "replaced")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, diskBytes/3), 0o600))
	fillDisk(t, member, diskBytes/5)
	member.Restart()
	testassert.WaitUntil(t, "the database is deleted", func() bool {
		_, err := os.Stat(directory)
		return os.IsNotExist(err)
	})
	waitForPut(t, member.NewClient())
	assert.NotContains(t, member.ReadLog(), "every serving member is short of disk space")
}
