package client_test

import (
	"context"
	"io"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// watchCluster has two members, which answer create and progress requests at revision.
type watchCluster struct {
	*clientv3.Client
	clusterID         atomic.Uint64
	revision          atomic.Int64
	lacksStore        atomic.Bool
	hasSlowStore      atomic.Bool
	confirmsPositions atomic.Bool
	creates           chan *pb.WatchCreateRequest
	// isSilent leaves probes unanswered.
	isSilent     atomic.Bool
	renewalCount atomic.Int64
	// The present watch stream sends responses, and ends with errs.
	responses chan *pb.WatchResponse
	errs      chan error
	t         *testing.T
	// stream is used as clientv3 uses it. The watcher of clientv3 cannot run in a synctest bubble.
	stream    pb.Watch_WatchClient
	received  chan *pb.WatchResponse
	streamErr error
}

func startWatchCluster(t *testing.T, options client.Options) *watchCluster {
	c := &watchCluster{t: t, creates: make(chan *pb.WatchCreateRequest, 16), responses: make(chan *pb.WatchResponse), errs: make(chan error)}
	c.clusterID.Store(1)
	c.revision.Store(10)
	var servers []*grpc.Server
	for index := range uint64(2) {
		servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return c.serveCall(index+1, stream) })))
	}
	c.Client = connectInMemory(t, options, servers)
	return c
}

func (c *watchCluster) serveCall(memberID uint64, stream grpc.ServerStream) error {
	ctx, header := stream.Context(), &pb.ResponseHeader{ClusterId: c.clusterID.Load(), MemberId: memberID, Revision: c.revision.Load()}
	switch method, _ := grpc.Method(ctx); method {
	case pb.Watch_Watch_FullMethodName:
		return c.serveWatch(stream)
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		if c.lacksStore.Load() {
			return rpctypes.ErrGRPCNoLeader
		}
		return c.serveRenewals(stream)
	case pb.Auth_AuthStatus_FullMethodName:
		if c.hasSlowStore.Load() {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(2200 * time.Millisecond):
			}
		}
		if c.lacksStore.Load() || c.isSilent.Load() {
			<-ctx.Done()
			return ctx.Err()
		}
		return stream.SendMsg(&pb.AuthStatusResponse{Header: header})
	case pb.KV_Range_FullMethodName:
		if minRevision, _ := strconv.ParseInt(metadata.ValueFromIncomingContext(ctx, client.MinRevisionKey)[0], 10, 64); minRevision > header.Revision {
			return rpctypes.ErrGRPCTimeout
		}
		return stream.SendMsg(&pb.RangeResponse{Header: header})
	}
	if c.isSilent.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	_ = stream.SetHeader(metadata.Pairs("tailrace-zone-bin", strconv.FormatUint(memberID, 10)))
	return stream.SendMsg(header)
}

// serveRenewals reports the loss of the store at the cluster's second renewal.
func (c *watchCluster) serveRenewals(stream grpc.ServerStream) error {
	for request := new(pb.LeaseKeepAliveRequest); stream.RecvMsg(request) == nil; {
		if c.renewalCount.Add(1) == 2 {
			return rpctypes.ErrGRPCNoLeader
		}
		if !c.isSilent.Load() {
			_ = stream.SendMsg(&pb.LeaseKeepAliveResponse{ID: request.ID})
		}
	}
	return nil
}

func (c *watchCluster) serveWatch(stream grpc.ServerStream) error {
	tracksPositions := c.confirmsPositions.Load() && metadata.ValueFromIncomingContext(stream.Context(), "tailrace-watch-positions") != nil
	if tracksPositions {
		_ = stream.SetHeader(metadata.Pairs("tailrace-watch-positions", "true"))
	}
	requests := make(chan *pb.WatchRequest, 16)
	go func() {
		for request := new(pb.WatchRequest); stream.RecvMsg(request) == nil; request = new(pb.WatchRequest) {
			requests <- request
		}
	}()
	for nextID, maxStartRevision := int64(0), int64(0); ; {
		response := &pb.WatchResponse{WatchId: clientv3.InvalidWatchID}
		select {
		case <-stream.Context().Done():
			return nil
		case err := <-c.errs:
			return err
		case response = <-c.responses:
		case request := <-requests:
			if create := request.GetCreateRequest(); create != nil {
				c.creates <- create
				response.Created, response.WatchId, nextID = true, nextID, nextID+1
				maxStartRevision = max(maxStartRevision, create.StartRevision)
			} else if maxStartRevision > c.revision.Load()+1 && !tracksPositions {
				continue
			}
		}
		response.Header = &pb.ResponseHeader{ClusterId: c.clusterID.Load(), Revision: c.revision.Load()}
		if err := stream.SendMsg(response); err != nil {
			return err
		}
	}
}

