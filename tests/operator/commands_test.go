package operator_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/locks"
	"github.com/nilvane/tailrace/internal/ops/top"
	"github.com/nilvane/tailrace/internal/ops/watchers"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var withCreatedNotify = clientv3.WithCreatedNotify()

func TestStatusNamesMembersThatAreKilledOrPaused(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 3})
	listStates := func() (states []string) {
		for _, member := range readReport[inspect.Status](f, "watchman", "status").Members {
			states = append(states, member.State)
		}
		return states
	}
	testassert.WaitUntil(t, "all members serve", func() bool { return fmt.Sprint(listStates()) == "[serving serving serving]" })
	status := readReport[inspect.Status](f, "watchman", "status", "--storage-price", "1024")
	assert.Equal(t, 0.005, status.Prices.Put)
	assert.InDelta(t, float64(status.Recovery.Bytes)/(1<<20), status.Recovery.DollarsPerMonth, 1e-9)
	assert.Positive(t, status.Recovery.Bytes)

	f.Members[1].Kill()
	f.Members[2].Pause()
	f.putKey(f.root, "key", "")
	time.Sleep(time.Second) // A member answers from a status of up to this age.
	assert.Equal(t, []string{"serving", "unreachable", "unreachable"}, listStates())
	assert.Greater(t, readReport[inspect.Status](f, "watchman", "status").Log.Tail, status.Log.Tail)
	assert.Regexp(t, `member-1 +\S+ +unreachable`, f.requireOutput("watchman", "status"))
	f.Members[2].Resume()
	f.Members[1].Restart()
	testassert.WaitUntil(t, "all members serve again", func() bool { return fmt.Sprint(listStates()) == "[serving serving serving]" })
}

func TestMemberWithoutTheStoreEndsItsCalls(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1}), t: t}
	f.CutFromStore(devstore.FailureTimeout)
	_, err := inspect.FetchStatus(t.Context(), f.dial(f.Members[0].Address))
	assert.ErrorContains(t, err, "the member cannot read the bucket")
}

func TestTopNamesClientThatHasStopped(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 2})
	noisy := f.connect("deployer", 1)
	f.putKey(noisy, "/app/blobs/large", strings.Repeat("x", 1<<20))
	for range 50 {
		testassert.RequireOK(noisy.Get(t.Context(), "/app/blobs/large", clientv3.WithSerializable()))(t)
	}
	testassert.WaitUntil(t, "the present load is without the client", func() bool {
		return !strings.Contains(f.requireOutput("watchman", "top"), "deployer")
	})
	report := readReport[top.Report](f, "watchman", "top", "--since", "1h")
	require.Equal(t, 2, report.MemberCount)
	assert.Equal(t, []string{"deployer", "127.0.0.1", "/app/blobs/"}, []string{report.Users[0].Name, report.Hosts[0].Name, report.Prefixes[0].Name})
	assert.Greater(t, report.Users[0].Bytes, 100_000.0)
	assert.WithinRange(t, report.Users[0].PeakAt, report.Since.Add(-time.Minute), time.Now())
	assert.Regexp(t, `PEAK AT +USER\n.* \d\d:\d\d:\d\d +deployer\n`, f.requireOutput("watchman", "top", "--since", "1h"))
}

