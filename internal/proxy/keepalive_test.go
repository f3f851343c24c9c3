package proxy

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// Only the member can delay an expiry for a renewal that waits, so none may wait in the proxy while the member reads.
func TestRenewalsWaitOnlyWhileTheMemberDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 100 * maxPendingRequests
		member, dial := startProxy(t)
		caller := testassert.RequireOK(pb.NewLeaseClient(dial()).LeaseKeepAlive(t.Context()))(t)
		var sentCount, receivedCount atomic.Int64
		go func() {
			for sentCount.Load() < requestCount && caller.Send(&pb.LeaseKeepAliveRequest{ID: -1}) == nil {
				sentCount.Add(1)
			}
		}()
		stream := <-member.streams
		synctest.Wait()
		require.Less(t, sentCount.Load(), int64(requestCount), "flow control holds back the caller")
		go func() {
			for stream.RecvMsg(new(pb.LeaseKeepAliveRequest)) == nil {
				receivedCount.Add(1)
			}
		}()
		synctest.Wait()
		require.EqualValues(t, requestCount, receivedCount.Load())
	})
}
