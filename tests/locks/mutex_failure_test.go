package locks_test

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/namespace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// callFaults is an interceptor below all others.
type callFaults struct {
	// delaysCreation makes the next write that can create a key time out, and passes it to lateCalls. delaysDeletion does so for a deletion.
	delaysCreation, delaysDeletion atomic.Bool
	lateCalls                      chan func(context.Context) error
	// isBlocking makes each call of the KV and Election services wait for the end of its context.
	isBlocking atomic.Bool
	// isDenying refuses each deletion with a permission error, and counts it in deniedCount.
	isDenying   atomic.Bool
	deniedCount atomic.Int64
	// losesCreation applies the next creation, and loses its response.
	losesCreation atomic.Bool
	// The call that reduces remainingCallCount to 0 runs cancelCall first.
	remainingCallCount atomic.Int64
	cancelCall         context.CancelFunc
}

func (f *callFaults) intercept(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if f.remainingCallCount.Add(-1) == 0 {
		f.cancelCall()
	}
	if f.isBlocking.Load() && (strings.Contains(method, ".KV/") || strings.Contains(method, ".Election/")) {
		<-ctx.Done()
		return status.FromContextError(ctx.Err()).Err()
	}
	txn, _ := request.(*pb.TxnRequest)
	isDeletion := strings.HasSuffix(method, "/Resign") || len(txn.GetSuccess()) > 0 && txn.Success[0].GetRequestDeleteRange() != nil
	isCreation := strings.HasSuffix(method, "/Campaign") || len(txn.GetSuccess()) > 0 && txn.Success[0].GetRequestPut() != nil
	if isCreation && f.losesCreation.CompareAndSwap(true, false) {
		return cmp.Or(invoke(ctx, method, request, response, conn, options...), rpctypes.ErrGRPCTimeout)
	}
	if isDeletion && !f.delaysDeletion.Load() && f.isDenying.Load() {
		f.deniedCount.Add(1)
		return rpctypes.ErrGRPCPermissionDenied
	}
	if isDelayed := isCreation && f.delaysCreation.CompareAndSwap(true, false) || isDeletion && f.delaysDeletion.CompareAndSwap(true, false); !isDelayed {
		return invoke(ctx, method, request, response, conn, options...)
	}
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	for _, option := range options {
		if credentials, isCredentials := option.(grpc.PerRPCCredsCallOption); isCredentials {
			added, err := credentials.Creds.GetRequestMetadata(ctx)
			if err != nil {
				return err
			}
			outgoing = metadata.Join(outgoing, metadata.New(added))
		}
	}
	f.lateCalls <- func(lateCtx context.Context) error {
		return invoke(metadata.NewOutgoingContext(lateCtx, outgoing), method, request, new(pb.CompactionResponse), conn)
	}
	return rpctypes.ErrGRPCTimeout
}

// runWithEachKV passes run a client with a plain KV, and then one with a wrapped KV.
func runWithEachKV(t *testing.T, run func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults)) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	for _, kind := range []string{"plain", "wrapped"} {
		t.Run(kind, func(t *testing.T) {
			faults := &callFaults{lateCalls: make(chan func(context.Context) error, 1)}
			etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(faults.intercept)}})
			if kind == "wrapped" {
				etcd.KV, etcd.Watcher = namespace.NewKV(etcd.KV, "app/"), namespace.NewWatcher(etcd.Watcher, "app/")
			}
			run(ctx, t, etcd, faults)
		})
	}
}

func TestLateCreationOfFailedLockLeavesNoOwner(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		for _, isOwner := range []bool{false, true} {
			for methodName, acquire := range map[string]func(*client.Mutex, context.Context) error{"Lock": (*client.Mutex).Lock, "TryLock": (*client.Mutex).TryLock} {
				m := client.NewMutex(newSession(t, etcd), "name")
				if isOwner {
					require.NoError(t, m.Lock(ctx))
				}
				faults.delaysCreation.Store(true)
				require.Error(t, acquire(m, ctx))
				if err := m.Unlock(ctx); !errors.Is(err, concurrency.ErrLockReleased) {
					require.NoError(t, err)
				}
				lateErr := (<-faults.lateCalls)(ctx)
				require.Zero(t, countKeys(ctx, t, etcd, "name/"), "%s with isOwner %t: the late write returned %v", methodName, isOwner, lateErr)
			}
		}
	})
}

func TestFailedLockReturnsWithItsContextAndRemovesItsKeyLater(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		owner := client.NewMutex(newSession(t, etcd), "name")
		require.NoError(t, owner.Lock(ctx))
		session := newSession(t, etcd)
		failLock := func() {
			waitCtx, cancel := context.WithCancel(ctx)
			result := make(chan error)
			go func() { result <- client.NewMutex(session, "name").Lock(waitCtx) }()
			testassert.WaitUntil(t, "the waiter has a key", func() bool { return countKeys(ctx, t, etcd, "name/") == 2 })
			faults.isBlocking.Store(true)
			cancel()
			require.ErrorIs(t, <-result, context.Canceled)
			faults.isBlocking.Store(false)
		}
		failLock()
		testassert.WaitUntil(t, "the waiter's key is deleted", func() bool { return countKeys(ctx, t, etcd, "name/") == 1 })

		failLock()
		require.NoError(t, owner.Unlock(ctx))
		next := client.NewMutex(session, "name")
		require.NoError(t, next.Lock(ctx))
		require.ErrorIs(t, client.NewMutex(session, "name").Unlock(ctx), concurrency.ErrLockReleased, "no cleanup outlasts the next acquisition")
		require.True(t, checkOwnership(ctx, t, etcd, next))
		require.NoError(t, next.Unlock(ctx))
	})
}

