package api

import (
	"context"
	"net"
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

	"github.com/nilvane/tailrace/internal/replica"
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
