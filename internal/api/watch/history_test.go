package watch

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/budget"
)

func TestEventsFromHistoryAreChargedWhileSendWaits(t *testing.T) {
	const valueBytes = 256 << 10
	for name, maxWholeBytes := range map[string]int{"whole revision": 0, "large revision": valueBytes / 2} {
		t.Run(name, func(t *testing.T) {
			f, value := newFixture(t, Options{WindowBytes: 1, MaxWholeBytes: maxWholeBytes}), strings.Repeat("v", valueBytes)
			revision := f.apply(write{"key1", value}, write{"key2", value}, write{"key3", value})
			f.apply(write{"other", "value"})
			f.waitForDispatch()
			clients, requests := budget.NewClients(budget.Unlimited), make(chan *pb.WatchRequest, 1)
			requests <- newCreateRequest(&pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), StartRevision: revision})
			ctx := budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {}))
			err := f.hub.Serve(ctx, Connection{Requests: requests, Send: func(response *Response) error {
				if response.created {
					return nil
				}
				require.Greater(t, clients.GetStatistics().ResponseBytes, int64(valueBytes/2))
				return errEventsReceived
			}})
			require.ErrorIs(t, err, errEventsReceived)
			require.Zero(t, clients.GetStatistics().ResponseBytes)
		})
	}
}

func TestHistoryReadHoldsNeitherSlotNorMemoryWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readBytes, waiterCount = 4 << 20, 20
		hub := &Hub{options: Options{MaxWholeBytes: readBytes}, historyReadSlots: make(chan struct{}, 1)}
		limits := budget.Unlimited
		limits.ResponseBytes = 8 * readBytes
		clients := budget.NewClients(limits)
		var readCount atomic.Int64
		startRead := func(client *budget.Client) {
			go func() {
				if release, err := hub.reserveRead(budget.WithClient(t.Context(), client)); err == nil {
					readCount.Add(1)
					release()
				}
			}()
		}
		hub.historyReadSlots <- struct{}{}
		stalled := clients.Admit(netip.IPv6Loopback(), func() {})
		startRead(stalled)
		synctest.Wait()
		for range waiterCount {
			startRead(clients.Admit(netip.Addr{}, func() {}))
		}
		synctest.Wait()
		require.Zero(t, clients.GetStatistics().ResponseBytes)

		// The first waiter's connection uses up its share before it gets the slot.
		stalled.Responses.Charge(4 * readBytes)
		<-hub.historyReadSlots
		synctest.Wait()
		require.EqualValues(t, waiterCount, readCount.Load())

		stalled.Responses.Release(4 * readBytes)
		synctest.Wait()
		require.EqualValues(t, waiterCount+1, readCount.Load())
		require.Zero(t, clients.GetStatistics().ResponseBytes)
		require.Empty(t, hub.historyReadSlots)
	})
}
