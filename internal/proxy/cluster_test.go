package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// sendPut returns the ID of the cluster that has acknowledged a put, or 0.
func sendPut(t *testing.T, conn *grpc.ClientConn, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	response, _ := pb.NewKVClient(conn).Put(ctx, new(pb.PutRequest))
	return int(response.GetHeader().GetClusterId())
}

func (m *listedMember) pauseCalls(duration time.Duration) {
	m.pausedUntil.Store(new(time.Now().Add(duration)))
}

func TestOtherClusterGetsNoCallDuringOutage(t *testing.T) {
	for _, hosts := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		synctest.Test(t, func(t *testing.T) {
			network, members := startNetwork(t, true)
			conn := network.connectThroughProxy(DefaultConfig(), hosts...)
			members[0].Stop()
			foreign := network.startMemberAtRevision("a", 2, restoredRevision)
			time.Sleep(settleTime)
			members[1].Stop()
			members[2].Stop()
			require.Zero(t, sendPut(t, conn, 2*time.Minute))
			network.startMember("b", 1)
			sendPuts(t, conn)
			require.Zero(t, foreign.putCount.Load())
		})
	}
}

func TestOtherClusterThatAppearsDuringRestartGetsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.connectThroughProxy(DefaultConfig(), "a", "b", "c")
		for _, member := range members {
			member.Stop()
		}
		network.startMemberAtRevision("a", 2, restoredRevision)
		require.Zero(t, sendPut(t, conn, 15*time.Second))
		network.startMember("b", 1)
		require.Equal(t, 1, sendPut(t, conn, time.Minute))
	})
}

func TestClusterThatCannotBeRestoreGetsNoCallInLongOutage(t *testing.T) {
	for name, revisions := range map[string]struct{ own, other int64 }{
		"never restored":   {10, 5_000_000},
		"restored earlier": {restoredRevision + 1, restoredRevision},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, members := startNetwork(t, true)
				members[1] = network.startMemberAtRevision("b", 1, revisions.own)
				conn := network.connectThroughProxy(DefaultConfig(), "a", "b", "c")
				for _, member := range members {
					member.Stop()
				}
				network.startMemberAtRevision("a", 2, revisions.other)
				require.Zero(t, sendPut(t, conn, 5*time.Minute))
				network.startMember("b", 1)
				require.Equal(t, 1, sendPut(t, conn, time.Minute))
			})
		})
	}
}

func TestFirstCallWaitsForMajorityOfEndpoints(t *testing.T) {
	for _, hasProbe := range probeVariants {
		for expectedClusterID, hosts := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
			synctest.Test(t, func(t *testing.T) {
				network, members := startNetwork(t, hasProbe)
				network.startMember("a", 2)
				members[1].pauseCalls(300 * time.Millisecond)
				members[2].pauseCalls(400 * time.Millisecond)
				require.Equal(t, expectedClusterID, sendPut(t, network.startProxy(DefaultConfig(), hosts...), time.Minute))
			})
		}
	}
}

func TestFirstCallDoesNotWaitForSilentEndpoint(t *testing.T) {
	var clusterID int
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		members[1].pauseCalls(time.Minute)
		conn := network.startProxy(DefaultConfig(), "a", "b")
		clusterID = sendPut(t, conn, 1500*time.Millisecond)
		require.Equal(t, 1, sendPut(t, conn, time.Second), "the wait ends after 2 s")
	})
	assert.Equal(knownbug.ExpectFailure(t, "7.21"), 1, clusterID)
}

func TestCallsFollowRestoreWhileOldMembersAreSilent(t *testing.T) {
	for _, hosts := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		synctest.Test(t, func(t *testing.T) {
			network, members := startNetwork(t, true)
			conn := network.connectThroughProxy(DefaultConfig(), hosts...)
			members[0].Stop()
			members[1].pauseCalls(time.Minute)
			members[2].pauseCalls(time.Minute)
			network.startMemberAtRevision("a", 2, restoredRevision)
			time.Sleep(30 * time.Second)
			require.Equal(t, 2, sendPut(t, conn, time.Second))
			time.Sleep(35 * time.Second)
			require.Equal(t, 1, sendPut(t, conn, time.Second))
		})
	}
}