func TestLocksNameHolderAndWaitersAfterHistoryIsGone(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	ctx, deployer, oncall := t.Context(), f.connect("deployer", 0), f.connect("oncall", 0)
	grantLease := func() clientv3.LeaseID { return testassert.RequireOK(f.root.Grant(ctx, 3600))(t).ID }
	queue := func(client *clientv3.Client, name string) clientv3.LeaseID {
		lease := grantLease()
		f.putKey(client, fmt.Sprintf("%s/%x", name, lease), "", clientv3.WithLease(lease))
		return lease
	}
	session := testassert.RequireOK(concurrency.NewSession(deployer, concurrency.WithTTL(3600)))(t)
	require.NoError(t, concurrency.NewMutex(session, "/app/deploy").Lock(ctx))
	waiterLease := queue(oncall, "/app/deploy")
	queue(f.root, "/app/deploy")
	testassert.RequireOK(concurrencypb.NewLockClient(oncall.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("/app/\x1bservice"), Lease: int64(grantLease())}))(t)
	f.putKey(f.root, "/other/job/config", "")
	queue(f.root, "/other/job")
	f.putKey(deployer, "/app/endpoints/a", "not a lock", clientv3.WithLease(grantLease()))
	f.compactHistory()
	f.Members[0].Stop()
	f.Members[0].Restart()

	report := readReport[locks.Report](f, "watchman", "locks", "--waiters", "1")
	require.Len(t, report.Locks, 3)
	service, deploy := report.Locks[0], report.Locks[1]
	assert.Equal(t, "oncall", service.Holder.User)
	assert.Contains(t, service.Holder.Address, "127.0.0.1:")
	assert.Equal(t, []any{"/app/deploy", "deployer", int64(session.Lease()), int64(3600), int64(2)},
		[]any{string(deploy.Name), deploy.Holder.User, deploy.Holder.Lease, deploy.Holder.GrantedTTL, deploy.WaiterCount})
	assert.WithinRange(t, deploy.Holder.QueuedAt, time.Now().Add(-commandTimeout), time.Now().Add(time.Minute))
	require.Len(t, deploy.Waiters, 1)
	assert.Equal(t, int64(waiterLease), deploy.Waiters[0].Lease)
	table := f.requireOutput("watchman", "locks")
	assert.Regexp(t, fmt.Sprintf(`"/app/deploy" +holder +deployer +127.0.0.1:\d+ +\S+s +%x +\d+s of 3600s\n`, session.Lease()), table)
	assert.Regexp(t, `"/other/job" +holder .* by key "/other/job/config"\n`, table)
	assert.NotContains(t, table, "\x1b")
	assert.True(t, readReport[locks.Report](f, "deployer", "locks", "/app/", "--limit", "1").HasMore)

	client := adminpb.NewOperatorClient(f.root.ActiveConnection())
	var names []string
	for request := (&adminpb.LocksRequest{Limit: 1}); len(names) == 0 || request.PageToken != ""; {
		page := testassert.RequireOK(client.ListLocks(withToken(ctx, f.logIn("root")), request))(t)
		require.Len(t, page.Locks, 1)
		names, request.PageToken = append(names, string(page.Locks[0].Name)), page.NextPageToken
	}
	assert.Equal(t, []string{"/app/\x1bservice", "/app/deploy", "/other/job"}, names)
	keysByLease := map[int64]string{}
	for request := (&adminpb.LeasesRequest{Limit: 4}); len(keysByLease) == 0 || request.PageToken != ""; {
		page := testassert.RequireOK(client.ListLeases(ctx, request))(t)
		for _, lease := range page.Leases {
			require.NotContains(t, keysByLease, lease.Id)
			keysByLease[lease.Id] = string(lease.Keys[0])
		}
		request.PageToken = page.NextPageToken
	}
	assert.Len(t, keysByLease, 6)
	assert.Equal(t, fmt.Sprintf("/app/deploy/%x", waiterLease), keysByLease[int64(waiterLease)])

	testassert.RequireOK(f.root.Revoke(ctx, session.Lease()))(t)
	assert.Equal(t, "oncall", readReport[locks.Report](f, "watchman", "locks", "/app/deploy").Locks[0].Holder.User)
}

func TestWatchersOfAllMembersAreListedWithAndWithoutPeerLinks(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 3, ProxyPeerLinks: true})
	const routeCount = 1200
	watchKey := func(client *clientv3.Client, key string, options ...clientv3.OpOption) {
		require.True(t, (<-client.Watch(t.Context(), key, append(options, withCreatedNotify)...)).Created)
	}
	for memberIndex := range f.Members {
		deployer := f.connect("deployer", memberIndex)
		watchKey(deployer, "/app/", clientv3.WithPrefix())
		for index := memberIndex; index < routeCount; index += len(f.Members) {
			watchKey(deployer, formatRoute(index))
		}
	}
	watchKey(f.connect("neighbor", 2), "/other/", clientv3.WithPrefix())
	checkListing := func() {
		report := readReport[watchers.Report](f, "watchman", "watchers", "/app/routes/", "--prefix", "--limit", "5000")
		require.Len(t, report.Groups, routeCount+1)
		assert.Equal(t, watchers.Group{Key: []byte("/app/"), RangeEnd: []byte("/app0"), User: "deployer", Host: "127.0.0.1", Count: 3}, report.Groups[0])
		for index, group := range report.Groups[1:] {
			require.Equal(t, watchers.Group{Key: []byte(formatRoute(index)), User: "deployer", Host: "127.0.0.1", Count: 1}, group)
		}
		assert.Equal(t, []any{int64(routeCount + 3), 3, false}, []any{report.TotalCount, report.MemberCount, report.HasMore})
	}
	checkListing()
	assert.Regexp(t, `^1 watches on 3 members\n\nWATCHES.*\n1 +neighbor +127.0.0.1 +prefix "/other/"\n$`, f.requireOutput("watchman", "watchers", "/other/key"))
	assert.Contains(t, f.requireOutput("watchman", "watchers", "--limit", "1"), "More rows follow")
	askOneMember := func() *adminpb.WatchersResponse {
		return testassert.RequireOK(adminpb.NewOperatorClient(f.root.ActiveConnection()).ListWatchers(t.Context(), &adminpb.WatchersRequest{AllMembers: true}))(t)
	}
	testassert.WaitUntil(t, "one member answers for all", func() bool { return askOneMember().TotalCount == routeCount+4 })

	f.CutFromPeers(f.Members[1])
	assert.Equal(t, "member-1", askOneMember().Coverage.Missing[0].Name)
	checkListing()
	f.Members[1].Kill()
	assert.Contains(t, f.requireOutput("watchman", "watchers", "/other/key"), "Missing: member-1: ")
}
