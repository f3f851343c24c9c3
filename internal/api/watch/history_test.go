package watch

import (
	"net/netip"
	"strings"
	"testing"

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
