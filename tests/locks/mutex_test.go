package locks_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/namespace"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

type mutex interface {
	Lock(context.Context) error
	TryLock(context.Context) error
	Unlock(context.Context) error
	IsOwner() clientv3.Cmp
	Key() string
	Header() *pb.ResponseHeader
}

var mutexKinds = map[string]func(*concurrency.Session, string) mutex{
	"stock":  func(session *concurrency.Session, name string) mutex { return concurrency.NewMutex(session, name) },
	"client": func(session *concurrency.Session, name string) mutex { return client.NewMutex(session, name) },
}

func newSession(t testing.TB, etcd *clientv3.Client) *concurrency.Session {
	return testassert.RequireOK(concurrency.NewSession(etcd, concurrency.WithTTL(longTTL)))(t)
}

func checkOwnership(ctx context.Context, t *testing.T, etcd *clientv3.Client, m mutex) bool {
	return testassert.RequireOK(etcd.Txn(ctx).If(m.IsOwner()).Commit())(t).Succeeded
}

// The stock mutex runs the same steps, and so shows that they are those of its contract.
func TestMutexBehavesAsTheStockOne(t *testing.T) {
	ctx := startTest(t)
	etcd := testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	for name, newMutex := range mutexKinds {
		session, otherSession := newSession(t, etcd), newSession(t, etcd)
		first, second := newMutex(session, name), newMutex(otherSession, name)
		require.ErrorIs(t, first.Unlock(ctx), concurrency.ErrLockReleased)
		require.NoError(t, first.TryLock(ctx))
		require.NoError(t, first.Lock(ctx), "the owner locks again")
		require.NoError(t, newMutex(session, name).TryLock(ctx), "its session owns the name")
		require.Positive(t, first.Header().Revision)
		require.Equal(t, int64(1), countKeys(ctx, t, etcd, first.Key()))
		require.ErrorIs(t, second.TryLock(ctx), concurrency.ErrLocked)
		require.True(t, checkOwnership(ctx, t, etcd, first))
		require.False(t, checkOwnership(ctx, t, etcd, second))

		waitCtx, cancel := context.WithCancel(ctx)
		result := make(chan error)
		startWaiter := func(waitCtx context.Context) {
			go func() { result <- second.Lock(waitCtx) }()
			testassert.WaitUntil(t, "the waiter has a key", func() bool { return countKeys(ctx, t, etcd, name+"/") == 2 })
		}
		startWaiter(waitCtx)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		if name == "stock" {
			// It leaves its key if the cancellation precedes the response to its transaction.
			testassert.RequireOK(etcd.Delete(ctx, fmt.Sprintf("%s/%x", name, otherSession.Lease())))(t)
		}
		testassert.WaitUntil(t, "the waiter's key is deleted", func() bool { return countKeys(ctx, t, etcd, name+"/") == 1 })

		startWaiter(ctx)
		require.NoError(t, otherSession.Close())
		require.NoError(t, first.Unlock(ctx))
		require.ErrorIs(t, <-result, concurrency.ErrSessionExpired)
		require.False(t, checkOwnership(ctx, t, etcd, first))
		require.Zero(t, countKeys(ctx, t, etcd, name+"/"))
	}
}

