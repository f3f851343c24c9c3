package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// slowWriter is a client that reads bytesPerSecond.
type slowWriter struct {
	http.ResponseWriter
	bytesPerSecond int
	isInterrupted  atomic.Bool
}

func (w *slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(w.bytesPerSecond))
	return len(data), nil
}

func (w *slowWriter) SetWriteDeadline(time.Time) error {
	w.isInterrupted.Store(true)
	return nil
}

func TestLargeResponseIsInterruptedOnlyBelowTheMinimumRate(t *testing.T) {
	const responseBytes = 16 << 20
	for _, bytesPerSecond := range []int{budget.MinTransferRate / 2, 2 * budget.MinTransferRate} {
		synctest.Test(t, func(t *testing.T) {
			limits := budget.Unlimited
			limits.ResponseBytes = responseBytes
			writer := &slowWriter{ResponseWriter: httptest.NewRecorder(), bytesPerSecond: bytesPerSecond}
			require.NoError(t, newTransfer(budget.NewClients(limits).Admit(netip.Addr{}, nil), writer, nil).write(make([]byte, responseBytes)))
			require.Equal(t, bytesPerSecond < budget.MinTransferRate, writer.isInterrupted.Load())
		})
	}
}

// firstPart is the start of a message that is never completed.
type firstPart struct{ *pb.WatchResponse }

func (firstPart) GetMessageLength() int { return 1 << 20 }
func (firstPart) IsLastPart() bool      { return false }

func TestErrorInsideMessageAbortsTheResponse(t *testing.T) {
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
	response, err := server.Client().Post(server.URL+"/v3/watch", "", strings.NewReader("{}"))
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotContains(t, string(text), "\n")
}
