package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRestoredMemberWithdrawsCandidatesOfFailedLocks(t *testing.T) {
	f := startFixture(t, 2, nil)
	ctx, paused, client := t.Context(), f.Members[0], f.Members[1].NewClient()
	countKeys := func() int64 {
		return testassert.RequireOK(client.Get(ctx, "lock/", clientv3.WithPrefix()))(t).Count
	}
	newRequest := func() *concurrencypb.LockRequest {
		return &concurrencypb.LockRequest{Name: []byte("lock"), Lease: int64(testassert.RequireOK(client.Grant(ctx, 3600))(t).ID)}
	}
	locks, pausedLocks := concurrencypb.NewLockClient(client.ActiveConnection()), concurrencypb.NewLockClient(paused.NewClient().ActiveConnection())
	owner := testassert.RequireOK(locks.Lock(ctx, newRequest()))(t)
	results := make(chan error, 4)
	// startLock returns once the call has made putCount puts.
	startLock := func(locks concurrencypb.LockClient, request *concurrencypb.LockRequest, putCount int64, pairs ...string) {
		getRevision := func() int64 { return testassert.RequireOK(client.Get(ctx, "lock"))(t).Header.Revision }
		expectedRevision := getRevision() + putCount
		go func() {
			_, err := locks.Lock(metadata.AppendToOutgoingContext(ctx, pairs...), request)
			results <- err
		}()
		testassert.WaitUntil(t, "the call is queued", func() bool { return getRevision() == expectedRevision })
	}
	repeated := newRequest()
	startLock(pausedLocks, newRequest(), 1)
	startLock(pausedLocks, newRequest(), 2, "tailrace-request-id", "lock-1")
	startLock(pausedLocks, repeated, 1)
	startLock(locks, repeated, 1)

	paused.Pause()
	stopWriters := f.startWriters(f.Members[1])
	f.waitForTruncation(16 * segmentSize)
	stopWriters()
	paused.Resume()
	for range 3 {
		require.Error(t, <-results)
	}
	f.requireWrites(paused)
	require.Contains(t, paused.ReadLog(), restoredMessage)
	testassert.WaitUntil(t, "the keys of the failed calls are deleted", func() bool { return countKeys() <= 2 })
	testassert.RequireOK(locks.Unlock(ctx, &concurrencypb.UnlockRequest{Key: owner.Key}))(t)
	require.NoError(t, <-results, "the call that shares its key with a failed one")
	require.EqualValues(t, 1, countKeys())
}
