package resources

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const diskBytes = 300 * mebibyte

func startOnSmallDisks(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, options)
	for _, member := range cluster.Members {
		restartOnDisk(t, member, diskBytes)
	}
	return cluster
}

// fillDisk leaves freeBytes, with a file that is not the member's.
func fillDisk(t *testing.T, member *testcluster.Member, freeBytes int64) (undo func()) {
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(member.DataDirectory, &usage))
	file := testassert.RequireOK(os.CreateTemp(member.DataDirectory, "filler"))(t)
	defer file.Close()
	if _, err := file.Write(make([]byte, int64(usage.Bavail)*usage.Bsize-freeBytes)); !errors.Is(err, syscall.ENOSPC) {
		require.NoError(t, err)
	}
	return func() { require.NoError(t, os.Remove(file.Name())) }
}

// overwriteUntilRefused grows the history of 20 MiB of values as fast as it can.
func overwriteUntilRefused(t *testing.T, client *clientv3.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var writers sync.WaitGroup
	for writerIndex := range 4 {
		writers.Go(func() {
			for index := writerIndex; ctx.Err() == nil; index += 4 {
				if _, err := client.Put(ctx, formatKey(index%80), newValue(256<<10)); errors.Is(err, rpctypes.ErrNoSpace) {
					cancel()
				}
			}
		})
	}
	writers.Wait()
	require.ErrorIs(t, ctx.Err(), context.Canceled, "no put was refused")
}

func waitForPut(t *testing.T, client *clientv3.Client) {
	t.Helper()
	testassert.WaitUntil(t, "a put succeeds", func() bool {
		_, err := client.Put(t.Context(), "probe", "value")
		return err == nil
	})
}

func TestFullDisksAreCompactedAndRecover(t *testing.T) {
	cluster := startOnSmallDisks(t, testcluster.Options{})
	anonymous := cluster.NewClient()
	testassert.RequireOK(anonymous.UserAdd(t.Context(), "root", "secret"))(t)
	testassert.RequireOK(anonymous.UserGrantRole(t.Context(), "root", "root"))(t)
	testassert.RequireOK(anonymous.AuthEnable(t.Context()))(t)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), Username: "root", Password: "secret"})
	for range 2 {
		overwriteUntilRefused(t, client)
		testassert.WaitUntil(t, "all members have space", func() bool {
			for _, member := range cluster.Members {
				if readMetric(t, member, "disk_short")+readMetric(t, member, "alarms") > 0 || !member.IsReady() {
					return false
				}
			}
			return true
		})
		waitForPut(t, client)
	}
	require.EqualValues(t, 80, testassert.RequireOK(client.Get(t.Context(), "data/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
	requireDatabaseKept(t, cluster.Members...)
}

func TestFullDisksWithoutAutoCompactionKeepServing(t *testing.T) {
	settings := command.DefaultSettings()
	settings.AutoCompaction = false
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 2, Settings: settings})
	client := cluster.NewClient()
	lease := testassert.RequireOK(client.Grant(t.Context(), 600))(t)
	first := testassert.RequireOK(client.Put(t.Context(), formatKey(0), "first"))(t)
	overwriteUntilRefused(t, client)

	time.Sleep(3 * time.Second) // A wrong compaction would come within this time.
	for _, member := range cluster.Members {
		member.WaitReady()
		client := member.NewClient()
		old := testassert.RequireOK(client.Get(t.Context(), formatKey(0), clientv3.WithRev(first.Header.Revision)))(t)
		require.Equal(t, "first", string(old.Kvs[0].Value))
		testassert.RequireOK(client.KeepAliveOnce(t.Context(), lease.ID))(t)
		_, err := client.Put(t.Context(), "key", "value")
		require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	}
	alarms := testassert.RequireOK(client.AlarmList(t.Context()))(t).Alarms
	require.Len(t, alarms, 1)
	require.EqualValues(t, state.DiskAlarmMemberID, alarms[0].MemberID)
	require.Equal(t, pb.AlarmType_NOSPACE, alarms[0].Alarm)
	deleted := testassert.RequireOK(client.Delete(t.Context(), formatKey(1)))(t)
	require.EqualValues(t, 1, deleted.Deleted)

	testassert.RequireOK(client.Compact(t.Context(), deleted.Header.Revision))(t)
	waitForPut(t, client)
	requireDatabaseKept(t, cluster.Members...)
}

func TestOneShortMemberGoesUnreadyAlone(t *testing.T) {
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--log-retention", "20s"}})
	short, healthy := cluster.Members[0], cluster.Members[1]
	client := healthy.NewClient()
	undoFirst := fillDisk(t, short, 20*mebibyte)
	testassert.WaitUntil(t, "the member is unready", func() bool { return !short.IsReady() })
	shortClient := short.NewClient()
	testassert.WaitUntil(t, "the member refuses puts", func() bool {
		_, err := shortClient.Put(t.Context(), "key", "value")
		return err != nil && strings.Contains(err.Error(), "disk is almost full")
	})

	undoSecond := fillDisk(t, short, 0)
	putValues(t, client, 80, 256<<10)
	waitForLog(t, short, "retry_delay=400ms")
	waitForLog(t, short, "needed_size_mib=")
	require.True(t, healthy.IsReady())
	require.Empty(t, testassert.RequireOK(client.AlarmList(t.Context()))(t).Alarms)
	require.Negative(t, readMetric(t, healthy, "compacted_revision"))

	undoFirst()
	undoSecond()
	short.WaitReady()
	require.Len(t, testassert.RequireOK(short.NewClient().Get(t.Context(), "data/", clientv3.WithPrefix(), clientv3.WithKeysOnly()))(t).Kvs, 80)
	requireDatabaseKept(t, cluster.Members...)
}

func TestAlarmFreesDiskSpaceOnAnIdleLog(t *testing.T) {
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 1})
	member, client := cluster.Members[0], cluster.NewClient()
	for range 300 {
		testassert.RequireOK(client.Put(t.Context(), "key", newValue(256<<10)))(t)
	}
	member.Stop()
	member.Restart()
	fillDisk(t, member, 70*mebibyte)
	testassert.WaitUntil(t, "the history is compacted", func() bool {
		_, err := client.Get(t.Context(), "key", clientv3.WithRev(2))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
	testassert.WaitUntil(t, "the member has space", func() bool { return readMetric(t, member, "disk_short")+readMetric(t, member, "alarms") == 0 })
}

func TestAlarmEndsAfterTheDeletionOfTheNewestRevision(t *testing.T) {
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 1})
	member, client := cluster.Members[0], cluster.NewClient()
	putValues(t, client, 400, 256<<10)
	member.Stop() // It flushes the memtables.
	member.Restart()
	fillDisk(t, member, 30*mebibyte)
	putProbe := func() error {
		_, err := client.Put(t.Context(), "probe", "value")
		return err
	}
	testassert.WaitUntil(t, "the alarm refuses puts", func() bool { return errors.Is(putProbe(), rpctypes.ErrNoSpace) })
	testassert.RequireOK(client.Delete(t.Context(), formatKey(0), clientv3.WithRange(formatKey(399))))(t)
	time.Sleep(20 * time.Second) // With a later revision, the space is free after about 5 s.
	assert.NoError(knownbug.ExpectFailure(t, "39.5"), putProbe())
	testassert.RequireOK(client.Delete(t.Context(), formatKey(399)))(t)
	waitForPut(t, client)
	requireDatabaseKept(t, member)
}
