package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
)

const streamCount = 300

// startWatchStreams opens streams that resume as those of clientv3 do, while the first member is out of
// service, and then lets it return. countStreams waits for delay, and returns the streams that each member has received since.
func startWatchStreams(t *testing.T, zone string, downtime time.Duration) (countStreams func(delay time.Duration) [3]int) {
	conn, members, calls := startProbedClusterWithOptions(t, true, client.Options{Zone: zone})
	members[0].isUnready.Store(true)
	countStreams = func(delay time.Duration) (counts [3]int) {
		for timeout := time.After(delay); ; {
			select {
			case call := <-calls:
				counts[call.member.id-1]++
			case <-timeout:
				return counts
			}
		}
	}
	// The client probes only members with streams, and up to 16 share one.
	ctx, cancel := context.WithCancel(t.Context())
	for range 16 * len(members) {
		go keepWatching(ctx, conn)
	}
	countStreams(3 * time.Second)
	cancel()
	for range streamCount {
		go keepWatching(t.Context(), conn)
	}
	require.Zero(t, countStreams(downtime)[0])
	members[0].isUnready.Store(false)
	return countStreams
}

func keepWatching(ctx context.Context, conn *grpc.ClientConn) {
	for err := status.Error(codes.Unavailable, ""); status.Code(err) == codes.Unavailable && ctx.Err() == nil; {
		var stream pb.Watch_WatchClient
		if stream, err = pb.NewWatchClient(conn).Watch(ctx); err == nil {
			_, err = stream.Recv()
		}
	}
}

func TestWatchStreamsSpreadOntoReturnedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countStreams := startWatchStreams(t, "", 5*time.Second)
		early, late := countStreams(8*time.Second), countStreams(time.Minute)
		// Both bounds are six standard deviations from the mean.
		require.InDelta(t, streamCount/3, early[0]+late[0], streamCount/6)
		require.Less(t, early[0], streamCount/7, "streams return gradually")
		require.Zero(t, early[1]+early[2]+late[1]+late[2])
		require.Zero(t, countStreams(2*time.Minute))
	})
}

func TestWatchStreamsReturnToOwnZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, [3]int{streamCount, 0, 0}, startWatchStreams(t, "zone1", 5*time.Second)(time.Minute))
	})
}

func TestWatchStreamStaysIfItsRevisionMayBeCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, startWatchStreams(t, "", 4*time.Minute)(time.Minute))
	})
}

func TestFewStreamsShareOneMemberAndMoveTogether(t *testing.T) {
	const packedCount = 14
	synctest.Test(t, func(t *testing.T) {
		conn, members, calls := startProbedClusterWithOptions(t, true, client.Options{})
		receiveStreams := func(maxWait time.Duration) *probedMember {
			time.Sleep(maxWait)
			require.Len(t, calls, packedCount)
			first := (<-calls).member
			for range packedCount - 1 {
				require.Same(t, first, (<-calls).member)
			}
			return first
		}
		for range packedCount {
			go keepWatching(t.Context(), conn)
		}
		first := receiveStreams(time.Second)
		time.Sleep(time.Minute)
		var probeCount int64
		for _, member := range members {
			probeCount += member.probeCount.Load()
		}
		require.Less(t, probeCount, int64(90), "one member gets a probe a second, and the others one in five")

		for range 10 {
			first.isSilent.Store(true)
			second := receiveStreams(3 * time.Second)
			require.NotSame(t, first, second)
			first.isSilent.Store(false)
			if time.Sleep(time.Minute); len(calls) > 0 {
				second = receiveStreams(0)
			}
			first = second
		}
	})
}

func TestStreamLeavesTheMemberThatHasEndedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedClusterWithOptions(t, true, client.Options{})
		go keepWatching(t.Context(), conn)
		first := <-calls
		go keepWatching(t.Context(), conn)
		second := <-calls
		require.Same(t, first.member, second.member)
		second.result <- status.Error(codes.Unavailable, "no memory")
		require.NotSame(t, first.member, (<-calls).member)
	})
}
