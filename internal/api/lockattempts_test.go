package api

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func (f lockFixture) newAttemptID() string {
	return newRequestID(max(time.Now().UnixMilli(), f.server.state.LogTime()))
}

func withAttempts(ctx context.Context, ids ...string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, lock.AttemptsKey, strings.Join(ids, ","))
}

// newAttemptPut is the put of an attempt with lease 2 on another member.
func newAttemptPut(id string) command.Command {
	return command.Command{RequestID: id, Put: &pb.PutRequest{Key: []byte("lock/2"), Lease: 2, PrevKv: true}}
}

func TestAbandonedAttemptCannotCreateKeyAfterUnlock(t *testing.T) {
	for name, start := range map[string]func(*testing.T) lockFixture{"withdrawals": startWithdrawalFixture, "no withdrawals": startLockFixture} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			f.unlockKey("lock/1")
			abandonedID := f.newAttemptID()
			require.NoError(t, <-f.startLock(withAttempts(t.Context(), abandonedID, f.newAttemptID()), 2))
			f.unlockKey("lock/2")
			testassert.RequireOK(f.backend.applyCommands(newAttemptPut(abandonedID)))(t)
			require.Zero(t, f.countKeys("lock/2"))
		})
	}
}

func TestFailedAttemptAlsoWithdrawsPutOfKilledMember(t *testing.T) {
	f := startWithdrawalFixture(t)
	abandonedID := f.newAttemptID()
	testassert.RequireOK(f.backend.applyCommands(newAttemptPut(abandonedID)))(t)
	revision := f.backend.machine.Revision()
	ctx, cancel := context.WithCancel(t.Context())
	f.startLock(withAttempts(ctx, abandonedID, f.newAttemptID()), 2)
	f.waitForRevision(revision + 1)
	cancel()
	waitUntil(t, func() bool { return f.countKeys("lock/2") == 0 })
}

func TestAbandonedAttemptKeepsKeyAndOrderOfItsSuccessor(t *testing.T) {
	f := startWithdrawalFixture(t)
	abandonedID, revision := f.newAttemptID(), f.backend.machine.Revision()
	ctx, abandon := context.WithCancel(t.Context())
	abandoned := f.startLock(withAttempts(ctx, abandonedID), 2)
	f.waitForRevision(revision + 1)
	later := f.startLock(t.Context(), 3)
	f.waitForRevision(revision + 2)
	successor := f.startLock(withAttempts(t.Context(), abandonedID, f.newAttemptID()), 2)
	f.waitForRevision(revision + 3)
	abandon()
	require.Error(t, <-abandoned)
	f.unlockKey("lock/1")
	require.NoError(t, <-successor)
	require.EqualValues(t, 1, f.countKeys("lock/2"))
	require.Empty(t, later)
}

func TestInvalidLockAttemptsAreRefused(t *testing.T) {
	f := startWithdrawalFixture(t)
	id, tooMany := f.newAttemptID(), make([]string, 17)
	for index := range tooMany {
		tooMany[index] = f.newAttemptID()
	}
	for _, ids := range [][]string{{"text"}, {id, id}, {"{" + id + "}", id}, {id, ""}, tooMany} {
		require.Equal(t, codes.InvalidArgument, status.Code(<-f.startLock(withAttempts(t.Context(), ids...), 2)), "%q", ids)
	}
}
