package recovery

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func wipeToSmallDisk(t *testing.T, member *testcluster.Member, diskBytes int) {
	member.Wipe()
	require.NoError(t, os.MkdirAll(member.DataDirectory, 0o700))
	if err := syscall.Mount("tmpfs", member.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", diskBytes)); err != nil {
		testtool.SkipOutsideCI(t, "cannot mount a small file system: %v", err)
	}
	t.Cleanup(func() {
		defer func() { require.NoError(t, syscall.Unmount(member.DataDirectory, syscall.MNT_DETACH)) }()
		member.Kill()
	})
}

func newPutValue() (value string) {
	for index := range 32 {
		value += newLargeValue(index)
	}
	return value
}

// The checkpoint and the log's puts together exceed the disk, but the log deletes most of the checkpoint.
func TestReplayLeavesTheSpaceThatTheDownloadNeeds(t *testing.T) {
	const diskBytes, putBytes = 160 << 20, 90 << 20
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.ServeFlags = append(member.ServeFlags, "--checkpoint-interval", "1h", "--memory-mib", "256")
	member.Restart()
	client, value := member.NewClient(), newPutValue()
	var revision int64
	for first := 0; first < largeValueCount; first += largeValuesPerTxn {
		deletion := testassert.RequireOK(client.Delete(t.Context(), formatLargeKey(first+1), clientv3.WithRange(formatLargeKey(first+largeValuesPerTxn))))(t)
		revision = deletion.Header.Revision
	}
	testassert.RequireOK(client.Compact(t.Context(), revision))(t)
	for index := range putBytes / len(value) {
		testassert.RequireOK(client.Put(t.Context(), fmt.Sprint("new/", index), value))(t)
	}
	wipeToSmallDisk(t, member, diskBytes)
	member.Start()
	testassert.WaitUntil(t, "the replay lacks space", func() bool {
		require.NotContains(t, member.ReadLog(), "out of disk space")
		return strings.Contains(member.ReadLog(), "waits for the end of the download")
	})
	f.holdsChunks.Store(false)
	member.WaitReady()
	f.requireLargeValues(member, 0, 1)
	f.requireWrites(member)
}

func TestPutsLeaveTheSpaceThatTheDownloadNeeds(t *testing.T) {
	const diskBytes = 200 << 20
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	wipeToSmallDisk(t, member, diskBytes)
	member.Start()
	member.WaitReady()
	client, value := member.NewClient(), newPutValue()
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
