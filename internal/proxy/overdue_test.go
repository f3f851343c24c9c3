package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestCallsAreRefusedWhileTooManyAreOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.connectThroughProxy(DefaultConfig(), "a")
		for _, member := range members {
			member.Stop()
		}
		kv, request := pb.NewKVClient(conn), &pb.PutRequest{Value: make([]byte, 1<<20)}
		waitingCtx, cancelWaiting := context.WithCancel(t.Context())
		for range 90 {
			go func() { _, _ = kv.Put(waitingCtx, request) }()
		}
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, putErr := kv.Put(ctx, new(pb.PutRequest))
		_, readErr := kv.Range(ctx, &pb.RangeRequest{Serializable: true})
		cancelWaiting()
		require.ErrorIs(t, putErr, rpctypes.ErrGRPCRequestTooManyRequests)
		require.Equal(t, codes.DeadlineExceeded, status.Code(readErr), "stale reads have their own limit")
		synctest.Wait()
		network.startMember("a", 1)
		require.Equal(t, 1, sendPut(t, conn, time.Minute))
	})
}

func TestOverdueCallsOfOneCallerLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls overdueCalls
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = calls.admitCall(1, new(pb.PutRequest))
		}
		time.Sleep(overdueAge)
		testassert.RequireOK(calls.admitCall(2, new(pb.PutRequest)))(t)()
	})
}

func TestBurstOfOneCallerLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls overdueCalls
		var releases []func()
		request := &pb.PutRequest{Value: make([]byte, 1<<20)}
		for range 600 {
			releases = append(releases, testassert.RequireOK(calls.admitCall(1, request))(t))
		}
		time.Sleep(2 * overdueAge)
		_, err := calls.admitCall(1, request)
		require.Error(t, err)
		testassert.RequireOK(calls.admitCall(2, request))(t)()
		for _, release := range releases {
			release()
		}
		require.Zero(t, calls.byteCount)
	})
}
