package api

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestStreamsOfOneConnectionLeaveResponseMemoryAndLoseNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, poolMiB = 200, 100
		backend, limits := newLocalBackend(t), budget.Unlimited
		limits.ResponseBytes = poolMiB << 20
		ctx := budget.WithClient(t.Context(), budget.NewClients(limits).Admit(netip.Addr{}, func() {}))
		var sentCount atomic.Int64
		isReading := make(chan struct{})
		send := func(response *watch.Response) error {
			if _, byteCount := response.MeasureEvents(); byteCount > 0 {
				sentCount.Add(1)
				<-isReading
			}
			return ctx.Err()
		}
		for range streamCount {
			requests := make(chan *pb.WatchRequest, 1)
			requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}
			runAsync(func() error { return backend.hub.Serve(ctx, watch.Connection{Requests: requests, Send: send}) })
		}
		synctest.Wait()
		testassert.RequireOK(backend.applyCommands(newPutCommand("key", strings.Repeat("x", 1<<20))))(t)
		time.Sleep(time.Second)
		assert.Less(t, sentCount.Load(), int64(poolMiB/2))
		close(isReading)
		time.Sleep(time.Second)
		assert.EqualValues(t, streamCount, sentCount.Load())
	})
}