func TestWaitersOfMutexTakeTurnsAndNoticeTheirSessionsEnd(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, _ *callFaults) {
		sessions := []*concurrency.Session{newSession(t, etcd), newSession(t, etcd), newSession(t, etcd)}
		var mutexes []*client.Mutex
		var results []chan error
		for index, session := range sessions {
			m, result := client.NewMutex(session, "name"), make(chan error, 1)
			mutexes, results = append(mutexes, m), append(results, result)
			go func() { result <- m.Lock(ctx) }()
			testassert.WaitUntil(t, "the call has a key", func() bool { return countKeys(ctx, t, etcd, "name/") == int64(index+1) })
		}
		require.NoError(t, <-results[0])
		require.NoError(t, sessions[1].Close())
		require.True(t, checkOwnership(ctx, t, etcd, mutexes[0]))
		require.Empty(t, results[2])
		require.NoError(t, mutexes[0].Unlock(ctx))
		require.ErrorIs(t, <-results[1], concurrency.ErrSessionExpired)
		require.NoError(t, <-results[2])
		require.True(t, checkOwnership(ctx, t, etcd, mutexes[2]))
		require.NoError(t, mutexes[2].Unlock(ctx))
	})
}

func TestFailedLockOfTheOwnerKeepsItsKey(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		m := client.NewMutex(newSession(t, etcd), "name")
		require.NoError(t, m.Lock(ctx))
		// The second Lock is canceled in each of its calls in turn, until it needs no further one.
		for callCount := int64(1); ; callCount++ {
			lockCtx, cancel := context.WithCancel(ctx)
			faults.cancelCall = cancel
			faults.remainingCallCount.Store(callCount)
			err := m.Lock(lockCtx)
			faults.remainingCallCount.Store(0)
			cancel()
			require.True(t, checkOwnership(ctx, t, etcd, m), "after a cancellation in call %d", callCount)
			if err == nil {
				break
			}
		}
		require.NoError(t, m.Unlock(ctx))
	})
}

func TestFailedLockOfAFormerOwnerLeavesNoKey(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, _ *callFaults) {
		former, owner := client.NewMutex(newSession(t, etcd), "name"), client.NewMutex(newSession(t, etcd), "name")
		require.NoError(t, former.Lock(ctx))
		testassert.RequireOK(etcd.Delete(ctx, former.Key()))(t)
		require.NoError(t, owner.Lock(ctx))
		waitCtx, cancel := context.WithCancel(ctx)
		result := make(chan error)
		go func() { result <- former.Lock(waitCtx) }()
		testassert.WaitUntil(t, "the former owner has a key", func() bool { return countKeys(ctx, t, etcd, "name/") == 2 })
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		if err := former.Unlock(ctx); !errors.Is(err, concurrency.ErrLockReleased) {
			require.NoError(t, err)
		}
		require.NoError(t, owner.Unlock(ctx))
		require.Zero(t, countKeys(ctx, t, etcd, "name/"))
	})
}

func TestLateUnlockSparesTheNextMutexOfItsSession(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		session := newSession(t, etcd)
		first, second := client.NewMutex(session, "name"), client.NewMutex(session, "name")
		require.NoError(t, first.Lock(ctx))
		faults.delaysDeletion.Store(true)
		require.Error(t, first.Unlock(ctx))
		require.NoError(t, second.Lock(ctx))
		require.NoError(t, (<-faults.lateCalls)(ctx))
		require.True(t, checkOwnership(ctx, t, etcd, second))
		require.NoError(t, first.Unlock(ctx), "a repetition succeeds")
		require.True(t, checkOwnership(ctx, t, etcd, second))
		require.NoError(t, second.Unlock(ctx))
	})
}

func TestRepeatedUnlockFinishesACleanupThatWasRefused(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		m := client.NewMutex(newSession(t, etcd), "name")
		require.NoError(t, m.Lock(ctx))
		faults.delaysDeletion.Store(true)
		faults.isDenying.Store(true)
		require.Error(t, m.Unlock(ctx))
		testassert.WaitUntil(t, "the cleanup is refused", func() bool { return faults.deniedCount.Load() > 0 })
		require.Equal(t, int64(1), countKeys(ctx, t, etcd, "name/"))
		faults.isDenying.Store(false)
		require.NoError(t, m.Unlock(ctx))
		require.Zero(t, countKeys(ctx, t, etcd, "name/"))
	})
}

