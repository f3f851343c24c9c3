package proxy

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// startRevision is the fake member's revision when the proxy starts.
const startRevision = 10

// fakeMember hands each stream to the test, and fails it when the test asks.
type fakeMember struct {
	pb.UnimplementedAuthServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	t       *testing.T
	streams chan grpc.ServerStream
	errs    chan error
}

func (*fakeMember) AuthStatus(context.Context, *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	return &pb.AuthStatusResponse{Header: &pb.ResponseHeader{Revision: startRevision}}, nil
}

func (m *fakeMember) Watch(stream pb.Watch_WatchServer) error { return m.serveStream(stream) }

func (m *fakeMember) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	return m.serveStream(stream)
}

func (m *fakeMember) serveStream(stream grpc.ServerStream) error {
	m.streams <- stream
	select {
	case err := <-m.errs:
		return err
	case <-stream.Context().Done():
		return nil
	}
}

func newDialer(listener *bufconn.Listener) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
}

// startProxy uses in-memory connections, so that it can run in a synctest bubble.
func startProxy(t *testing.T) (member *fakeMember, dial func() *grpc.ClientConn) {
	member = &fakeMember{t: t, streams: make(chan grpc.ServerStream, 8), errs: make(chan error)}
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	pb.RegisterAuthServer(server, member)
	pb.RegisterWatchServer(server, member)
	pb.RegisterKVServer(server, &streamingKV{reservations: make(chan struct{}, maxStreamedReads)})
	pb.RegisterLeaseServer(server, member)
	concurrencypb.RegisterElectionServer(server, fakeElection{member: member})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	config, result := DefaultConfig(), make(chan error)
	config.Endpoints = []string{"member.invalid:1"}
	callerListener := bufconn.Listen(1 << 20)
	listen := func(url string) (port, error) { return port{callerListener, url}, nil } //nolint:unparam // It replaces openPort.
	go func() { result <- runOnNetwork(t.Context(), config, listen, newDialer(listener)) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return member, func() *grpc.ClientConn {
		conn := testassert.RequireOK(grpc.NewClient("passthrough:///proxy", newDialer(callerListener), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true))))(t)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

// watchFixture is one stream of a caller, with the proxy's present stream to the member.
type watchFixture struct {
	*fakeMember
	conn     *grpc.ClientConn
	caller   pb.Watch_WatchClient
	upstream grpc.ServerStream
}

func startWatchFixture(t *testing.T) *watchFixture {
	member, dial := startProxy(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	conn := dial()
	caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(ctx))(t)
	return &watchFixture{member, conn, caller, <-member.streams}
}

func (f *watchFixture) requestWatch(create *pb.WatchCreateRequest) {
	require.NoError(f.t, f.caller.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
}

func (f *watchFixture) receiveUpstream(isExpected func(*pb.WatchRequest) bool) *pb.WatchRequest {
	for {
		request := new(pb.WatchRequest)
		require.NoError(f.t, f.upstream.RecvMsg(request))
		if isExpected(request) {
			return request
		}
	}
}

// acceptWatch answers the next create request at revision.
func (f *watchFixture) acceptWatch(revision int64) *pb.WatchCreateRequest {
	create := f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetCreateRequest() != nil }).GetCreateRequest()
	f.respond(revision, &pb.WatchResponse{WatchId: create.WatchId, Created: true})
	return create
}

func (f *watchFixture) respond(revision int64, response *pb.WatchResponse) {
	response.Header = &pb.ResponseHeader{Revision: revision}
	require.NoError(f.t, f.upstream.SendMsg(response))
}

func (f *watchFixture) sendEvents(id int64, isFragment bool, revisions ...int64) {
	response := &pb.WatchResponse{WatchId: id, Fragment: isFragment}
	for _, revision := range revisions {
		response.Events = append(response.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision}})
	}
	f.respond(revisions[len(revisions)-1], response)
}

func (f *watchFixture) failMember() {
	f.errs <- rpctypes.ErrGRPCStopped
	f.upstream = <-f.streams
}

func (f *watchFixture) receiveResponse() *pb.WatchResponse {
	return testassert.RequireOK(f.caller.Recv())(f.t)
}

func (f *watchFixture) receiveRevisions() (revisions []int64) {
	for _, event := range f.receiveResponse().Events {
		revisions = append(revisions, event.Kv.ModRevision)
	}
	return revisions
}

func (f *watchFixture) startWatch() (upstreamID int64) {
	f.requestWatch(&pb.WatchCreateRequest{Fragment: true})
	upstreamID = f.acceptWatch(startRevision).WatchId
	require.True(f.t, f.receiveResponse().Created)
	return upstreamID
}

func TestFailureWithinFragmentsRepeatsNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		id := f.startWatch()
		f.sendEvents(id, false, 11)
		f.sendEvents(id, true, 12)
		f.failMember()
		require.EqualValues(t, 11, f.acceptWatch(12).StartRevision)
		f.sendEvents(id, true, 11, 12)
		f.sendEvents(id, false, 12, 13)
		for _, expected := range [][]int64{{11}, {12}, {12, 13}} {
			require.Equal(t, expected, f.receiveRevisions())
		}
	})
}

func TestLaggingMemberReplaysNothingThatWasSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.requestWatch(&pb.WatchCreateRequest{})
		id := f.acceptWatch(startRevision - 2).WatchId
		require.EqualValues(t, startRevision, f.receiveResponse().Header.Revision)
		require.NoError(t, f.caller.Send(progressRequest))
		for _, revision := range []int64{startRevision - 1, startRevision} {
			f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetProgressRequest() != nil })
			f.respond(revision, &pb.WatchResponse{WatchId: streamWatchID})
		}
		require.EqualValues(t, startRevision, f.receiveResponse().Header.Revision)
		f.sendEvents(id, false, startRevision, startRevision+1)
		require.Equal(t, []int64{startRevision + 1}, f.receiveRevisions())
	})
}

func TestIdleWatchResumesAtProgressAndIsCompactedOnlyAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		id := f.startWatch()
		f.respond(50, &pb.WatchResponse{WatchId: streamWatchID})
		f.failMember()
		require.EqualValues(t, 50, f.acceptWatch(60).StartRevision)
		f.respond(0, &pb.WatchResponse{WatchId: id, Canceled: true, CompactRevision: 51})
		f.upstream = <-f.streams
		require.EqualValues(t, 51, f.acceptWatch(60).StartRevision)
		f.respond(0, &pb.WatchResponse{WatchId: id, Canceled: true, CompactRevision: 52})
		_, err := f.caller.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err), "the stream ends, as it would with its member")
		require.ErrorContains(t, err, "compacted at 52")
	})
}

func TestUnansweredRequestsKeepOrderAndIDsAcrossFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.requestWatch(&pb.WatchCreateRequest{WatchId: 1})
		f.requestWatch(&pb.WatchCreateRequest{WatchId: 1})
		f.requestWatch(&pb.WatchCreateRequest{})
		f.requestWatch(&pb.WatchCreateRequest{})
		require.NoError(t, f.caller.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}}))
		f.receiveUpstream(func(*pb.WatchRequest) bool { return true })
		f.failMember()
		for range 4 {
			f.acceptWatch(startRevision)
		}
		type answer struct {
			id                    int64
			isCreated, isCanceled bool
		}
		for _, expected := range []answer{{1, true, false}, {streamWatchID, true, true}, {0, true, false}, {2, true, false}, {1, false, true}} {
			response := f.receiveResponse()
			require.Equal(t, expected, answer{response.WatchId, response.Created, response.Canceled})
		}
	})
}

func TestRefusedResumptionEndsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		f.startWatch()
		f.failMember()
		f.respond(startRevision, &pb.WatchResponse{WatchId: streamWatchID, Created: true, Canceled: true})
		_, err := f.caller.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}

func TestUnansweredRenewalsAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		caller := testassert.RequireOK(pb.NewLeaseClient(dial()).LeaseKeepAlive(t.Context()))(t)
		for id := range int64(3) {
			require.NoError(t, caller.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		}
		require.NoError(t, caller.CloseSend())
		for id := range int64(3) {
			upstream, request := <-member.streams, new(pb.LeaseKeepAliveRequest)
			require.NoError(t, upstream.RecvMsg(request))
			require.NoError(t, upstream.SendMsg(&pb.LeaseKeepAliveResponse{ID: request.ID}))
			require.Equal(t, id, testassert.RequireOK(caller.Recv())(t).ID)
			if id < 2 {
				member.errs <- rpctypes.ErrGRPCTimeout
			}
		}
		_, err := caller.Recv()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestMembersCanTellConnectionsApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		getNumber := func(conn *grpc.ClientConn) []string {
			testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
			return metadata.ValueFromIncomingContext((<-member.streams).Context(), callerKey)
		}
		first := dial()
		require.Equal(t, getNumber(first), getNumber(first))
		require.NotEqual(t, getNumber(first), getNumber(dial()))
	})
}

func TestNewWatchIgnoresTheRevisionOfAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		conn := dial()
		// The first stream shows the proxy a high revision of the old cluster.
		for _, header := range []*pb.ResponseHeader{{ClusterId: 1, Revision: 1000}, {ClusterId: 2, Revision: 2}} {
			caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context()))(t)
			f := &watchFixture{member, conn, caller, <-member.streams}
			f.requestWatch(&pb.WatchCreateRequest{})
			id := f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetCreateRequest() != nil }).GetCreateRequest().WatchId
			require.NoError(t, f.upstream.SendMsg(&pb.WatchResponse{Header: header, WatchId: id, Created: true}))
			require.Equal(t, header.Revision, f.receiveResponse().Header.Revision)
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: header.Revision + 1}}
			require.NoError(t, f.upstream.SendMsg(&pb.WatchResponse{Header: header, WatchId: id, Events: []*mvccpb.Event{event}}))
			require.Equal(t, []int64{header.Revision + 1}, f.receiveRevisions())
		}
	})
}
