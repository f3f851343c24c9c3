package api

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/state/command"
)

// openKeyWatches watches keys on one new stream, and returns once all watches are created.
func openKeyWatches(t testing.TB, connection *grpc.ClientConn, keys ...string) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	for _, key := range keys {
		request := &pb.WatchCreateRequest{Key: []byte(key)}
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, response.Created)
	}
	return stream
}

func TestWatchContinuesAfterHalfCloseAndEndsWithConnection(t *testing.T) {
	f := startFixture(t)
	connection := f.dial()
	stream := openKeyWatches(t, connection, "k")
	require.NoError(t, stream.CloseSend())
	for revision := int64(2); revision < 5; revision++ {
		_, err := pb.NewKVClient(connection).Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
		require.NoError(t, err)
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, revision, response.Events[0].Kv.ModRevision)
		require.EqualValues(t, testMemberID, response.Header.MemberId)
	}
	require.NoError(t, connection.Close())
	waitUntil(t, func() bool { return f.backend.hub.GetStatistics().WatcherCount == 0 })
}

// BenchmarkWatchDelivery measures the time from the end of apply until a client on loopback has
// decoded an event. One member has its share of the reference connections and watches, and each
// batch is 10 ms of its share of events.
func BenchmarkWatchDelivery(b *testing.B) {
	const connectionCount, watchesPerConnection = 570, 63
	f := startFixture(b)
	formatKey := func(index int) string {
		return fmt.Sprintf("/fleet/%d", index%(connectionCount*watchesPerConnection))
	}
	var received sync.WaitGroup
	var mutex sync.Mutex
	var arrivals []time.Time
	for connectionIndex := range connectionCount {
		keys := make([]string, watchesPerConnection)
		for index := range keys {
			keys[index] = formatKey(index*connectionCount + connectionIndex)
		}
		stream := openKeyWatches(b, f.dial(), keys...)
		go func() {
			for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
				mutex.Lock()
				arrivals = append(arrivals, time.Now())
				mutex.Unlock()
				received.Done()
			}
		}()
	}

	for _, scale := range []int{1, 10} {
		b.Run(fmt.Sprintf("%dx", scale), func(b *testing.B) {
			puts := make([]command.Command, 143*scale)
			var latencies []time.Duration
			for keyIndex := 0; b.Loop(); keyIndex += len(puts) {
				for index := range puts {
					puts[index].Put = &pb.PutRequest{Key: []byte(formatKey(keyIndex + index)), Value: make([]byte, 1000)}
				}
				received.Add(len(puts))
				_, err := f.backend.applyCommands(puts...)
				applied := time.Now()
				require.NoError(b, err)
				received.Wait()
				for _, arrival := range arrivals {
					latencies = append(latencies, arrival.Sub(applied))
				}
				arrivals = arrivals[:0]
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