func TestLostResponseOfAnOwnersLockRemovesOnlyANewKey(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		m := client.NewMutex(newSession(t, etcd), "name")
		require.NoError(t, m.Lock(ctx))
		faults.losesCreation.Store(true)
		require.Error(t, m.Lock(ctx))
		require.True(t, checkOwnership(ctx, t, etcd, m))

		testassert.RequireOK(etcd.Delete(ctx, m.Key()))(t)
		faults.losesCreation.Store(true)
		require.Error(t, m.Lock(ctx))
		testassert.WaitUntil(t, "the new key is deleted", func() bool { return countKeys(ctx, t, etcd, "name/") == 0 })
	})
}

func TestNewMutexCompletesCleanupOfFormerOwner(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		session := newSession(t, etcd)
		m := client.NewMutex(session, "name")
		require.NoError(t, m.Lock(ctx))
		testassert.RequireOK(etcd.Delete(ctx, m.Key()))(t)
		// The end of its context keeps Lock from waiting for the cleanup.
		lockCtx, cancel := context.WithCancel(ctx)
		faults.cancelCall = cancel
		faults.losesCreation.Store(true)
		faults.remainingCallCount.Store(2)
		require.Error(t, m.Lock(lockCtx))
		if err := client.NewMutex(session, "name").Unlock(ctx); !errors.Is(err, concurrency.ErrLockReleased) {
			require.NoError(t, err)
		}
		require.Zero(t, countKeys(ctx, t, etcd, "name/"))
	})
}

func TestCleanupSparesLockOfNewClientWithTheSameLease(t *testing.T) {
	ctx, faults := startTest(t), new(callFaults)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	old := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(faults.intercept)}})
	session := newSession(t, old)
	lockCtx, cancel := context.WithCancel(ctx)
	faults.cancelCall = func() {
		faults.isBlocking.Store(true)
		cancel()
	}
	faults.losesCreation.Store(true)
	faults.remainingCallCount.Store(2)
	failed := client.NewMutex(session, "name")
	require.Error(t, failed.Lock(lockCtx))

	etcd := c.NewClient()
	m := client.NewMutex(testassert.RequireOK(concurrency.NewSession(etcd, concurrency.WithLease(session.Lease())))(t), "name")
	require.NoError(t, m.Lock(ctx))
	faults.isBlocking.Store(false)
	if err := failed.Unlock(ctx); !errors.Is(err, concurrency.ErrLockReleased) { // This completes a cleanup that still runs.
		require.NoError(t, err)
	}
	assert.True(knownbug.ExpectFailure(t, "38.2"), checkOwnership(ctx, t, etcd, m))
}

// cutOffOwner returns an owner with lease 7, and a context that has ended. Its client's calls wait while faults.isBlocking is set.
func cutOffOwner(ctx context.Context, t *testing.T, c *testcluster.Cluster, faults *callFaults) (*client.Mutex, context.Context) {
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(faults.intercept)}})
	testassert.RequireOK(pb.NewLeaseClient(etcd.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 600}))(t)
	owner := newMutexWithLease(t, etcd, 7)
	require.NoError(t, owner.Lock(ctx))
	faults.isBlocking.Store(true)
	endedCtx, cancel := context.WithCancel(ctx)
	cancel()
	return owner, endedCtx
}

func newMutexWithLease(t *testing.T, etcd *clientv3.Client, leaseID clientv3.LeaseID) *client.Mutex {
	return client.NewMutex(testassert.RequireOK(concurrency.NewSession(etcd, concurrency.WithLease(leaseID)))(t), "name")
}

func TestLockInAnotherClusterLeavesCleanupRunning(t *testing.T) {
	ctx, faults := startTest(t), new(callFaults)
	c, other := testcluster.Start(t, testcluster.Options{MemberCount: 1}), testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	owner, endedCtx := cutOffOwner(ctx, t, c, faults)
	require.Error(t, owner.Unlock(endedCtx))
	testassert.RequireOK(pb.NewLeaseClient(other.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 600}))(t)
	require.NoError(t, newMutexWithLease(t, other, 7).Lock(ctx))
	faults.isBlocking.Store(false)
	require.NoError(t, owner.Unlock(ctx))
	require.Zero(t, countKeys(ctx, t, c.NewClient(), "name/"))
}

func TestLockDoesNotWaitForCleanupOfAnotherClient(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	owner, endedCtx := cutOffOwner(ctx, t, c, new(callFaults))
	require.Error(t, owner.TryLock(endedCtx))
	require.NoError(t, newMutexWithLease(t, c.NewClient(), 7).Lock(ctx))
}

func TestLockAfterAFailedOneOutlastsATimeoutOfItsRevocation(t *testing.T) {
	runWithEachKV(t, func(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults *callFaults) {
		m := client.NewMutex(newSession(t, etcd), "name")
		lockCtx, cancel := context.WithCancel(ctx)
		faults.cancelCall = func() {
			faults.isBlocking.Store(true)
			cancel()
		}
		faults.losesCreation.Store(true)
		faults.remainingCallCount.Store(2)
		require.Error(t, m.Lock(lockCtx))
		faults.delaysDeletion.Store(true)
		faults.isBlocking.Store(false)
		require.NoError(t, m.Lock(ctx))
		require.NoError(t, m.Unlock(ctx))
	})
}
