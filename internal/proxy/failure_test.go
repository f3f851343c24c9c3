package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestCompactWaitsForProgressOfIdleWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.startWatch()
		startTime, result := time.Now(), make(chan error, 1)
		go func() {
			_, err := pb.NewKVClient(f.conn).Compact(t.Context(), &pb.CompactionRequest{Revision: 20})
			result <- err
		}()
		for _, revision := range []int64{19, 20} {
			f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetProgressRequest() != nil })
			synctest.Wait()
			require.Empty(t, result)
			f.respond(revision, &pb.WatchResponse{WatchId: streamWatchID})
		}
		require.Equal(t, codes.Unimplemented, status.Code(<-result))
		require.Equal(t, progressRetryDelay, time.Since(startTime))
		f.failMember()
		require.EqualValues(t, 20, f.acceptWatch(20).StartRevision)
	})
}

func TestCompactedOverlapIsDroppedForAllWatchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.startWatch()
		f.startWatch()
		f.failMember()
		f.respond(0, &pb.WatchResponse{WatchId: f.acceptWatch(20).WatchId, Canceled: true, CompactRevision: startRevision + 1})
		f.upstream = <-f.streams
		for range 2 {
			require.EqualValues(t, startRevision+1, f.acceptWatch(20).StartRevision)
		}
	})
}

func TestWatchFromCompactedRevisionIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.requestWatch(&pb.WatchCreateRequest{StartRevision: 2})
		f.respond(0, &pb.WatchResponse{WatchId: f.acceptWatch(startRevision).WatchId, Canceled: true, CompactRevision: 5})
		require.True(t, f.receiveResponse().Created)
		require.EqualValues(t, 5, f.receiveResponse().CompactRevision)
	})
}

// gRPC reports a stream that a stopping member ends within a message as Internal.
func TestWatchResumesAfterAnyEndOfItsMember(t *testing.T) {
	for _, code := range []codes.Code{codes.Internal, codes.Canceled, codes.OK} {
		t.Run(code.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startWatchFixture(t)
				f.startWatch()
				f.errs <- status.Error(code, "unexpected EOF")
				time.Sleep(time.Second)
				require.Len(t, f.streams, 1)
			})
		})
	}
}

func TestStreamsAndLoginsEndWithoutMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.connectThroughProxy(DefaultConfig(), "a")
		for _, member := range members {
			member.Stop()
		}
		watch := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
		renewals := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseKeepAlive(t.Context()))(t)
		results := make(chan error, 3)
		go func() { results <- watch.RecvMsg(new(pb.WatchResponse)) }()
		go func() { results <- renewals.RecvMsg(new(pb.LeaseKeepAliveResponse)) }()
		go func() {
			_, err := pb.NewAuthClient(conn).Authenticate(t.Context(), new(pb.AuthenticateRequest))
			results <- err
		}()
		time.Sleep(leaderTimeout + time.Second)
		require.Len(t, results, 2)
		time.Sleep(defaultCallTimeout - leaderTimeout)
		require.Len(t, results, 3)
		for range 3 {
			// clientv3 ends its watches after an error that rpctypes knows.
			require.Equal(t, codes.Unavailable, status.Code(rpctypes.Error(<-results)))
		}
	})
}

func TestRenewalEndsIfEveryMemberTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		caller := testassert.RequireOK(pb.NewLeaseClient(dial()).LeaseKeepAlive(t.Context()))(t)
		require.NoError(t, caller.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		for startTime := time.Now(); time.Since(startTime) < defaultCallTimeout; member.errs <- rpctypes.ErrGRPCTimeout {
			<-member.streams
			time.Sleep(7 * time.Second)
		}
		time.Sleep(time.Second)
		require.Empty(t, member.streams)
		_, err := caller.Recv()
		require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
	})
}

// The unsent responses would hold the memory that a member grants to all callers of the proxy together.
func TestCallerThatDoesNotReadReleasesItsMemberStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		id, startTime := f.startWatch(), time.Now()
		for index := range int64(20) {
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: startRevision + 1 + index, Value: make([]byte, 1<<20)}}
			f.respond(event.Kv.ModRevision, &pb.WatchResponse{WatchId: id, Events: []*mvccpb.Event{event}})
		}
		f.respond(1000, &pb.WatchResponse{WatchId: streamWatchID})
		require.Equal(t, id, f.receiveCancellation())
		require.Less(t, time.Since(startTime), 2*time.Second)
		revisions := make(chan int64, 100)
		go func() {
			for response, err := f.caller.Recv(); err == nil; response, err = f.caller.Recv() {
				revisions <- response.Events[0].Kv.ModRevision
			}
		}()
		resumed := f.acceptWatch(1000)
		require.Less(t, resumed.StartRevision, int64(startRevision+6))
		f.sendEvents(resumed.WatchId, false, resumed.StartRevision)
		for expected := int64(startRevision + 1); expected <= resumed.StartRevision; expected++ {
			require.Equal(t, expected, <-revisions)
		}
	})
}

