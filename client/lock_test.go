package client_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/lock"
)

// The proxy passes on the list of a caller that uses this package too. Members read one value, whose last ID is that of the put.
func TestLockContinuesInheritedAttemptList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		startLock(metadata.AppendToOutgoingContext(t.Context(), client.LockAttemptsKey, "first,second"), conn)
		first := <-calls
		require.Equal(t, []string{"first,second"}, first.metadata[client.LockAttemptsKey])
		first.result <- rpctypes.ErrGRPCStopped
		values := (<-calls).metadata[client.LockAttemptsKey]
		require.Len(t, values, 1)
		ids := strings.Split(values[0], ",")
		require.Len(t, ids, 3)
		require.Equal(t, []string{"first", "second"}, ids[:2])
	})
}

func TestOnlyTheAuthorOfAResentAttemptMakesTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		result := startLock(metadata.AppendToOutgoingContext(t.Context(), client.LockAttemptsKey, "inherited"), conn)
		(<-calls).result <- lock.ErrAttemptResent
		synctest.Wait()
		require.Len(t, result, 1)
		require.ErrorIs(t, <-result, lock.ErrAttemptResent)

		startLock(t.Context(), conn)
		(<-calls).result <- lock.ErrAttemptResent
		require.Len(t, strings.Split((<-calls).metadata[client.LockAttemptsKey][0], ","), 2)
	})
}

func TestLockSurvivesRepeatedShortFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		result := startLock(t.Context(), conn)
		member := (<-calls).member
		for range 40 {
			member.isSilent.Store(true)
			time.Sleep(450 * time.Millisecond)
			member.isSilent.Store(false)
			time.Sleep(2 * time.Second)
			require.Empty(t, result)
			if len(calls) > 0 {
				member = (<-calls).member
			}
		}
		member.isSilent.Store(true)
		time.Sleep(2 * time.Second)
		require.Len(t, calls, 1, "the call still leaves a member with a longer fault")
	})
}
