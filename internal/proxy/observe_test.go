package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

type fakeElection struct {
	concurrencypb.UnimplementedElectionServer
	member *fakeMember
}

func (e fakeElection) Observe(_ *concurrencypb.LeaderRequest, stream concurrencypb.Election_ObserveServer) error {
	return e.member.serveStream(stream)
}

// startObservation makes the member send responseCount values of 64 KiB, with versions from 1, and then stop.
func startObservation(t *testing.T, responseCount int64) (concurrencypb.Election_ObserveClient, grpc.ServerStream) {
	member, dial := startProxy(t)
	caller := testassert.RequireOK(concurrencypb.NewElectionClient(dial()).Observe(t.Context(), new(concurrencypb.LeaderRequest)))(t)
	upstream := <-member.streams
	go func() {
		for index := range responseCount {
			if upstream.SendMsg(&concurrencypb.LeaderResponse{Kv: &mvccpb.KeyValue{Version: index + 1, Value: make([]byte, 64<<10)}}) != nil {
				return
			}
		}
		member.errs <- rpctypes.ErrGRPCStopped
	}()
	return caller, upstream
}

func countObservedValues(t *testing.T, caller concurrencypb.Election_ObserveClient, readInterval time.Duration) (int64, error) {
	for count := int64(0); ; count++ {
		response, err := caller.Recv()
		if err != nil {
			return count, err
		}
		require.Equal(t, count+1, response.Kv.Version)
		time.Sleep(readInterval)
	}
}

func TestUnreadObserveReleasesItsMemberStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, upstream := startObservation(t, 400)
		time.Sleep(2 * stallTimeout)
		require.Error(t, upstream.Context().Err())
		_, err := countObservedValues(t, caller, 0)
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}

func TestObserveOfSlowCallerGetsEveryValue(t *testing.T) {
	for responseCount, readInterval := range map[int64]time.Duration{12: time.Minute, 400: 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			caller, _ := startObservation(t, responseCount)
			count, err := countObservedValues(t, caller, readInterval)
			require.ErrorIs(t, err, rpctypes.ErrGRPCStopped)
			require.Equal(t, responseCount, count)
		})
	}
}
