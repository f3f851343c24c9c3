package resources

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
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
	assert.NotContains(knownbug.ExpectFailure(t, "1.38", knownbug.Intermittent), member.ReadLog(), "every serving member is short of disk space")
}
