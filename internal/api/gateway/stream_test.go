package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// FuzzReceive checks that any body ends with io.EOF or a client error.
func FuzzReceive(f *testing.F) {
	f.Add([]byte(`{"create_request":{"key":"YQ==","filters":["NOPUT"]}} {"cancelRequest":{"watch_id":1}}`))
	f.Add([]byte(`{"progress_request":{}}{"create_request":`))
	f.Add(bytes.Repeat([]byte("["), 1000))
	f.Fuzz(func(t *testing.T, body []byte) {
		stream := &httpStream{ctx: t.Context(), transfer: newTransfer(budget.GetClient(t.Context()), httptest.NewRecorder(), nil),
			gateway: New(nil, 256, nil), route: route{stream: grpc.StreamDesc{ClientStreams: true}},
			body: io.LimitedReader{R: bytes.NewReader(body)},
		}
		stream.decoder = json.NewDecoder(&stream.body)
		for range len(body) + 1 {
			if err := stream.RecvMsg(&pb.WatchRequest{}); err != nil {
				require.True(t, err == io.EOF || status.Code(err) == codes.InvalidArgument, err) //nolint:errorlint // gRPC handlers compare with ==.
				return
			}
		}
		require.Fail(t, "the stream yields more messages than the body has bytes")
	})
}
