package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// On a slow link, probes wait behind a large response, on whichever member sends it.
func TestWatchStreamOutlastsResponseThatDelaysProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferTime = 100 * probeInterval
		conn, _, calls := startProbedCluster(t, true)
		for range 10 {
			stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
			member := (<-calls).member
			member.isSilent.Store(true)
			select {
			case <-stream.Context().Done():
			case <-time.After(transferTime):
			}
			member.isSilent.Store(false)
			if stream.Context().Err() != nil {
				continue
			}
			time.Sleep(time.Minute)
			member.isSilent.Store(true)
			time.Sleep(3 * probeInterval)
			require.Error(t, stream.Context().Err(), "a later fault moves the stream without delay")
			return
		}
		t.Fatal("no stream stayed for transferTime")
	})
}

// A congested member answers a probe now and then, which starts no new series of faults.
func TestWatchStreamOutlastsResponseThatDelaysMostProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		for range 10 {
			stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
			member := (<-calls).member
			for phase := range 60 {
				member.isSilent.Store(phase%6 != 5)
				select {
				case <-stream.Context().Done():
				case <-time.After(2 * probeInterval):
				}
			}
			if stream.Context().Err() == nil {
				return
			}
		}
		t.Fatal("no stream stayed until its response had arrived")
	})
}

// These streams cannot resume, so each new one would meet the same congestion.
func TestServerStreamOutlastsLateProbesButNotSilence(t *testing.T) {
	for _, streamMethod := range []string{pb.KV_RangeStream_FullMethodName, "/v3electionpb.Election/Observe"} {
		synctest.Test(t, func(t *testing.T) {
			var servers []*grpc.Server
			selected := make(chan *atomic.Int64, 1)
			for index := range uint64(3) {
				probeLatency := new(atomic.Int64)
				servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					if method, _ := grpc.Method(stream.Context()); method == streamMethod {
						selected <- probeLatency
						<-stream.Context().Done()
					}
					waitForDuration(stream.Context(), time.Duration(probeLatency.Load()))
					if err := stream.Context().Err(); err != nil {
						return err
					}
					return stream.SendMsg(&pb.ResponseHeader{ClusterId: 1, MemberId: index + 1})
				})))
			}
			conn := connectInMemory(t, client.Options{ProbeInterval: 200 * time.Millisecond}, servers).ActiveConnection()
			stream := testassert.RequireOK(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, streamMethod))(t)
			probeLatency := <-selected
			probeLatency.Store(int64(4 * time.Second))
			time.Sleep(time.Minute)
			require.NoError(t, stream.Context().Err(), streamMethod)
			probeLatency.Store(int64(time.Hour))
			time.Sleep(11 * time.Second)
			require.Error(t, stream.Context().Err(), streamMethod)
		})
	}
}

func TestServerStreamLeavesUnhealthyMemberWithLateProbes(t *testing.T) {
	for _, fault := range []string{"none", "unready", "lag"} {
		synctest.Test(t, func(t *testing.T) {
			var servers []*grpc.Server
			var selectedID atomic.Uint64
			startTime := time.Now()
			for index := range uint64(3) {
				servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					if method, _ := grpc.Method(stream.Context()); method == pb.KV_RangeStream_FullMethodName {
						selectedID.Store(index + 1)
						<-stream.Context().Done()
					}
					header := &pb.ResponseHeader{ClusterId: 1, MemberId: index + 1, Revision: time.Since(startTime).Milliseconds()}
					if selectedID.Load() != header.MemberId {
						return stream.SendMsg(header)
					}
					waitForDuration(stream.Context(), 2*time.Second)
					if err := stream.Context().Err(); err != nil {
						return err
					}
					switch fault {
					case "unready":
						_ = stream.SetHeader(metadata.Pairs("tailrace-unready", "true"))
					case "lag":
						header.Revision = 0
					}
					return stream.SendMsg(header)
				})))
			}
			conn := connectInMemory(t, client.Options{ProbeInterval: 200 * time.Millisecond}, servers).ActiveConnection()
			stream := testassert.RequireOK(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, pb.KV_RangeStream_FullMethodName))(t)
			time.Sleep(10 * time.Second)
			require.Equal(t, fault == "none", stream.Context().Err() == nil, fault)
		})
	}
}

func TestUnansweredRangeStreamLeavesPausedMemberBeforeDeadline(t *testing.T) {
	for _, hasResponse := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			conn, _, calls := startProbedCluster(t, true)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			stream := testassert.RequireOK(pb.NewKVClient(conn).RangeStream(ctx, new(pb.RangeRequest)))(t)
			call := <-calls
			if hasResponse {
				require.NoError(t, call.stream.SendMsg(new(pb.RangeStreamResponse)))
				testassert.RequireOK(stream.Recv())(t)
			}
			call.member.pausedUntil.Store(time.Now().Add(time.Hour).UnixNano())
			time.Sleep(4 * time.Second)
			require.Equal(t, hasResponse, stream.Context().Err() == nil)
		})
	}
}

// An election without a leader has no first response.
func TestUnansweredObserveOutlastsShortPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		stream := testassert.RequireOK(concurrencypb.NewElectionClient(conn).Observe(ctx, new(concurrencypb.LeaderRequest)))(t)
		(<-calls).member.pausedUntil.Store(time.Now().Add(4 * time.Second).UnixNano())
		time.Sleep(4 * time.Second)
		require.NoError(t, stream.Context().Err())
	})
}
