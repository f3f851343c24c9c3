package api

import (
	"fmt"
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
	"github.com/nilvane/tailrace/internal/state/command"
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

// startBlockedWatchers starts a stream on each of streamCount connections. Their clients read once isReading is closed.
func startBlockedWatchers(t *testing.T, hub *watch.Hub, clients *budget.Clients, streamCount int, isReading chan struct{}) (sentCount *atomic.Int64) {
	sentCount = new(atomic.Int64)
	for range streamCount {
		ctx := budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {}))
		send := func(response *watch.Response) error {
			if _, byteCount := response.MeasureEvents(); byteCount > 0 {
				sentCount.Add(1)
				<-isReading
			}
			return ctx.Err()
		}
		requests := make(chan *pb.WatchRequest, 1)
		requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l")}}}
		runAsync(func() error { return hub.Serve(ctx, watch.Connection{Requests: requests, Send: send}) })
	}
	synctest.Wait()
	return sentCount
}

func TestOneRevisionForManyConnectionsOverdrawsNoMemory(t *testing.T) {
	const streamCount, poolBytes = 400, 16 << 20
	for name, test := range map[string]struct {
		putCount, valueBytes int
		maxChargedBytes      int64
	}{
		"one large event":   {1, 500_000, 1 << 20},
		"many small events": {100, 1000, poolBytes * 5 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				backend, limits, isReading := newLocalBackend(t), budget.Unlimited, make(chan struct{})
				limits.ResponseBytes = poolBytes
				clients := budget.NewClients(limits)
				sentCount := startBlockedWatchers(t, backend.hub, clients, streamCount, isReading)
				var puts []command.Command
				for index := range test.putCount {
					puts = append(puts, newPutCommand(fmt.Sprint("key", index), strings.Repeat("x", test.valueBytes)))
				}
				testassert.RequireOK(backend.applyCommands(puts...))(t)
				time.Sleep(time.Second)
				assert.LessOrEqual(t, clients.GetStatistics().ResponseBytes, test.maxChargedBytes)
				close(isReading)
				time.Sleep(time.Second)
				assert.EqualValues(t, streamCount, sentCount.Load())
				assert.Zero(t, clients.GetStatistics().ResponseBytes)
			})
		})
	}
}