func TestMutexesOfBothKindsExcludeEachOther(t *testing.T) {
	ctx := startTest(t)
	c := startCluster(t, testcluster.Options{})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: client.DialOptions(client.Options{})})
	var ownerCount atomic.Int64
	var workers errgroup.Group
	for _, kind := range []string{"stock", "client", "stock", "client", "client"} {
		m := mutexKinds[kind](newSession(t, etcd), "name")
		workers.Go(func() error {
			for round := range 6 {
				if round%2 == 0 || m.TryLock(ctx) != nil {
					if err := m.Lock(ctx); err != nil {
						return err
					}
				}
				count := ownerCount.Add(1)
				response, err := etcd.Txn(ctx).If(m.IsOwner()).Then(clientv3.OpPut("guarded", kind)).Commit()
				if ownerCount.Add(-1); err == nil && (count > 1 || !response.Succeeded) {
					err = errors.New("the mutex has two owners")
				}
				if err = errors.Join(err, m.Unlock(ctx)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
}

func TestMutexSurvivesLostAndLateCalls(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	var faultyMethod string
	var sendLateCall func() error
	intercept := func(callCtx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if faultyMethod == "" || !strings.HasSuffix(method, faultyMethod) {
			return invoke(callCtx, method, request, response, conn, options...)
		}
		faultyMethod, sendLateCall = "", func() error { return invoke(context.WithoutCancel(callCtx), method, request, response, conn) }
		if strings.HasSuffix(method, "Campaign") {
			require.NoError(t, sendLateCall())
		}
		return rpctypes.ErrGRPCTimeout
	}
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}})
	m := client.NewMutex(newSession(t, etcd), "name")

	faultyMethod = "Campaign"
	require.Error(t, m.Lock(ctx))
	require.Zero(t, countKeys(ctx, t, etcd, "name/"), "a lost response leaves no owner")

	faultyMethod = "Txn"
	require.Error(t, m.TryLock(ctx))
	require.ErrorContains(t, sendLateCall(), "request ID was already used")
	require.Zero(t, countKeys(ctx, t, etcd, "name/"), "a late TryLock creates no key")

	require.NoError(t, m.Lock(ctx))
	faultyMethod = "Resign"
	require.Error(t, m.Unlock(ctx))
	require.NoError(t, m.Lock(ctx))
	require.NoError(t, sendLateCall())
	require.True(t, checkOwnership(ctx, t, etcd, m), "a late release spares the next acquisition")
}

func TestElectionAlternatesWithTheStockOne(t *testing.T) {
	ctx := startTest(t)
	etcd := testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	session := newSession(t, etcd)
	election, stock := client.NewElection(session, "name"), concurrency.NewElection(newSession(t, etcd), "name")
	require.ErrorIs(t, getError(election.Leader(ctx)), concurrency.ErrElectionNoLeader)
	require.ErrorIs(t, election.Proclaim(ctx, "early"), concurrency.ErrElectionNotLeader)
	observations := election.Observe(ctx)
	requireLeader := func(expected string) {
		require.Equal(t, expected, string((<-observations).Kvs[0].Value))
		require.Equal(t, expected, string(testassert.RequireOK(election.Leader(ctx))(t).Kvs[0].Value))
	}
	require.NoError(t, election.Campaign(ctx, "first"))
	requireLeader("first")
	result := make(chan error, 1)
	go func() { result <- stock.Campaign(ctx, "stock") }()
	resumed := client.ResumeElection(session, "name", election.Key(), election.Rev())
	require.NoError(t, resumed.Proclaim(ctx, "second"))
	requireLeader("second")
	require.Greater(t, resumed.Header().Revision, election.Header().Revision)
	select {
	case err := <-result:
		t.Fatalf("the stock campaign returned %v beside a leader", err)
	case <-time.After(200 * time.Millisecond):
	}
	require.NoError(t, resumed.Resign(ctx))
	require.NoError(t, <-result)
	requireLeader("stock")
	require.ErrorIs(t, election.Proclaim(ctx, "late"), concurrency.ErrElectionNotLeader)
	require.NoError(t, election.Resign(ctx))
	require.Equal(t, int64(1), countKeys(ctx, t, etcd, "name/"))
}

func TestMutexesExcludeEachOtherInNamespace(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	etcd := c.NewClient()
	etcd.KV, etcd.Watcher, etcd.Lease = namespace.NewKV(etcd.KV, "app/"), namespace.NewWatcher(etcd.Watcher, "app/"), namespace.NewLease(etcd.Lease, "app/")
	for kind, newMutex := range mutexKinds {
		owner := newMutex(newSession(t, etcd), kind)
		require.NoError(t, owner.TryLock(ctx))
		waitCtx, cancel := context.WithTimeout(ctx, time.Second)
		require.Error(t, newMutex(newSession(t, etcd), kind).Lock(waitCtx), "%s: Lock returned while another session owns the mutex", kind)
		cancel()
		require.NoError(t, owner.Unlock(ctx))
		require.NoError(t, owner.Lock(ctx))
		require.True(t, checkOwnership(ctx, t, etcd, owner))
		require.NoError(t, owner.Unlock(ctx))
		require.Zero(t, countKeys(ctx, t, etcd, kind+"/"), "%s: keys after Unlock", kind)
	}
}
