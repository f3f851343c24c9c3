package client_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const (
	probeInterval = 50 * time.Millisecond
	putLatency    = 50 * time.Millisecond
)

// probedMember answers probes and puts. It reports every other call to calls, and holds it until the test ends it.
type probedMember struct {
	id                               uint64
	hasProbe                         bool
	revision                         atomic.Int64
	isSilent, isUnready, isSlow      atomic.Bool
	probeCount, heartbeatStreamCount atomic.Int64
	offersHeartbeats                 atomic.Bool
	// pausedUntil is in Unix nanoseconds.
	pausedUntil atomic.Int64
	calls       chan heldCall
}

type heldCall struct {
	member   *probedMember
	metadata metadata.MD
	result   chan error
	stream   grpc.ServerStream
}

func (m *probedMember) serveCall(_ any, stream grpc.ServerStream) error {
	ctx := stream.Context()
	if delay := time.Until(time.Unix(0, m.pausedUntil.Load())); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	method, _ := grpc.Method(ctx)
	if method == pb.KV_Put_FullMethodName {
		if m.isSlow.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		time.Sleep(putLatency)
		return stream.SendMsg(new(pb.PutResponse))
	}
	if method == pb.Auth_AuthStatus_FullMethodName {
		return stream.SendMsg(new(pb.AuthStatusResponse))
	}
	if method == "/tailrace.Member/Heartbeats" {
		return m.sendHeartbeats(stream)
	}
	if method != "/tailrace.Member/Probe" {
		incoming, _ := metadata.FromIncomingContext(ctx)
		held := heldCall{m, incoming, make(chan error, 1), stream}
		m.calls <- held
		select {
		case err := <-held.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer m.probeCount.Add(1)
	switch {
	case !m.hasProbe:
		return status.Error(codes.Unimplemented, "unknown service")
	case m.isSilent.Load():
		<-ctx.Done()
		return ctx.Err()
	case m.isUnready.Load():
		_ = stream.SetHeader(metadata.Pairs("tailrace-unready", "true"))
	}
	if m.offersHeartbeats.Load() {
		_ = stream.SetHeader(metadata.Pairs("tailrace-heartbeats", "true"))
	}
	_ = stream.SetHeader(metadata.Pairs("tailrace-zone-bin", fmt.Sprint("zone", m.id)))
	return stream.SendMsg(&pb.ResponseHeader{MemberId: m.id, Revision: m.revision.Load()})
}

func (m *probedMember) sendHeartbeats(stream grpc.ServerStream) error {
	m.heartbeatStreamCount.Add(1)
	defer m.heartbeatStreamCount.Add(-1)
	interval := new(durationpb.Duration)
	err := stream.RecvMsg(interval)
	for err == nil {
		select {
		case <-stream.Context().Done():
			return nil
		case <-time.After(interval.AsDuration()):
		}
		if !m.isSilent.Load() && !m.isUnready.Load() {
			err = stream.SendMsg(new(emptypb.Empty))
		}
	}
	return err
}

func startProbedCluster(t *testing.T, hasProbe bool) (conn *grpc.ClientConn, members []*probedMember, calls chan heldCall) {
	return startProbedClusterWithOptions(t, hasProbe, client.Options{ProbeInterval: probeInterval})
}

func startProbedClusterWithOptions(t *testing.T, hasProbe bool, options client.Options) (conn *grpc.ClientConn, members []*probedMember, calls chan heldCall) {
	calls = make(chan heldCall, 16)
	var servers []*grpc.Server
	for id := range uint64(3) {
		member := &probedMember{id: id + 1, hasProbe: hasProbe, calls: calls}
		members, servers = append(members, member), append(servers, grpc.NewServer(grpc.UnknownServiceHandler(member.serveCall)))
	}
	return connectInMemory(t, options, servers).ActiveConnection(), members, calls
}

var faultInjectors = map[string]func(*probedMember){
	"silent":  func(member *probedMember) { member.isSilent.Store(true) },
	"unready": func(member *probedMember) { member.isUnready.Store(true) },
	"lagging": func(member *probedMember) { member.revision.Store(-1) },
}

func TestIdleStreamLeavesUnhealthyMember(t *testing.T) {
	for name, injectFault := range faultInjectors {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, _, calls := startProbedCluster(t, true)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				stream, err := pb.NewWatchClient(conn).Watch(ctx)
				require.NoError(t, err)
				faulty := (<-calls).member
				injectFault(faulty)
				_, err = stream.Recv()
				require.Equal(t, codes.Unavailable, status.Code(err))
				for range 3 {
					_, err = pb.NewWatchClient(conn).Watch(ctx)
					require.NoError(t, err)
					require.NotSame(t, faulty, (<-calls).member)
				}
			})
		})
	}
}

func TestHeartbeatsReplaceProbesAndDelayNoFailover(t *testing.T) {
	for name, injectFault := range faultInjectors {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, _, calls := startProbedCluster(t, true)
				stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
				member := (<-calls).member
				member.offersHeartbeats.Store(true)
				time.Sleep(100*probeInterval + time.Millisecond)
				require.Less(t, member.probeCount.Load(), int64(25), "only the checks of the lag remain")
				require.EqualValues(t, 1, member.heartbeatStreamCount.Load())

				faultTime, maxDelay := time.Now(), 2*probeInterval
				if injectFault(member); name == "lagging" {
					maxDelay = 5 * probeInterval
				}
				_, err := stream.Recv()
				require.Equal(t, codes.Unavailable, status.Code(err))
				require.LessOrEqual(t, time.Since(faultTime), maxDelay)
				time.Sleep(time.Second)
				require.Zero(t, member.heartbeatStreamCount.Load())
			})
		})
	}
}

