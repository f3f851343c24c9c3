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
