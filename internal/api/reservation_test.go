package api

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func newHangTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func discardResponses[Response any](stream grpc.ServerStreamingClient[Response], err error) error {
	for err == nil {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func TestConcurrentSortedStreamsAllEnd(t *testing.T) {
	f, ctx := startFixture(t), newHangTimeoutContext(t)
	kv, openGate := pb.NewKVClient(f.dial()), f.backend.closeGate(t)
	var calls errgroup.Group
	for range 200 {
		calls.Go(func() error {
			return discardResponses(kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), SortTarget: pb.RangeRequest_MOD}))
		})
	}
	f.backend.waitUntilBlocked(t, 200)
	openGate()
	require.NoError(t, calls.Wait())
}

func TestStreamsHoldNoResponseMemoryBeforeTheyRead(t *testing.T) {
	f := startFixture(t)
	conn := f.dial()
	f.backend.closeGate(t)
	testassert.RequireOK(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, pb.KV_RangeStream_FullMethodName))(t)
	testassert.RequireOK(pb.NewKVClient(conn).RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("key")}))(t)
	testassert.RequireOK(pb.NewMaintenanceClient(conn).Snapshot(t.Context(), &pb.SnapshotRequest{}))(t)
	f.backend.waitUntilBlocked(t, 2)
	require.Zero(t, f.listener.budget.GetStatistics().ResponseBytes)
}

func TestConcurrentAndCanceledCallsEndAndReleaseTheirMemory(t *testing.T) {
	f := startFixture(t)
	request := putLargeRange(t, f)
	sorted := proto.CloneOf(request)
	sorted.SortTarget = pb.RangeRequest_MOD
	// Each method gets these bytes. Most decode them as a request for a key or a name, and the others refuse them.
	requests := []*pb.RangeRequest{{}, {Key: []byte("name")}, request, sorted}
	services := []*grpc.ServiceDesc{
		&pb.KV_ServiceDesc, &pb.Watch_ServiceDesc, &pb.Lease_ServiceDesc, &pb.Cluster_ServiceDesc, &pb.Maintenance_ServiceDesc, &pb.Auth_ServiceDesc,
		&concurrencypb.Lock_ServiceDesc, &concurrencypb.Election_ServiceDesc, &adminpb.Admin_ServiceDesc, &adminpb.Operator_ServiceDesc, &grpc_health_v1.Health_ServiceDesc,
	}
	var methods []string
	for _, service := range services {
		for _, method := range service.Methods {
			methods = append(methods, "/"+service.ServiceName+"/"+method.MethodName)
		}
		for _, stream := range service.Streams {
			methods = append(methods, "/"+service.ServiceName+"/"+stream.StreamName)
		}
	}
	random, connections := rand.New(rand.NewPCG(1, 0)), []*grpc.ClientConn{f.dial(), f.dial()}
	var calls errgroup.Group
	for range 12 {
		for _, method := range methods {
			for _, sent := range requests {
				if method == pb.KV_DeleteRange_FullMethodName && len(sent.RangeEnd) > 0 {
					continue
				}
				conn, timeout := connections[random.IntN(2)], time.Duration(random.IntN(2000))*time.Millisecond
				calls.Go(func() error {
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					defer time.AfterFunc(timeout, cancel).Stop()
					stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
					if err == nil {
						_ = stream.SendMsg(sent) // Recv returns its error.
					}
					return discardResponses(&grpc.GenericClientStream[pb.RangeRequest, emptypb.Empty]{ClientStream: stream}, err)
				})
			}
		}
	}
	require.Error(t, calls.Wait())
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		statistics := f.listener.budget.GetStatistics()
		assert.Zero(t, [3]int64{statistics.RequestBytes, statistics.StreamBytes, statistics.ResponseBytes})
	}, testTimeout, pollInterval)
	testassert.RequireOK(pb.NewKVClient(connections[0]).Range(newHangTimeoutContext(t), request))(t)
}

func TestStreamedReadsLeaveMemoryToOtherReads(t *testing.T) {
	clients := budget.NewClients(testLimits)
	newContext := func(parent context.Context) context.Context {
		return budget.WithClient(parent, clients.Admit(netip.Addr{}, func() {}))
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // A reservation now fails instead of waiting.
	var startStream func() error
	startStream = func() error {
		isAdmitted := false
		err := runChunkedRead(newContext(ended), chunkBytes, func() error {
			isAdmitted = true
			return startStream()
		})
		if !isAdmitted {
			return runRead(newContext(ended), func(int64) error { return nil })
		}
		return err
	}
	require.NoError(t, startStream())
}

func TestLargeReadsLeaveMemoryToSmallOnes(t *testing.T) {
	limits := budget.Unlimited
	limits.ResponseBytes = 256 << 20
	clients := budget.NewClients(limits)
	// A read keeps its reservation until its context ends, but fails instead of waiting for one.
	readBytes := func(size int64) error {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		defer time.AfterFunc(time.Second, cancel).Stop()
		return runRead(budget.WithClient(ctx, clients.Admit(netip.Addr{}, func() {})), func(maxBytes int64) error {
			if size > maxBytes {
				return state.ErrResponseTooLarge
			}
			return nil
		})
	}
	for err := error(nil); err == nil; {
		err = readBytes(15 << 20)
	}
	require.NoError(t, readBytes(1))
}

func TestUnreadSortedStreamHoldsOnlyItsEncodedResponse(t *testing.T) {
	f := startFixture(t)
	request := putLargeRange(t, f)
	request.SortTarget = pb.RangeRequest_MOD
	size := proto.Size(testassert.RequireOK(pb.NewKVClient(f.dial()).Range(t.Context(), request))(t))
	testassert.RequireOK(testassert.RequireOK(pb.NewKVClient(f.dial()).RangeStream(t.Context(), request))(t).Header())(t)
	require.Less(t, f.listener.budget.GetStatistics().ResponseBytes, int64(2*size))
}

func TestLargestReadRunsBesideAQuarterOfThePool(t *testing.T) {
	clients := budget.NewClients(testLimits)
	clients.Admit(netip.Addr{}, func() {}).Responses.Charge(testLimits.ResponseBytes / 4)
	ctx := budget.WithClient(newHangTimeoutContext(t), clients.Admit(netip.Addr{}, func() {}))
	require.ErrorIs(t, runRead(ctx, func(int64) error { return state.ErrResponseTooLarge }), state.ErrResponseTooLarge)
}