func TestRecoveredMembersPrecedeUnhealthyMember(t *testing.T) {
	for name, injectFault := range faultInjectors {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, members, calls := startProbedCluster(t, true)
				for index, member := range members {
					// Each member gets a stream and loses it. Only the last one keeps its fault.
					var stream pb.Watch_WatchClient
					for isSelected := false; !isSelected; isSelected = (<-calls).member == member {
						stream = testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
					}
					isLast := index == len(members)-1
					if member.isSilent.Store(!isLast); isLast {
						injectFault(member)
					}
					_, err := stream.Recv()
					require.Equal(t, codes.Unavailable, status.Code(err))
					if !isLast {
						member.isSilent.Store(false)
					}
				}
				for range 6 {
					testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
					require.NotSame(t, members[2], (<-calls).member)
				}
			})
		})
	}
}

func TestStreamStaysWhileNoMemberIsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, members, calls := startProbedCluster(t, true)
		for _, member := range members {
			member.isUnready.Store(true)
		}
		stream, err := pb.NewWatchClient(conn).Watch(t.Context())
		require.NoError(t, err)
		member := (<-calls).member
		require.Eventually(t, func() bool { return member.probeCount.Load() > 10 }, time.Minute, time.Millisecond)
		require.NoError(t, stream.Context().Err())
	})
}

// measureSlowestPut sends a put in each interval, for duration.
func measureSlowestPut(t *testing.T, conn *grpc.ClientConn, interval, duration time.Duration) time.Duration {
	var puts sync.WaitGroup
	latencies := make([]time.Duration, duration/interval)
	for index := range latencies {
		puts.Go(func() {
			startTime := time.Now()
			_, err := pb.NewKVClient(conn).Put(t.Context(), new(pb.PutRequest))
			assert.NoError(t, err)
			latencies[index] = time.Since(startTime)
		})
		time.Sleep(interval)
	}
	puts.Wait()
	return slices.Max(latencies)
}

// The times are those of the fake clock.
func TestPauseCostsCallsOneHedgeAndMovesStreamsOnlyIfLong(t *testing.T) {
	for pause, expectsMove := range map[time.Duration]bool{250 * time.Millisecond: false, time.Second: true} {
		t.Run(pause.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, _, calls := startProbedClusterWithOptions(t, true, client.Options{})
				stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
				member := (<-calls).member
				measureSlowestPut(t, conn, time.Millisecond/2, 20*time.Millisecond)
				member.pausedUntil.Store(time.Now().Add(pause).UnixNano())
				// The member holds more calls than the saved hedges cover. The rest follow once two hedges show that it is silent.
				const hedgeDelay = putLatency*3/2 + 10*time.Millisecond
				require.Less(t, measureSlowestPut(t, conn, time.Millisecond/2, 400*time.Millisecond), hedgeDelay+putLatency*8/5)
				require.Equal(t, expectsMove, stream.Context().Err() != nil)
			})
		})
	}
}

func TestStreamLeavesSlowMemberSoonAfterAFault(t *testing.T) {
	for name, injectFault := range faultInjectors {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, _, calls := startProbedClusterWithOptions(t, true, client.Options{})
				stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
				member := (<-calls).member
				measureSlowestPut(t, conn, time.Millisecond, 20*time.Millisecond)
				member.isSlow.Store(true)
				measureSlowestPut(t, conn, time.Millisecond, 30*time.Millisecond)
				probeCount := member.probeCount.Load()
				time.Sleep(1200 * time.Millisecond)
				require.LessOrEqual(t, member.probeCount.Load(), probeCount+3, "without calls there are no early checks")
				require.NoError(t, stream.Context().Err())
				injectFault(member)
				measureSlowestPut(t, conn, 5*time.Millisecond, 500*time.Millisecond)
				require.Error(t, stream.Context().Err())
			})
		})
	}
}

func startLock(ctx context.Context, conn *grpc.ClientConn) <-chan error {
	result := make(chan error, 1)
	go func() { result <- conn.Invoke(ctx, "/v3lockpb.Lock/Lock", new(emptypb.Empty), new(emptypb.Empty)) }()
	return result
}

func TestLockFailsOverWithIDsOfEarlierAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		startLock(t.Context(), conn)
		first := <-calls
		require.Eventually(t, func() bool { return first.member.probeCount.Load() > 10 }, time.Minute, time.Millisecond)
		first.result <- rpctypes.ErrGRPCStopped
		second := <-calls
		require.NotSame(t, first.member, second.member)
		require.Equal(t, first.metadata[client.RequestIDKey], second.metadata[client.RequestIDKey])
		ids := strings.Split(second.metadata[client.LockAttemptsKey][0], ",")
		require.Len(t, ids, 2)
		require.Equal(t, first.metadata[client.LockAttemptsKey], ids[:1])
	})
}

func TestLockDoesNotFailOverFromPreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, false)
		result := startLock(t.Context(), conn)
		(<-calls).result <- rpctypes.ErrGRPCStopped
		require.ErrorIs(t, <-result, rpctypes.ErrGRPCStopped)
		require.Empty(t, calls)
	})
}
