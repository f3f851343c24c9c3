package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestLeaderLockEndsInOutageBesidePausedMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, members, calls := startProbedCluster(t, true)
		result := startLock(clientv3.WithRequireLeader(t.Context()), conn)
		first := <-calls
		time.Sleep(time.Second)
		for _, member := range members {
			if member.isUnready.Store(true); member != first.member {
				member.pausedUntil.Store(time.Now().Add(time.Hour).UnixNano())
			}
		}
		first.result <- rpctypes.ErrGRPCNoLeader
		time.Sleep(time.Second)
		require.Len(t, result, 1)
		require.ErrorIs(t, <-result, rpctypes.ErrGRPCNoLeader)
	})
}

func TestLockStaysThroughAnOutageThatItsMemberNoticesFirstAndLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, members, calls := startProbedCluster(t, true)
		startLock(t.Context(), conn)
		own := (<-calls).member
		setOthersUnready := func(isUnready bool) {
			for _, member := range members {
				member.isUnready.Store(isUnready || member == own)
			}
		}
		setOthersUnready(false)
		time.Sleep(time.Second)
		setOthersUnready(true)
		time.Sleep(5 * time.Second)
		setOthersUnready(false)
		time.Sleep(time.Second)
		require.Empty(t, calls)
		time.Sleep(2 * time.Second)
		require.Len(t, calls, 1, "the call still leaves a member that is unready alone")
	})
}
