package resources

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestUnconfirmedDatabaseIsDeletedBeforeDiskAlarm(t *testing.T) {
	member := startOnSmallDisks(t, testcluster.Options{MemberCount: 1}).Members[0]
	client := member.NewClient()
	waitForPut(t, client)
	directory := filepath.Join(member.DataDirectory, "unconfirmed")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "table"), make([]byte, diskBytes/3), 0o600))
	fillDisk(t, member, diskBytes/5)
	testassert.WaitUntil(t, "unconfirmed/ is deleted", func() bool {
		testassert.RequireOK(client.Put(t.Context(), "key", "value"))(t)
		_, err := os.Stat(directory)
		return os.IsNotExist(err)
	})
	require.Empty(t, testassert.RequireOK(client.AlarmList(t.Context()))(t).Alarms)
}
