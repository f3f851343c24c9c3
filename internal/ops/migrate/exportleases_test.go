package migrate

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const followerLeaseCount, followerLeaseTTL = 500, 5

// slowFollower forwards one renewal at a time, and ends its first stream with an error.
type slowFollower struct {
	pb.UnimplementedLeaseServer
	delay     time.Duration
	hasFailed atomic.Bool
	renewedAt [followerLeaseCount]atomic.Int64
}

func (f *slowFollower) LeaseGrant(_ context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	f.renewedAt[request.ID].Store(time.Now().UnixNano())
	return &pb.LeaseGrantResponse{}, nil
}

func (f *slowFollower) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err != nil || !f.hasFailed.Swap(true) {
			return rpctypes.ErrGRPCStopped
		}
		time.Sleep(f.delay)
		f.renewedAt[request.ID].Store(time.Now().UnixNano())
		if err := stream.Send(&pb.LeaseKeepAliveResponse{ID: request.ID, TTL: followerLeaseTTL}); err != nil {
			return err
		}
	}
}

func TestLeasesSurviveRenewalsThroughSlowFollower(t *testing.T) {
	assert.Less(t, measureLongestRenewalGap(t, 12*time.Millisecond), followerLeaseTTL*time.Second)
	assert.Less(t, measureLongestRenewalGap(t, 30*time.Millisecond), followerLeaseTTL*time.Second)
	assert.Less(t, measureLongestRenewalGap(t, 100*time.Millisecond), followerLeaseTTL*time.Second)
	assert.Less(knownbug.ExpectFailure(t, "6.30"), measureLongestRenewalGap(t, 200*time.Millisecond), followerLeaseTTL*time.Second)
}

func TestLeasesAreGrantedAndRenewedUnderLowStreamLimit(t *testing.T) {
	assert.Less(t, measureLongestRenewalGap(t, time.Millisecond, grpc.MaxConcurrentStreams(4)), followerLeaseTTL*time.Second)
}

func measureLongestRenewalGap(t *testing.T, delay time.Duration, options ...grpc.ServerOption) (gap time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		listener, server, follower := bufconn.Listen(1<<20), grpc.NewServer(options...), &slowFollower{delay: delay}
		pb.RegisterLeaseServer(server, follower)
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Second) // The handler's last delay ends.
		defer server.Stop()
		client := testassert.RequireOK(clientv3.New(clientv3.Config{Endpoints: []string{"follower"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
		}}))(t)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		ttls := map[int64]int64{}
		for id := range int64(followerLeaseCount) {
			ttls[id] = followerLeaseTTL
		}
		require.NoError(t, Etcd{Client: client}.grantLeases(ctx, ttls))
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			for id := range ttls {
				gap = max(gap, time.Since(time.Unix(0, follower.renewedAt[id].Load())))
			}
		}
	})
	return gap
}
