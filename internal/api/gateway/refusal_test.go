package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

func TestConnectionIsReusableAfterStreamRefusedWithUnreadBody(t *testing.T) {
	gateway := New(nil, 256, nil)
	gateway.RegisterService(&grpc.ServiceDesc{
		ServiceName: pb.Maintenance_ServiceDesc.ServiceName,
		Streams: []grpc.StreamDesc{{StreamName: "Snapshot", ServerStreams: true, Handler: func(any, grpc.ServerStream) error {
			return rpctypes.ErrGRPCNoLeader
		}}},
	}, nil)
	server := httptest.NewServer(gateway)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))

	responses := bufio.NewReader(conn)
	for range 3 {
		_, err := io.WriteString(conn, "POST /v3/maintenance/snapshot HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\n{}")
		require.NoError(t, err)
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
}
