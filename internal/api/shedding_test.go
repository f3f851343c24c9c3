package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestShedConnectionKeepsItsWatchAndProbingClientIsExempt(t *testing.T) {
	f, startTime := startFixture(t), time.Now()
	stock, probing := f.dial(), f.dial()
	require.NoError(t, probing.Invoke(t.Context(), "/tailrace.Member/Probe", new(emptypb.Empty), new(pb.ResponseHeader)))
	watch := testassert.RequireOK(pb.NewWatchClient(stock).Watch(t.Context()))(t)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}))
	require.True(t, testassert.RequireOK(watch.Recv())(t).Created)
	count := f.listener.CountSheddableConnections()

	f.listener.ShedConnections(count, startTime)
	require.Equal(t, count, f.listener.CountSheddableConnections())
	f.listener.ShedConnections(count+1, time.Now())
	require.True(t, stock.WaitForStateChange(t.Context(), connectivity.Ready))
	testassert.RequireOK(pb.NewKVClient(stock).Put(t.Context(), &pb.PutRequest{Key: []byte("key")}))(t)
	require.Len(t, testassert.RequireOK(watch.Recv())(t).Events, 1)
	testassert.RequireOK(pb.NewKVClient(probing).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")}))(t)
	require.Equal(t, 1, f.listener.CountSheddableConnections(), "only the stock client has connected again")
}
