// Package proxy_test runs stock clients through `tailrace proxy`, with real member processes.
package proxy_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// startTest marks t as parallel and returns a context whose timeout only turns a hang into a failure.
func startTest(t *testing.T) context.Context {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func findMember(c *testcluster.Cluster, header *pb.ResponseHeader) *testcluster.Member {
	return c.Members[slices.IndexFunc(c.Members, func(member *testcluster.Member) bool { return registry.DeriveMemberID(member.Name) == header.MemberId })]
}

// waitForAnswerFrom waits until the proxy sends calls to member.
func waitForAnswerFrom(ctx context.Context, t *testing.T, c *testcluster.Cluster, etcd *clientv3.Client, member *testcluster.Member) {
	testassert.WaitUntil(t, member.Name+" answers", func() bool {
		return findMember(c, testassert.RequireOK(etcd.Get(ctx, "key"))(t).Header) == member
	})
}

var memberFaults = map[string]func(*testcluster.Cluster, *testcluster.Member){
	"kill":  func(_ *testcluster.Cluster, member *testcluster.Member) { member.Kill() },
	"stop":  func(_ *testcluster.Cluster, member *testcluster.Member) { member.Stop() },
	"pause": func(_ *testcluster.Cluster, member *testcluster.Member) { member.Pause() },
	"cut off": func(c *testcluster.Cluster, member *testcluster.Member) {
		c.CutFromPeers(member)
		c.CutFromStore(devstore.FailureTimeout, member)
	},
}

// The streams are plain gRPC ones, which nothing on the client's side resumes.
func TestStreamsAndWritesSurviveMemberFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range memberFaults {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			c := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true})
			etcd := c.StartProxy(c.Endpoints()).NewClient()
			watch := testassert.RequireOK(pb.NewWatchClient(etcd.ActiveConnection()).Watch(ctx))(t)
			require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
			created := testassert.RequireOK(watch.Recv())(t)
			lease := testassert.RequireOK(etcd.Grant(ctx, 600))(t)
			renewals := testassert.RequireOK(pb.NewLeaseClient(etcd.ActiveConnection()).LeaseKeepAlive(ctx))(t)
			renewLease := func() *pb.ResponseHeader {
				require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}))
				response := testassert.RequireOK(renewals.Recv())(t)
				require.Positive(t, response.TTL)
				return response.Header
			}

			const putCount = 40
			for index := range int64(putCount) {
				if index == putCount/2 {
					for _, member := range slices.Compact([]*testcluster.Member{findMember(c, created.Header), findMember(c, renewLease())}) {
						injectFault(c, member)
					}
					renewLease()
				}
				require.Equal(t, created.Header.Revision+1+index, testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t).Header.Revision)
			}
			for version := int64(1); version <= putCount; {
				response := testassert.RequireOK(watch.Recv())(t)
				require.NotEmpty(t, response.Events, "%v", response)
				for _, event := range response.Events {
					require.Equal(t, version, event.Kv.Version)
					version++
				}
			}
			require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
			require.Equal(t, created.Header.Revision+putCount, testassert.RequireOK(watch.Recv())(t).Header.Revision)
		})
	}
}

func TestWatchWithoutCallsLeavesFaultyMember(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"pause", "cut off"} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			c := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true})
			watch := c.StartProxy(c.Endpoints()).NewClient().Watch(ctx, "key", clientv3.WithCreatedNotify())
			faulty := findMember(c, (<-watch).Header)
			memberFaults[name](c, faulty)
			testassert.RequireOK(c.Members[(slices.Index(c.Members, faulty)+1)%len(c.Members)].NewClient().Put(ctx, "key", "value"))(t)
			require.Len(t, (<-watch).Events, 1)
		})
	}
}

func TestStoreOutageEndsOnlyLeaderWatches(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{})
	etcd := c.StartProxy(c.Endpoints()).NewClient()
	testassert.RequireOK(etcd.Put(ctx, "key", "before"))(t)
	plainWatch := etcd.Watch(ctx, "key")
	leaderWatch := etcd.Watch(clientv3.WithRequireLeader(ctx), "key")
	for _, member := range c.Members {
		testassert.RequireOK(member.NewClient().Get(ctx, "key"))(t)
	}
	c.CutFromStore(devstore.FailureTimeout)
	response := <-leaderWatch
	require.ErrorIs(t, response.Err(), rpctypes.ErrNoLeader)
	require.Equal(t, "before", string(testassert.RequireOK(etcd.Get(ctx, "key", clientv3.WithSerializable()))(t).Kvs[0].Value))
	c.HealStore()
	testassert.RequireOK(etcd.Put(ctx, "key", "after"))(t)
	require.Equal(t, "after", string((<-plainWatch).Events[0].Kv.Value))
}