func (c *watchCluster) openStream() {
	c.stream, c.received = testassert.RequireOK(pb.NewWatchClient(c.ActiveConnection()).Watch(c.t.Context()))(c.t), make(chan *pb.WatchResponse, 16)
	go func() {
		defer close(c.received)
		response, err := c.stream.Recv()
		for ; err == nil; response, err = c.stream.Recv() {
			c.received <- response
		}
		c.streamErr = err
	}()
}

// startWatch returns the start revision that the member has received.
func (c *watchCluster) startWatch(key string, revision int64) int64 {
	create := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: revision}
	require.NoError(c.t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	require.True(c.t, (<-c.received).Created)
	return (<-c.creates).StartRevision
}

// failStream opens the next stream, and returns the error with which the previous one has ended.
func (c *watchCluster) failStream(err error) error {
	defer c.openStream()
	c.errs <- err
	for response := range c.received {
		require.NotEmpty(c.t, response.Events, "the caller has requested no progress")
	}
	return c.streamErr
}

func newEventResponse(id, revision int64, isFragment bool) *pb.WatchResponse {
	return &pb.WatchResponse{WatchId: id, Fragment: isFragment, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: revision}}}}
}

func TestResumedWatchSkipsOnlyRevisionsThatAreKnownToBeEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		c.startWatch("event", 0)
		c.startWatch("fragment", 10)
		c.startWatch("explicit", 5)
		c.startWatch("idle", 10)
		c.revision.Store(50)
		time.Sleep(6 * time.Second)
		c.revision.Store(60)
		c.startWatch("late", 5)
		c.responses <- newEventResponse(0, 55, false)
		c.responses <- newEventResponse(1, 56, true)
		for range 2 {
			require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
			require.EqualValues(t, 56, c.startWatch("event", 56))
			require.EqualValues(t, 50, c.startWatch("fragment", 10))
			require.EqualValues(t, 50, c.startWatch("explicit", 5))
			require.EqualValues(t, 9, c.startWatch("idle", 9))
			require.EqualValues(t, 50, c.startWatch("idle", 10))
			require.EqualValues(t, 5, c.startWatch("late", 5))
		}
		require.NoError(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}))
		require.EqualValues(t, 60, (<-c.received).Header.Revision)
	})
}

func TestReportOfCompactionIsHiddenAndAdvancesWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		c.startWatch("key", 10)
		c.revision.Store(50)
		c.responses <- &pb.WatchResponse{WatchId: clientv3.InvalidWatchID, CompactRevision: 50}
		synctest.Wait()
		require.Empty(t, c.received)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 50, c.startWatch("key", 10))

		require.NoError(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}))
		<-c.received
		c.responses <- &pb.WatchResponse{WatchId: clientv3.InvalidWatchID, CompactRevision: 50}
		require.Zero(t, (<-c.received).CompactRevision)
	})
}

// The member fails before it reports the compaction. One that lacks the compacted revisions in memory needs this start revision.
func TestIdleWatchResumesRightAfterCompaction(t *testing.T) {
	const compactRevision = 50
	var startRevision int64
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		c.startWatch("key", 10)
		c.revision.Store(compactRevision)
		time.Sleep(time.Second)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		startRevision = c.startWatch("key", 10)
	})
	assert.EqualValues(knownbug.ExpectFailure(t, "7.14"), compactRevision, startRevision)
}

// clientv3 resumes both watches with the same request, but only the first may skip revision 10.
func TestAmbiguousResumptionSkipsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		c.startWatch("key", 0)
		c.revision.Store(50)
		time.Sleep(6 * time.Second)
		c.startWatch("key", 10)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		for range 2 {
			require.EqualValues(t, 10, c.startWatch("key", 10))
		}
	})
}

