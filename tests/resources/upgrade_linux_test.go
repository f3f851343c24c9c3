package resources

import (
	"crypto/rand"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const smallContainerBytes = 256 * mebibyte

// fillWithRelease02 returns a killed member with this build as its executable. Release 0.2 runs
// without a limit on memory or disk, so that the amount of data does not depend on when it fails.
func fillWithRelease02(t *testing.T, fill func(*clientv3.Client)) *testcluster.Member {
	member := testcluster.Start(t, testcluster.Options{
		MemberCount: 1, Release: testtool.FeatureVersion3Release, ServeFlags: []string{"--memory-mib", "2048"},
	}).Members[0]
	fill(member.NewClient())
	member.Kill()
	member.Executable, member.ServeFlags = testtool.BuildTailrace(t), []string{"--assume-old-members-stopped"}
	return member
}

func countKeys(t *testing.T, member *testcluster.Member) int64 {
	return testassert.RequireOK(member.NewClient().Get(t.Context(), "data/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count
}

func TestFailedTransactionsOfRelease02ReplayInSmallContainer(t *testing.T) {
	t.Parallel()
	const keyCount = 400
	cgroup := newCgroup(t, smallContainerBytes)
	member := fillWithRelease02(t, func(etcd *clientv3.Client) {
		var writers errgroup.Group
		writers.SetLimit(8)
		unusedPut := clientv3.OpPut("document", strings.Repeat("x", mebibyte))
		for index := range keyCount {
			writers.Go(func() error {
				_, err := etcd.Txn(t.Context()).If(clientv3.Compare(clientv3.Version("document"), "=", 1)).
					Then(unusedPut).Else(clientv3.OpPut(formatKey(index), "value")).Commit()
				return err
			})
		}
		require.NoError(t, writers.Wait())
	})
	member.Wipe()
	restartInCgroup(t, member, cgroup)
	require.EqualValues(t, keyCount, countKeys(t, member))
	waitForPut(t, member.NewClient())
}

func TestLeakedLeasesOfRelease02AreServedInTheMemoryThatTheMemberNames(t *testing.T) {
	t.Parallel()
	const callerCount, leaseCount = 1000, 560_000
	smallCgroup := newCgroup(t, smallContainerBytes)
	// The size that the member names depends on how many leases were durable at the kill.
	cgroupsByMiB := map[string]string{"768": newCgroup(t, 768*mebibyte), "1024": newCgroup(t, 1024*mebibyte)}
	member := fillWithRelease02(t, func(etcd *clientv3.Client) {
		var callers errgroup.Group
		leases := pb.NewLeaseClient(etcd.ActiveConnection())
		for range callerCount {
			callers.Go(func() error {
				for grantedCount := 0; grantedCount < leaseCount/callerCount; {
					if _, err := leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 86400}); err == nil {
						grantedCount++
					} else if !strings.Contains(err.Error(), "too many requests") {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, callers.Wait())
		putValues(t, etcd, 10, 100)
	})
	wrapExecutable(t, member, formatCgroupEntry(smallCgroup))
	member.Start()
	require.Error(t, member.WaitExit())
	advice := regexp.MustCompile(`give it (768|1024) MiB of memory`).FindStringSubmatch(member.ReadLog())
	require.NotNil(t, advice)

	member.Executable = testtool.BuildTailrace(t)
	restartInCgroup(t, member, cgroupsByMiB[advice[1]])
	require.EqualValues(t, 10, countKeys(t, member))
	require.EqualValues(t, leaseCount, readMetric(t, member, "leases"))
	waitForPut(t, member.NewClient())
}

func TestStoredResponsesOfRelease02FitTheDiskThatTheMemberNames(t *testing.T) {
	t.Parallel()
	const keyCount, smallDiskMiB = 150, 100
	member := fillWithRelease02(t, func(etcd *clientv3.Client) {
		testassert.RequireOK(etcd.Put(t.Context(), "table", newValue(mebibyte)))(t)
		for index := range keyCount {
			ctx := client.WithRequestID(t.Context(), rand.Text())
			testassert.RequireOK(etcd.Txn(ctx).Then(clientv3.OpPut(formatKey(index), "value"), clientv3.OpGet("table")).Commit())(t)
		}
	})
	mountDisk(t, member, smallDiskMiB*mebibyte)
	member.Start()
	diskMiB, pattern := smallDiskMiB, regexp.MustCompile(`needed_size_mib=(\d+)\n`)
	// The member cannot know the size of the entries that it has yet to apply, so it may ask more than once.
	testassert.WaitUntil(t, "the member serves on a disk of the size that it names", func() bool {
		for _, match := range pattern.FindAllStringSubmatch(member.ReadLog(), -1) {
			if neededMiB := testassert.RequireOK(strconv.Atoi(match[1]))(t); neededMiB > diskMiB {
				diskMiB = neededMiB
				t.Logf("resizing the disk to %d MiB", diskMiB)
				resizeDisk(t, member, diskMiB*mebibyte)
			}
		}
		return member.IsReady()
	})
	require.Greater(t, diskMiB, smallDiskMiB)
	require.EqualValues(t, keyCount, countKeys(t, member))
}
