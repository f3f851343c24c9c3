package overload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// slotCount and a store with a latency of 100 ms limit a member to 400 calls a second, on any machine.
const slotCount = 40

func startLimitedMember(t *testing.T) *testcluster.Member {
	t.Parallel()
	return testcluster.Start(t, testcluster.Options{
		MemberCount: 1, ServeFlags: []string{"--max-inflight-requests", fmt.Sprint(slotCount)},
		Faults: &devstore.Faults{Latency: testassert.RequireOK(latency.Parse("fixed:100ms"))(t)},
	}).Members[0]
}

func TestBurstIsNotRefused(t *testing.T) {
	client := startLimitedMember(t).NewClient()
	var puts errgroup.Group
	for index := range 5 * slotCount {
		puts.Go(func() error { return getError(client.Put(t.Context(), fmt.Sprint("key", index), "value")) })
	}
	require.NoError(t, puts.Wait())
}

func TestLastingOverloadRefusesOnlyItsCauseAndHasNoEffect(t *testing.T) {
	member := startLimitedMember(t)
	flooder, bystander := pb.NewKVClient(dial(t, member)), member.NewClient()
	lease := testassert.RequireOK(bystander.Grant(t.Context(), 5))(t)
	testassert.RequireOK(bystander.KeepAlive(t.Context(), lease.ID))(t)

	var sentCount, acceptedCount, refusedCount atomic.Int64
	var puts sync.WaitGroup
	stopFlood := startLoops(t, 1, func(context.Context, int) {
		time.Sleep(10 * time.Millisecond)
		for range 8 {
			puts.Go(func() {
				switch _, err := flooder.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "flood/", sentCount.Add(1))}); {
				case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
					refusedCount.Add(1)
				case assert.NoError(t, err):
					acceptedCount.Add(1)
				}
			})
		}
	})
	useBystander := func() {
		testassert.RequireOK(bystander.Put(t.Context(), "bystander", "value", clientv3.WithLease(lease.ID)))(t)
		testassert.RequireOK(bystander.Get(t.Context(), "bystander"))(t)
	}
	testassert.WaitUntil(t, "the flood is refused", func() bool { useBystander(); return refusedCount.Load() > 0 })
	// The member goes on answering, and its queue shrinks from seconds of calls to a few.
	acceptedBefore := acceptedCount.Load()
	testassert.WaitUntil(t, "the flood is served from a short queue", func() bool {
		useBystander()
		return acceptedCount.Load() > acceptedBefore+10*slotCount && readMetric(t, member, `admission_waiting_calls{resource="store_slots"}`) < 5*slotCount
	})
	stopFlood()
	puts.Wait()

	require.Equal(t, acceptedCount.Load(), testassert.RequireOK(bystander.Get(t.Context(), "flood/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(t).Count)
	require.EqualValues(t, refusedCount.Load(), readMetric(t, member, `admission_refused_total{resource="store_slots"}`))
	require.NoError(t, getError(flooder.Put(t.Context(), &pb.PutRequest{Key: []byte("afterwards")})))
}

func TestStaleReadsWorkThroughStoreOutage(t *testing.T) {
	for name, load := range map[string]struct{ callCount, valueBytes int }{"streams": {21_000, 0}, "memory": {3000, 16 << 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--memory-mib", "1024"}})
			member := cluster.Members[0]
			kv, put := pb.NewKVClient(dial(t, member)), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, load.valueBytes)}
			testassert.RequireOK(kv.Put(t.Context(), put))(t)
			cluster.CutFromStore(devstore.FailureTimeout)

			// One connection has more calls than its streams, or its memory, allow. They arrive over three seconds.
			var timeoutCount atomic.Int64
			startedAt := time.Now()
			startLoops(t, load.callCount, func(ctx context.Context, index int) {
				time.Sleep(time.Until(startedAt.Add(3 * time.Second * time.Duration(index) / time.Duration(load.callCount))))
				switch _, err := kv.Put(ctx, put); {
				case errors.Is(err, rpctypes.ErrGRPCTimeout):
					timeoutCount.Add(1)
				case ctx.Err() == nil && assert.ErrorIs(t, err, rpctypes.ErrGRPCRequestTooManyRequests):
					time.Sleep(2 * time.Second)
				}
			})
			for timeoutCount.Load() == 0 || time.Since(startedAt) < 10*time.Second {
				// The timeout is below that of the puts, for which the read must not wait.
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				response, err := kv.Range(ctx, &pb.RangeRequest{Key: put.Key, Serializable: true})
				cancel()
				require.NoError(t, err)
				require.Len(t, response.Kvs, 1)
				time.Sleep(5 * time.Millisecond)
			}
			for _, path := range []string{"/health", "/readyz"} {
				statusCode, body := getHTTP(t, member, path)
				require.Equal(t, http.StatusServiceUnavailable, statusCode)
				require.Contains(t, body, "the object store is unreachable")
			}
			require.NotContains(t, member.ReadLog(), "cannot keep up")
		})
	}
}