func (f *watchFixture) receiveCancellation() (upstreamID int64) {
	return f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetCancelRequest() != nil }).GetCancelRequest().WatchId
}

// stallCaller sends eventCount events of 16 KiB, which the caller leaves unread for 3 s.
func (f *watchFixture) stallCaller(eventCount int64) {
	id := f.startWatch()
	go func() {
		for index := range eventCount {
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: startRevision + 1 + index, Value: make([]byte, 16<<10)}}
			_ = f.upstream.SendMsg(&pb.WatchResponse{WatchId: id, Events: []*mvccpb.Event{event}})
		}
	}()
	time.Sleep(3 * time.Second)
}

// On another stream, the watches could not resume after a compaction.
func TestCallerWithSmallBacklogKeepsItsMemberStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventCount = int64(50)
		f := startWatchFixture(t)
		f.stallCaller(eventCount)
		require.NoError(t, f.upstream.Context().Err())
		for index := range eventCount {
			require.Equal(t, []int64{startRevision + 1 + index}, f.receiveRevisions())
		}
	})
}

// These events take under 500 KiB when encoded, and over 4 MiB when decoded.
func TestBacklogLimitCountsDecodedSizeOfSmallEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		id := f.startWatch()
		go func() {
			for index := range int64(15_000) {
				event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: startRevision + 1 + index, Value: make([]byte, 16)}}
				_ = f.upstream.SendMsg(&pb.WatchResponse{WatchId: id, Events: []*mvccpb.Event{event}})
			}
		}()
		startTime := time.Now()
		require.Equal(t, id, f.receiveCancellation())
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

func TestIdleWatchOfCallerWithLargeBacklogSurvivesCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventCount, compactRevision = 200, int64(startRevision + 200)
		f := startWatchFixture(t)
		idleID := f.startWatch()
		f.stallCaller(eventCount)
		require.NoError(t, f.upstream.Context().Err())
		canceled := make(chan *pb.WatchResponse)
		go func() {
			response, _ := f.caller.Recv()
			for len(response.GetEvents()) > 0 {
				response, _ = f.caller.Recv()
			}
			canceled <- response
		}()
		f.respond(0, &pb.WatchResponse{WatchId: f.acceptWatch(compactRevision).WatchId, Canceled: true, CompactRevision: compactRevision})
		require.Equal(t, compactRevision, (<-canceled).GetCompactRevision())
		f.sendEvents(idleID, false, compactRevision+1)
		require.Equal(t, []int64{compactRevision + 1}, f.receiveRevisions())
	})
}

// A member answers no progress request while a watch starts in the future, so the other watches would not advance.
func TestFutureWatchStartsAtCurrentRevisionOnMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.requestWatch(&pb.WatchCreateRequest{StartRevision: 1000})
		f.acceptWatch(startRevision)
		require.True(t, f.receiveResponse().Created)
		require.EqualValues(t, startRevision, f.acceptWatch(startRevision).StartRevision)
		require.NoError(t, f.caller.Send(progressRequest))
		f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetProgressRequest() != nil })
		f.respond(50, &pb.WatchResponse{WatchId: streamWatchID})
		f.failMember()
		resumed := f.acceptWatch(60)
		require.EqualValues(t, 50, resumed.StartRevision)
		f.respond(0, &pb.WatchResponse{WatchId: resumed.WatchId, Canceled: true, CompactRevision: 55})
		f.upstream = <-f.streams
		resumed = f.acceptWatch(60)
		require.EqualValues(t, 55, resumed.StartRevision)
		f.sendEvents(resumed.WatchId, false, 999, 1000)
		require.Equal(t, []int64{1000}, f.receiveRevisions())
	})
}

func TestProgressDuringRestartOfFutureWatchSkipsNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.requestWatch(&pb.WatchCreateRequest{StartRevision: 15})
		f.sendEvents(f.acceptWatch(startRevision).WatchId, false, 15)
		f.respond(20, &pb.WatchResponse{WatchId: streamWatchID})
		f.sendEvents(f.acceptWatch(21).WatchId, false, 15, 21)
		require.True(t, f.receiveResponse().Created)
		require.Equal(t, []int64{15, 21}, f.receiveRevisions())
	})
}
