package api

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// fullLinksBackend also reports that the links limit the log.
type fullLinksBackend struct{ congestedBackend }

func (b fullLinksBackend) GetApplyProgress() replica.ApplyProgress {
	progress := b.congestedBackend.GetApplyProgress()
	progress.AreLinksCongested = true
	return progress
}

type writeCountingConn struct {
	net.Conn
	writtenBytes *atomic.Int64
}

func (c writeCountingConn) Write(data []byte) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestRefusedWritesDoNotCrossCongestedLinks(t *testing.T) {
	const putCount, valueBytes = 40, 100_000
	f := openFixture(t)
	require.NoError(t, f.serveBackend(fullLinksBackend{congestedBackend{f.backend}}))
	var writtenBytes atomic.Int64
	conn, err := grpc.NewClient(strings.TrimPrefix(f.url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return writeCountingConn{conn, &writtenBytes}, err
		}))
	require.NoError(t, err)
	defer conn.Close()
	// The first writes show the overload to the member.
	waitUntil(t, func() bool {
		writtenBytes.Store(0)
		var puts sync.WaitGroup
		for range putCount {
			puts.Go(func() {
				_, err := pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)})
				assert.ErrorIs(t, err, rpctypes.ErrGRPCRequestTooManyRequests)
			})
		}
		puts.Wait()
		return writtenBytes.Load() < putCount*valueBytes/4
	})
}

func TestOnlyTransactionsThatShowAWriteAreUploads(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: make([]byte, 30), Serializable: true}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 10_000)}}}
	deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: make([]byte, 10_000)}}}
	reads := slices.Repeat([]*pb.RequestOp{read}, 100)
	nest := func(operations ...*pb.RequestOp) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: operations}}}}
	}
	for name, test := range map[string]struct {
		txn      *pb.TxnRequest
		expected bool
	}{
		"reads":                 {&pb.TxnRequest{Success: reads}, false},
		"nested reads":          {&pb.TxnRequest{Success: nest(reads...)}, false},
		"a long comparison":     {&pb.TxnRequest{Compare: []*pb.Compare{{Key: make([]byte, 10_000)}}, Success: reads}, false},
		"a compare-and-swap":    {&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("key")}}, Success: []*pb.RequestOp{put}}, true},
		"a deletion on failure": {&pb.TxnRequest{Success: reads[:2], Failure: []*pb.RequestOp{deletion}}, true},
		"a nested put":          {&pb.TxnRequest{Success: nest(read, put)}, true},
	} {
		head := testassert.RequireOK(proto.Marshal(test.txn))(t)[:2000]
		assert.Equal(t, test.expected, uploadFilters[pb.KV_Txn_FullMethodName](head), name)
	}
}

func FuzzContainsTxnWrite(f *testing.F) {
	f.Add([]byte("\x12\x04\x22\x02\x1a\x00"))
	f.Add([]byte("\x12\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x12\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if containsTxnWrite(data[:len(data)/2]) {
			require.True(t, containsTxnWrite(data), "a longer head hides the write")
		}
	})
}