// clientv3 would resume the first watch with the request of the second, which needs an event at revision 10.
func TestNewWatchFromRevisionOfEarlierCreationSkipsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		c.startWatch("key", 0)
		c.revision.Store(50)
		time.Sleep(6 * time.Second)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 10, c.startWatch("key", 10))
	})
}

// The request from revision 10 may be that of a new watch, which needs the event of that revision.
func TestWatchFromRevisionZeroResumesWithEventsOfItsCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.confirmsPositions.Store(true)
		c.openStream()
		for _, key := range []string{"written", "large", "idle"} {
			c.startWatch(key, 0)
		}
		c.responses <- newEventResponse(0, 10, false)
		synctest.Wait()
		c.revision.Store(0)
		c.responses <- &pb.WatchResponse{WatchId: 1}
		synctest.Wait()
		c.revision.Store(50)
		time.Sleep(6 * time.Second)
		require.Empty(t, c.received)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 50, c.startWatch("idle", 10))
		require.EqualValues(t, 10, c.startWatch("large", 10))
		require.EqualValues(t, 50, c.startWatch("written", 10))
		require.EqualValues(t, 10, (<-c.received).Events[0].Kv.ModRevision)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 50, c.startWatch("written", 11))
		synctest.Wait()
		require.Empty(t, c.received)
	})
}

func TestWatchInAnotherClusterSkipsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{ProbeInterval: time.Minute})
		c.openStream()
		c.startWatch("key", 10)
		c.revision.Store(50)
		time.Sleep(6 * time.Second)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		c.clusterID.Store(2)
		create := &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 10}
		require.NoError(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		<-c.creates
		require.Nil(t, <-c.received)
		require.Equal(t, codes.Unavailable, status.Code(c.streamErr))
		c.openStream()
		require.EqualValues(t, 10, c.startWatch("key", 10))
	})
}

func TestRebalancedWatchResumesAtCurrentRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{Zone: "2"})
		endpoints := c.Endpoints()
		c.SetEndpoints(endpoints[0])
		c.openStream()
		c.startWatch("key", 10)
		c.SetEndpoints(endpoints...)
		for c.stream.Context().Err() == nil {
			require.Less(t, c.revision.Add(1), int64(100))
			time.Sleep(time.Second)
		}
		<-c.received
		c.openStream()
		require.Equal(t, c.revision.Load(), c.startWatch("key", 10))
	})
}

func TestStreamWithFutureWatchSpreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{Zone: "2"})
		endpoints := c.Endpoints()
		c.SetEndpoints(endpoints[0])
		c.confirmsPositions.Store(true)
		c.openStream()
		c.startWatch("key", 1000)
		c.SetEndpoints(endpoints...)
		time.Sleep(time.Minute)
		require.Error(t, c.stream.Context().Err())
	})
}

func TestCallerGetsNoProgressBesideFutureWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.confirmsPositions.Store(true)
		c.openStream()
		c.startWatch("future", 1000)
		c.startWatch("idle", 5)
		require.NoError(t, c.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}))
		synctest.Wait()
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 1000, c.startWatch("future", 1000))
		require.EqualValues(t, 10, c.startWatch("idle", 5))
	})
}

func TestLeaderWatchEndsOnlyIfNoMemberHasStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		require.Equal(t, codes.Unavailable, status.Code(rpctypes.Error(c.failStream(rpctypes.ErrGRPCNoLeader))), "clientv3 resumes after this error")
		c.lacksStore.Store(true)
		require.ErrorIs(t, c.failStream(rpctypes.ErrGRPCNoLeader), rpctypes.ErrGRPCNoLeader)
	})
}

func TestLeaderWatchMovesWhileStoreIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.hasSlowStore.Store(true)
		c.openStream()
		require.Equal(t, codes.Unavailable, status.Code(rpctypes.Error(c.failStream(rpctypes.ErrGRPCNoLeader))))
	})
}

func (c *watchCluster) receiveRenewalError() error {
	_, err := testassert.RequireOK(pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(c.t.Context()))(c.t).Recv()
	return err
}

