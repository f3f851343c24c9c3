package recovery

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestPutsLeaveTheSpaceThatTheDownloadNeeds(t *testing.T) {
	const diskBytes = 200 << 20
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.Wipe()
	require.NoError(t, os.MkdirAll(member.DataDirectory, 0o700))
	if err := syscall.Mount("tmpfs", member.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", diskBytes)); err != nil {
		testtool.SkipOutsideCI(t, "cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() {
		defer func() { require.NoError(t, syscall.Unmount(member.DataDirectory, syscall.MNT_DETACH)) }()
		member.Kill()
	})
	member.Start()
	member.WaitReady()
	client, value := member.NewClient(), ""
	for index := range 32 {
		value += newLargeValue(index)
	}
	for index := 0; ; index++ {
		require.Less(t, index*len(value), diskBytes-largeValueCount*largeValueBytes, "the puts have taken the space of the download")
		if _, err := client.Put(t.Context(), fmt.Sprint("new/", index), value); errors.Is(err, rpctypes.ErrNoSpace) {
			break
		} else if err != nil {
			require.ErrorContains(t, err, "disk is almost full")
			testassert.WaitUntil(t, "the alarm is active", func() bool {
				return len(testassert.RequireOK(client.AlarmList(t.Context()))(t).Alarms) > 0
			})
		}
	}
	member.WaitReady()
	require.NotContains(t, member.ReadLog(), wholeMessage)
	f.finishDownloads(member)
	require.NotContains(t, member.ReadLog(), "out of disk space")
}
