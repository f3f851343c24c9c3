package proxy_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// The first attempt ends only after the lock was granted, and must not delete its key.
func TestLockOfGoClientFailsOverBetweenMembersAndThenProxies(t *testing.T) {
	t.Parallel()
	for name, isRepeatable := range map[string]bool{"generated request ID": false, "own request ID": true} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
			first, second, admin := c.Members[0], c.Members[1], c.Members[0].NewClient()
			testassert.RequireOK(admin.Put(ctx, "lock/owner", ""))(t)
			second.Pause()
			etcd, active, standby := connectToTwoProxies(t, c)
			waitForLockConfirmation(ctx, t, etcd)
			callCtx, version := ctx, int64(0)
			if isRepeatable {
				callCtx, version = client.WithRequestID(ctx, uuid.Must(uuid.NewV7()).String()), 1
			}
			locks, result := concurrencypb.NewLockClient(etcd.ActiveConnection()), make(chan error, 1)
			lease := testassert.RequireOK(admin.Grant(ctx, 600))(t).ID
			key := fmt.Sprintf("lock/%x", lease)
			go func() {
				_, err := locks.Lock(callCtx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: int64(lease)}, grpc.WaitForReady(true))
				result <- err
			}()
			waitForAttempt := func() {
				version++
				testassert.WaitUntil(t, fmt.Sprint("the candidate has version ", version), func() bool {
					require.Empty(t, result)
					found := testassert.RequireOK(admin.Get(ctx, key))(t).Kvs
					return len(found) == 1 && found[0].Version >= version
				})
			}
			waitForAttempt()
			second.Resume()
			first.Pause()
			admin = second.NewClient()
			waitForAttempt()
			testassert.RequireOK(etcd.Put(ctx, "key", ""))(t) // The header of the attempt precedes this response.
			standby.Start()
			active.Kill()
			testassert.RequireOK(admin.Delete(ctx, "lock/owner"))(t)
			require.NoError(t, <-result)
			first.Resume()
			first.Stop() // This waits for its withdrawal.
			require.Len(t, testassert.RequireOK(admin.Get(ctx, key))(t).Kvs, 1)
		})
	}
}

func TestLockOfGoClientStaysWithProxyWhoseMemberFails(t *testing.T) {
	require.NoError(t, lockBesideSilentProxy(t, func(member *testcluster.Member) {
		member.Pause()
		t.Cleanup(member.Resume)
	}))
}

func TestLockOfGoClientStaysWithProxyWhoseMemberIsKilled(t *testing.T) {
	require.NoError(t, lockBesideSilentProxy(t, (*testcluster.Member).Kill))
}

// lockBesideSilentProxy returns the error of a waiting Lock after failMember has run on its member.
func lockBesideSilentProxy(t *testing.T, failMember func(*testcluster.Member)) error {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	first, second, admin := c.Members[0], c.Members[1], c.Members[0].NewClient()
	revision := testassert.RequireOK(admin.Put(ctx, "lock/owner", ""))(t).Header.Revision
	second.Pause()
	etcd, _, standby := connectToTwoProxies(t, c)
	waitForLockConfirmation(ctx, t, etcd)
	candidates, result := admin.Watch(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithRev(revision+1)), make(chan error, 1)
	go func() {
		_, err := concurrencypb.NewLockClient(etcd.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")}, grpc.WaitForReady(true))
		result <- err
	}()
	require.NotEmpty(t, (<-candidates).Events)
	second.Resume()
	standby.Start()
	time.Sleep(6 * time.Second) // The client reconnects every 2 s.
	require.NoError(t, syscall.Kill(standby.PID(), syscall.SIGSTOP))
	defer standby.Kill()
	failMember(first)
	testassert.RequireOK(second.NewClient().Delete(ctx, "lock/owner"))(t)
	return <-result
}
