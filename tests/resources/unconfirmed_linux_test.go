package resources

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestUnconfirmedDatabaseRaisesNoAlarmAtStart(t *testing.T) {
	member := startOnSmallDisks(t, testcluster.Options{MemberCount: 1}).Members[0]
	member.Stop()
	directory := filepath.Join(member.DataDirectory, "unconfirmed", "earlier")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, diskBytes/3), 0o600))
	fillDisk(t, member, diskBytes/5)
	member.Restart()
	testassert.WaitUntil(t, "unconfirmed/earlier/ is deleted", func() bool {
		_, err := os.Stat(directory)
		return os.IsNotExist(err)
	})
	waitForPut(t, member.NewClient())
	assert.NotContains(t, member.ReadLog(), "every serving member is short of disk space")
}

// A restore leaves the previous database in replaced/, which may be deleted only once the member serves.
func TestReplacedDatabaseRaisesNoAlarm(t *testing.T) {
	member := startOnSmallDisks(t, testcluster.Options{MemberCount: 1}).Members[0]
	member.Stop()
	directory := filepath.Join(member.DataDirectory, "replaced")
	require.NoError(t, os.MkdirAll(filepath.Join(member.DataDirectory, "unconfirmed"), 0o700))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "unconfirmed"), nil, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, diskBytes/3), 0o600))
	fillDisk(t, member, diskBytes/5)
	member.Restart()
	testassert.WaitUntil(t, "both databases are deleted", func() bool {
		_, replacedErr := os.Stat(directory)
		_, unconfirmedErr := os.Stat(filepath.Join(member.DataDirectory, "unconfirmed"))
		return os.IsNotExist(replacedErr) && os.IsNotExist(unconfirmedErr)
	})
	waitForPut(t, member.NewClient())
	assert.NotContains(t, member.ReadLog(), "every serving member is short of disk space")
}