func TestClientResumesAfterProxyRestart(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{})
	proxy, direct := c.StartProxy(c.Endpoints()), c.NewClient()
	etcd := proxy.NewClient()
	watch := etcd.Watch(ctx, "key")
	for index, endProxy := range []func(){proxy.Kill, proxy.Stop} {
		endProxy()
		revision := testassert.RequireOK(direct.Put(ctx, "key", "value"))(t).Header.Revision
		proxy.Start()
		require.Equal(t, revision, testassert.RequireOK(etcd.Get(ctx, "key", clientv3.WithSerializable()))(t).Header.Revision)
		events := (<-watch).Events
		require.Len(t, events, 1)
		require.EqualValues(t, index+1, events[0].Kv.Version)
	}
}

func TestProxyFollowsMemberList(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	proxy := c.StartProxy(c.Endpoints())
	etcd := proxy.NewClient()
	waitForAnswerFrom(ctx, t, c, etcd, c.AddMember())
	c.Members[0].Kill()
	testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t)
	require.NoError(t, etcd.Sync(ctx))
	require.Equal(t, []string{proxy.Endpoint()}, slices.Compact(etcd.Endpoints()))
}

// The other members are paused until the first attempt waits. A zone would not select its member once that has answered late.
func TestWaitingLockFailsOver(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"kill", "pause"} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			c := testcluster.Start(t, testcluster.Options{})
			faulty, direct := c.Members[0], c.Members[0].NewClient()
			for _, other := range c.Members[1:] {
				other.Pause()
			}
			etcd := c.StartProxy(c.Endpoints()).NewClient()
			request, locks := &concurrencypb.LockRequest{Name: []byte("lock")}, concurrencypb.NewLockClient(etcd.ActiveConnection())
			owner := testassert.RequireOK(concurrencypb.NewLockClient(direct.ActiveConnection()).Lock(ctx, request))(t)
			var acquired *concurrencypb.LockResponse
			result := make(chan error, 1)
			go func() {
				var err error
				acquired, err = locks.Lock(ctx, request)
				result <- err
			}()
			waitForVersion := func(version int64) (key string) {
				testassert.WaitUntil(t, fmt.Sprint("the candidate has version ", version), func() bool {
					candidates := testassert.RequireOK(direct.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithMinCreateRev(owner.Header.Revision+1)))(t).Kvs
					if len(candidates) == 1 && candidates[0].Version >= version {
						key = string(candidates[0].Key)
					}
					return key != ""
				})
				return key
			}
			key := waitForVersion(1)
			for _, other := range c.Members[1:] {
				other.Resume()
			}
			waitForAnswerFrom(ctx, t, c, etcd, c.Members[1])
			direct = c.Members[1].NewClient()
			memberFaults[name](c, faulty)
			require.Equal(t, key, waitForVersion(2))
			testassert.RequireOK(locks.Unlock(ctx, &concurrencypb.UnlockRequest{Key: owner.Key}))(t)
			require.NoError(t, <-result)
			require.Equal(t, key, string(acquired.Key))
			require.Len(t, testassert.RequireOK(direct.Leases(ctx))(t).Leases, 2, "the attempts share one lease")
		})
	}
}

func TestProxyRestartDuringStoreOutageEndsOnlyLeaderWatches(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{})
	proxy := c.StartProxy(c.Endpoints())
	etcd := proxy.NewClient()
	plainWatch := etcd.Watch(ctx, "key", clientv3.WithRev(1))
	c.CutFromStore(devstore.FailureTimeout)
	proxy.Kill()
	proxy.Launch()
	// The second refusal comes a whole timeout after the first, so the resumed plainWatch has been refused too.
	for range 2 {
		response := <-etcd.Watch(clientv3.WithRequireLeader(ctx), "key")
		require.ErrorIs(t, response.Err(), rpctypes.ErrNoLeader)
	}
	c.HealStore()
	testassert.RequireOK(c.NewClient().Put(ctx, "key", "after"))(t)
	response := <-plainWatch
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
}
