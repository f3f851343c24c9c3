package resources

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Without the flag, this disk would be short only below 75 MiB.
func TestAlarmPrecedesEvictionThreshold(t *testing.T) {
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--min-free-disk-percent", "40"}})
	client := cluster.NewClient()
	waitForPut(t, client)
	undo := fillDisk(t, cluster.Members[0], diskBytes*55/100)
	testassert.WaitUntil(t, "NOSPACE refuses a put", func() bool {
		_, err := client.Put(t.Context(), "key", "value")
		return errors.Is(err, rpctypes.ErrNoSpace)
	})
	undo()
	waitForPut(t, client)
	require.Empty(t, testassert.RequireOK(client.AlarmList(t.Context()))(t).Alarms)
}
