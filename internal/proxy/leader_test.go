package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

func TestCallsEndWithoutMember(t *testing.T) {
	for _, test := range []struct {
		method         string
		requiresLeader bool
	}{
		{pb.KV_RangeStream_FullMethodName, false},
		{pb.Maintenance_Snapshot_FullMethodName, false},
		{pb.KV_RangeStream_FullMethodName, true},
		{pb.Maintenance_Snapshot_FullMethodName, true},
		{pb.KV_Range_FullMethodName, true},
		{concurrencypb.Lock_Lock_FullMethodName, true},
		{concurrencypb.Election_Observe_FullMethodName, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, members := startNetwork(t, true)
			conn := network.connectThroughProxy(DefaultConfig(), "a")
			for _, member := range members {
				member.Stop()
			}
			synctest.Wait()
			ctx, timeout, expectedErr := t.Context(), defaultCallTimeout, errNoReachableMember
			if test.requiresLeader {
				ctx, timeout, expectedErr = clientv3.WithRequireLeader(ctx), leaderTimeout, rpctypes.ErrGRPCNoLeader
			}
			result := make(chan error, 1)
			go func() { result <- conn.Invoke(ctx, test.method, new(emptypb.Empty), new(emptypb.Empty)) }()
			time.Sleep(timeout - time.Second)
			require.Empty(t, result, test)
			time.Sleep(2 * time.Second)
			require.Len(t, result, 1, test)
			require.ErrorIs(t, <-result, expectedErr, test)
		})
	}
}

func TestWaitingCampaignEndsWithoutMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn, result := network.connectThroughProxy(DefaultConfig(), "a"), make(chan error, 1)
		for _, member := range members {
			member.pauseCalls(time.Hour)
		}
		go func() {
			result <- conn.Invoke(clientv3.WithRequireLeader(t.Context()), concurrencypb.Election_Campaign_FullMethodName, new(emptypb.Empty), new(emptypb.Empty))
		}()
		time.Sleep(2 * leaderTimeout)
		for _, member := range members {
			member.Stop()
		}
		time.Sleep(leaderTimeout - time.Second)
		require.Empty(t, result)
		time.Sleep(2 * time.Second)
		require.Len(t, result, 1)
		require.ErrorIs(t, <-result, rpctypes.ErrGRPCNoLeader)
	})
}
