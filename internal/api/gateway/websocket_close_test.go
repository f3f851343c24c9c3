package gateway

import (
	"net/http/httptest"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

func TestErrorInsideMessageIsNoNormalClosure(t *testing.T) {
	gateway := New(nil, 256, nil)
	gateway.RegisterService(&grpc.ServiceDesc{
		ServiceName: pb.Watch_ServiceDesc.ServiceName,
		Streams: []grpc.StreamDesc{{StreamName: "Watch", ServerStreams: true, ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			if err := stream.SendMsg(firstPart{&pb.WatchResponse{Events: []*mvccpb.Event{{}}}}); err != nil {
				return err
			}
			return rpctypes.ErrGRPCStopped
		}}},
	}, nil)
	server := httptest.NewServer(gateway)
	defer server.Close()
	conn, response, err := new(websocket.Dialer).Dial("ws://"+server.Listener.Addr().String()+"/v3/watch", nil)
	require.NoError(t, err)
	defer conn.Close()
	defer response.Body.Close()
	_, _, err = conn.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseInternalServerErr), err)
}
