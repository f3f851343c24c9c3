package watch

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestBlockedStreamsDelayNoOtherStreamOfTheirBatch(t *testing.T) {
	f := newFixture(t, Options{})
	clients := make([]*client, 2*streamsPerWorker)
	for index := range clients {
		clients[index] = f.connect(Connection{})
		clients[index].create(&pb.WatchCreateRequest{Key: []byte("key")})
	}
	// Each stream blocks until its client receives, so the last one starts behind every worker's blocked round.
	for range 3 {
		revision := f.apply(write{"key", "value"})
		for index := len(clients) - 1; index >= 0; index-- {
			require.Equal(t, revision, clients[index].receive().Events[0].Kv.ModRevision)
		}
	}
}

func TestFailureOfAWorkersRoundEndsTheStream(t *testing.T) {
	f := newFixture(t, Options{})
	errSend, created, result := errors.New("send failed"), make(chan struct{}), make(chan error, 1)
	requests := make(chan *pb.WatchRequest, 1)
	requests <- newCreateRequest(&pb.WatchCreateRequest{Key: []byte("key")})
	sendCount := 0
	go func() {
		result <- f.hub.Serve(context.Background(), Connection{Requests: requests, Send: func(*Response) error {
			if sendCount++; sendCount == 1 {
				close(created)
				return nil
			}
			return errSend
		}})
	}()
	<-created
	for range 10 {
		f.apply(write{"key", "value"})
	}
	require.ErrorIs(t, <-result, errSend)
	require.Equal(t, 2, sendCount)
}
