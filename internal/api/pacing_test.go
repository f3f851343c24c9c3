package api

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// The cost at which a connection is heavy depends on its rate, so a case repeats its input until the gate has counted it.
func TestFloodsThatAreNoCallsPassTheGateOfHeavyReads(t *testing.T) {
	for name, open := range map[string]func(*fixture) (send func() error){
		"JSON text": func(f *fixture) func() error {
			conn, text := testassert.RequireOK(f.dialWebSocket("/v3/lease/keepalive", nil))(f.t), `{"ID":1,"unknown":"`+strings.Repeat("x", 2<<20)+`"}`
			return func() error { return conn.WriteMessage(websocket.TextMessage, []byte(text)) }
		},
		"WebSocket frames": func(f *fixture) func() error {
			conn := testassert.RequireOK(f.dialWebSocket("/v3/watch", nil))(f.t)
			return func() error { return conn.WriteMessage(websocket.PongMessage, nil) }
		},
		"watch requests": func(f *fixture) func() error {
			stream := testassert.RequireOK(pb.NewWatchClient(f.dial()).Watch(f.t.Context()))(f.t)
			return func() error { return stream.Send(&pb.WatchRequest{}) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			send := open(f)
			for deadline := time.Now().Add(testTimeout); f.getGate(admission.HeavyReads).PassedCost == 0; {
				require.NoError(t, send())
				require.True(t, time.Now().Before(deadline), "the gate has counted no cost")
			}
		})
	}
}

func TestJSONIsChargedForItsObjectsBeforeItIsDecoded(t *testing.T) {
	f := startFixture(t)
	statusCode, body := f.callHTTP(http.MethodPost, "/v3/kv/txn", `{"compare":[`+strings.Repeat("{},", maxJSONMessageBytes/3-10)+`{}]}`)
	require.Equal(t, http.StatusTooManyRequests, statusCode, body)
}

func TestListLeasesReservesMemoryForItsResponse(t *testing.T) {
	f, clients := startFixture(t), budget.NewClients(testLimits)
	ctx, cancel := context.WithCancel(budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {})))
	defer cancel()
	require.NoError(t, getError(newOperatorService(f.server).ListLeases(ctx, &adminpb.LeasesRequest{})))
	require.Greater(t, clients.GetStatistics().ResponseBytes, int64(1<<20))
}
