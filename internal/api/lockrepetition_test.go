package api

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestLockCanBeRepeatedAfterOverlappingAttemptsFail(t *testing.T) {
	f := startWithdrawalFixture(t)
	f.unlockKey("lock/1")
	joinCandidate := func() *lock.Candidacy {
		put := &pb.PutRequest{Key: []byte("lock/2"), Lease: 2, PrevKv: true}
		return testassert.RequireOK(f.server.newLockService().JoinSharedCandidate(t.Context(), put, "id", lock.Attempts{}))(t)
	}
	first, second := joinCandidate(), joinCandidate()
	require.NoError(t, first.RecordReturn())
	first.WithdrawCandidate()
	second.WithdrawCandidate()
	require.NoError(t, <-f.startLock(withMetadata(t, requestIDKey, "id"), 2))
}

// Setting the same password ends the user's tokens as a rotation does, and clientv3 logs in again.
func TestWaiterKeepsItsTurnWhenItsTokenEnds(t *testing.T) {
	f := startWithdrawalFixture(t)
	ctx, cancel := context.WithCancel(newHangTimeoutContext(t))
	defer cancel()
	testassert.RequireOK(f.client.UserAdd(ctx, "root", "password"))(t)
	testassert.RequireOK(f.client.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(f.client.AuthEnable(ctx))(t)
	root, revision := f.newClient("root", "password"), f.backend.machine.Revision()
	runAsync(func() error {
		_, err := concurrencypb.NewLockClient(root.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: 2})
		return err
	})
	f.waitForRevision(revision + 1)
	testassert.RequireOK(root.Put(ctx, "lock/younger", ""))(t)
	testassert.RequireOK(root.UserChangePassword(ctx, "root", "password"))(t)
	testassert.RequireOK(root.Delete(ctx, "lock/1"))(t)
	waitUntil(t, func() bool { return f.backend.machine.Revision() > revision+3 })
	owner := testassert.RequireOK(root.Get(ctx, "lock/", clientv3.WithFirstCreate()...))(t).Kvs[0]
	assert.Equal(knownbug.ExpectFailure(t, "2.23"), "lock/2", string(owner.Key))
}

// clientv3 resends a call that was refused for its token with the same metadata, and so with the same attempt ID.
func TestLockThatIsResentAfterLoginKeepsItsKey(t *testing.T) {
	f := startWithdrawalFixture(t)
	ctx := newHangTimeoutContext(t)
	testassert.RequireOK(f.client.UserAdd(ctx, "root", "password"))(t)
	testassert.RequireOK(f.client.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(f.client.AuthEnable(ctx))(t)
	waiter, revision := f.newClient("root", "password"), f.backend.machine.Revision()
	result := runAsync(func() error {
		attemptCtx := metadata.AppendToOutgoingContext(ctx, lock.AttemptsKey, uuid.Must(uuid.NewV7()).String())
		_, err := concurrencypb.NewLockClient(waiter.ActiveConnection()).Lock(attemptCtx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: 2})
		return err
	})
	f.waitForRevision(revision + 1)
	root := f.newClient("root", "password")
	testassert.RequireOK(root.UserChangePassword(ctx, "root", "password"))(t)
	testassert.RequireOK(root.Delete(ctx, "lock/1"))(t)
	err := <-result
	time.Sleep(3 * time.Second) // Lets a delayed withdrawal run.
	hasKey := testassert.RequireOK(root.Get(ctx, "lock/2"))(t).Count == 1
	require.Equal(t, err == nil, hasKey, "Lock returned %v", err)
}
