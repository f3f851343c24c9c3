package proxy_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// tokenExpiryDelay exceeds the --auth-token-ttl of startClusterWithShortTokens.
const tokenExpiryDelay = 12 * time.Second

func startClusterWithShortTokens(ctx context.Context, t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, ProxyPeerLinks: true, ServeFlags: []string{"--auth-token-ttl", "10"}})
	enableAuth(ctx, t, c.NewClient())
	return c
}

func newRootClient(t *testing.T, endpoints []string, options ...grpc.DialOption) *clientv3.Client {
	return testcluster.NewClient(t, clientv3.Config{Endpoints: endpoints, Username: "root", Password: password, DialOptions: options})
}

func TestLeaderCallsWithExpiredTokenLeaveMemberWithoutStore(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"Go client", "proxy"} {
		t.Run(path, func(t *testing.T) {
			ctx := startTest(t)
			c := startClusterWithShortTokens(ctx, t)
			endpoints, leaderCtx := c.Endpoints(), clientv3.WithRequireLeader(ctx)
			c.Members[1].Stop()
			if path == "proxy" {
				endpoints = []string{c.StartProxy(endpoints).Endpoint()}
			}
			// Each call has its own client, so that the login for one does not replace the token of another.
			newCaller := func() *clientv3.Client {
				if path == "proxy" {
					return newRootClient(t, endpoints)
				}
				return newRootClient(t, endpoints, client.DialOptions(client.Options{})...)
			}
			watcher, renewer, locks := newCaller(), newCaller(), concurrencypb.NewLockClient(newCaller().ActiveConnection())
			testassert.RequireOK(watcher.Put(ctx, "lock/owner", ""))(t)
			lease := testassert.RequireOK(renewer.Grant(ctx, 60))(t).ID
			renewals := testassert.RequireOK(renewer.KeepAlive(leaderCtx, lease))(t)
			watch, lockResult := watcher.Watch(leaderCtx, "key"), make(chan error, 1)
			candidates := watcher.Watch(leaderCtx, "lock/", clientv3.WithPrefix())
			go func() {
				_, err := locks.Lock(leaderCtx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: int64(lease)})
				lockResult <- err
			}()
			require.NotEmpty(t, (<-candidates).Events)
			c.Members[1].Restart()
			time.Sleep(tokenExpiryDelay)

			c.CutFromPeers(c.Members[0])
			c.CutFromStore(devstore.FailureTimeout, c.Members[0])
			testassert.WaitUntil(t, "the member has noticed the loss of the store", func() bool { return !c.Members[0].IsReady() })
			admin := newRootClient(t, c.Endpoints()[1:])
			testassert.RequireOK(admin.Delete(ctx, "lock/owner"))(t)
			revision := testassert.RequireOK(admin.Put(ctx, "key", "value"))(t).Header.Revision
			errRenewal := errors.New("the KeepAlive channel is closed")
			for renewal := range renewals {
				if findMember(c, renewal.ResponseHeader) == c.Members[1] {
					errRenewal = nil
					break
				}
			}
			response := <-watch
			require.NoError(t, errors.Join(response.Err(), <-lockResult, errRenewal))
			require.Len(t, response.Events, 1)
			require.Equal(t, revision, response.Events[0].Kv.ModRevision)
		})
	}
}

func TestWriteFailsOverWithTokenThatOnlyItsMemberAccepts(t *testing.T) {
	ctx := startTest(t)
	c := startClusterWithShortTokens(ctx, t)
	etcd := newRootClient(t, c.Endpoints()[:1], client.DialOptions(client.Options{})...)
	for expiresAt := time.Now().Add(tokenExpiryDelay); time.Now().Before(expiresAt); time.Sleep(500 * time.Millisecond) {
		testassert.RequireOK(etcd.Get(ctx, "key"))(t)
	}
	etcd.SetEndpoints(c.Endpoints()...)
	c.Members[0].Pause()
	// At least one of the concurrent puts goes to the paused member first.
	const putCount = 4
	results := make(chan error, putCount)
	for range putCount {
		go func() {
			_, err := etcd.Put(ctx, "key", "value")
			results <- err
		}()
	}
	for range putCount {
		require.NoError(t, <-results)
	}
	c.Members[0].Resume()
	require.EqualValues(t, putCount, testassert.RequireOK(newRootClient(t, c.Endpoints()[:1]).Get(ctx, "key"))(t).Kvs[0].Version)
}

func TestWriteAppliesOnceAcrossLogin(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	enableAuth(ctx, t, c.NewClient())
	admin := newRootClient(t, c.Endpoints())
	var hasDroppedResponse atomic.Bool
	dropFirstResponse := func(callCtx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(callCtx, method, request, response, conn, options...)
		if err != nil || method != pb.KV_Put_FullMethodName || hasDroppedResponse.Swap(true) {
			return err
		}
		if _, err := admin.UserChangePassword(ctx, "root", password); err != nil { // This ends the token.
			return err
		}
		return rpctypes.ErrGRPCStopped
	}
	etcd := newRootClient(t, c.Endpoints(), append(client.DialOptions(client.Options{AttemptTimeout: time.Minute}), grpc.WithChainUnaryInterceptor(dropFirstResponse))...)
	revision := testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t).Header.Revision
	stored := testassert.RequireOK(admin.Get(ctx, "key"))(t).Kvs[0]
	require.Equal(t, revision, stored.ModRevision)
	require.EqualValues(t, 1, stored.Version)
}

func TestProxyOfOtherClusterThatRefusesTokenGetsNoCall(t *testing.T) {
	ctx := startTest(t)
	var endpoints []string
	for range 2 {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
		enableAuth(ctx, t, c.NewClient())
		endpoints = append(endpoints, c.StartProxy(c.Endpoints()).Endpoint(), c.Members[0].Endpoint())
	}
	etcd := newRootClient(t, endpoints[:2], client.DialOptions(client.Options{})...)
	clusterID := testassert.RequireOK(etcd.Get(ctx, "key"))(t).Header.ClusterId
	etcd.SetEndpoints(endpoints[:3]...)
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
		require.Equal(t, clusterID, testassert.RequireOK(etcd.Authenticate(ctx, "root", password))(t).Header.ClusterId)
	}
}