// clientv3 sends no renewal until it gets the error.
func TestSilentMemberDoesNotDelayRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		synctest.Wait()
		c.lacksStore.Store(true)
		startTime := time.Now()
		require.ErrorIs(t, c.receiveRenewalError(), rpctypes.ErrGRPCNoLeader)
		require.Zero(t, time.Since(startTime))
	})
}

func (c *watchCluster) sendRenewals(count int64) pb.Lease_LeaseKeepAliveClient {
	stream := testassert.RequireOK(pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(c.t.Context()))(c.t)
	for id := range count {
		require.NoError(c.t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		synctest.Wait()
	}
	return stream
}

func TestLeaderRenewalsMoveToMemberWithStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const renewalCount = int64(3)
		stream := startWatchCluster(t, client.Options{}).sendRenewals(renewalCount)
		require.NoError(t, stream.CloseSend())
		startTime := time.Now()
		for id := range renewalCount {
			require.Equal(t, id, testassert.RequireOK(stream.Recv())(t).ID)
		}
		require.Zero(t, time.Since(startTime))
		_, err := stream.Recv()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestSilentMemberDoesNotHideOutageFromRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.isSilent.Store(true)
		startTime := time.Now()
		_, err := c.sendRenewals(2).Recv()
		require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
		require.LessOrEqual(t, time.Since(startTime), client.DefaultProbeInterval)
	})
}

func TestSilentMemberDelaysNoLeaderErrorByOneProbeInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		synctest.Wait()
		c.isSilent.Store(true)
		startTime := time.Now()
		require.ErrorIs(t, c.failStream(rpctypes.ErrGRPCNoLeader), rpctypes.ErrGRPCNoLeader)
		require.LessOrEqual(t, time.Since(startTime), time.Second)
	})
}

func TestStaleReadReachesNewCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		testassert.RequireOK(c.Get(ctx, "key", clientv3.WithSerializable()))(t)
		c.clusterID.Store(2)
		c.revision.Store(1)
		c.SetEndpoints(aliasPrefix + c.Endpoints()[0])
		testassert.RequireOK(c.Get(ctx, "key", clientv3.WithSerializable()))(t)
	})
}

// The member would find the event of revision 10, and so refuse that start after a compaction.
func TestWatchWithEventsOfItsCreationResumesAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.confirmsPositions.Store(true)
		c.openStream()
		c.startWatch("key", 0)
		c.responses <- newEventResponse(0, 10, false)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 11, c.startWatch("key", 10))
		require.EqualValues(t, 10, (<-c.received).Events[0].Kv.ModRevision)
	})
}

func TestFinalProgressIsHiddenAndAdvancesOnlyItsWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.confirmsPositions.Store(true)
		c.openStream()
		c.startWatch("notified", 10)
		c.startWatch("other", 10)
		c.revision.Store(50)
		c.responses <- &pb.WatchResponse{WatchId: 0}
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		require.EqualValues(t, 50, c.startWatch("notified", 10))
		require.EqualValues(t, 10, c.startWatch("other", 10))
	})
}

func TestLongResumptionKeepsPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatchCluster(t, client.Options{})
		c.openStream()
		keys := []string{"a", "b", "c"}
		for _, key := range keys {
			c.startWatch(key, 10)
		}
		c.revision.Store(50)
		time.Sleep(6 * time.Second)
		require.Error(t, c.failStream(rpctypes.ErrGRPCStopped))
		for _, key := range keys {
			require.EqualValues(t, 50, c.startWatch(key, 10), key)
			time.Sleep(6 * time.Second)
		}
	})
}

func TestOldStreamMovesIfAllItsWatchesHavePositions(t *testing.T) {
	for startRevision, isMoveExpected := range map[int64]bool{10: true, 0: false} {
		synctest.Test(t, func(t *testing.T) {
			c := startWatchCluster(t, client.Options{Zone: "2"})
			endpoints := c.Endpoints()
			c.SetEndpoints(endpoints[0])
			c.openStream()
			c.startWatch("key", startRevision)
			time.Sleep(10 * time.Minute)
			c.SetEndpoints(endpoints...)
			time.Sleep(time.Minute)
			require.Equal(t, isMoveExpected, c.stream.Context().Err() != nil, startRevision)
		})
	}
}
